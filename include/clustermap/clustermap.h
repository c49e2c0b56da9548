#ifndef CLUSTERMAP_CLUSTERMAP_H
#define CLUSTERMAP_CLUSTERMAP_H

/* The C interface of libclustermap, for a program with an event loop of its own. No call waits for the network, and the
 * library starts no thread unless `cache_directory` is set. All results go to buffers that the caller owns.
 *
 * Use a client from one thread at a time, except that any thread may call clustermap_get_map(),
 * clustermap_get_serving_map() and clustermap_is_stale(). A map is immutable, and any thread may use it. */

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(modernize-use-using,readability-identifier-naming): this header is C. */

#define CLUSTERMAP_NAME_SIZE 129    /* The longest name, with its terminating NUL. */
#define CLUSTERMAP_ADDRESS_SIZE 56  /* The same for IP:PORT. */
#define CLUSTERMAP_MESSAGE_SIZE 512 /* Longer messages are truncated. */
#define CLUSTERMAP_HASH_SIZE 32
#define CLUSTERMAP_KEY_SIZE 32
#define CLUSTERMAP_MAX_ADDRESSES 8
#define CLUSTERMAP_MAX_POOL_SIZE 32
#define CLUSTERMAP_NO_DAEMON UINT32_MAX

/* Later versions only append values. Treat an unknown one as CLUSTERMAP_INTERNAL. */
typedef enum clustermap_error {
  CLUSTERMAP_OK,
  CLUSTERMAP_PENDING, /* The result is not there yet. Call again after clustermap_process_events(). */
  CLUSTERMAP_INTERNAL,
  CLUSTERMAP_INVALID_ARGUMENT,
  CLUSTERMAP_BUFFER_TOO_SMALL,
  CLUSTERMAP_IO_ERROR,
  CLUSTERMAP_CACHE_LOCKED,
  CLUSTERMAP_FORKED, /* The client was opened in a parent process. */
  CLUSTERMAP_NOT_FOUND,
  CLUSTERMAP_MISSING_SECTION,
  CLUSTERMAP_MALFORMED_RECORD,
  CLUSTERMAP_UNSUPPORTED_VERSION,
  CLUSTERMAP_HASH_MISMATCH,
  CLUSTERMAP_FORBIDDEN,
  CLUSTERMAP_UNAUTHENTICATED,
  CLUSTERMAP_REVOKED,
  CLUSTERMAP_BLOCKLISTED,
  CLUSTERMAP_WRONG_CLUSTER,
  CLUSTERMAP_MALFORMED,
  CLUSTERMAP_TIMEOUT,
  CLUSTERMAP_OVERLOADED,
  CLUSTERMAP_UNAVAILABLE, /* No relay is reachable, or none can serve this client now. */
  CLUSTERMAP_FAILED_PRECONDITION,
  CLUSTERMAP_INDEX_FAILED /* An epoch has a record that this library, its agent or the members cannot index. */
} clustermap_error;

/* Returns the release of the loaded library as a static string: MAJOR.MINOR.PATCH. */
const char* clustermap_get_version(void);

/* Returns a static string, such as "not_found". */
const char* clustermap_get_error_name(clustermap_error error);
/* Copies the message of this thread's last failed call, as snprintf() does, and returns its full length. */
size_t clustermap_get_error_message(char* buffer, size_t capacity);

/* Maps. */

/* One verified epoch. Pass each one that a function has filled to clustermap_release_map() once. It outlives its
 * client. It may be moved with memcpy(), but only clustermap_copy_map() copies it. */
typedef struct clustermap_map {
  void* internal[2];
} clustermap_map;

typedef enum clustermap_section {
  CLUSTERMAP_SECTION_TOPOLOGY = 1,
  CLUSTERMAP_SECTION_POOLS = 2,
  CLUSTERMAP_SECTION_ACCESS = 4
} clustermap_section;

typedef struct clustermap_daemon {
  uint32_t id;
  bool is_up;
  bool is_in;
  double weight_tib;
  uint64_t up_from_epoch;       /* Identifies the latest boot. */
  uint64_t alive_through_epoch; /* See clustermap_confirm_alive(). */
  uint64_t lost_epoch;          /* Its data from before this epoch is declared lost. 0 if that never happened. */
  char host[CLUSTERMAP_NAME_SIZE];
  char rack[CLUSTERMAP_NAME_SIZE];
  char device_class[CLUSTERMAP_NAME_SIZE];
  uint32_t address_count;
  char addresses[CLUSTERMAP_MAX_ADDRESSES][CLUSTERMAP_ADDRESS_SIZE];
  char instance_id[CLUSTERMAP_NAME_SIZE]; /* The process of the latest boot. */
  char public_key[CLUSTERMAP_NAME_SIZE];  /* Base64. Empty if it has none. */
  bool is_full;                           /* Its status reports show it 95% full. Send it no new data. */
} clustermap_daemon;

/* The disks of a replaced or removed daemon that an operator has not released yet. */
typedef struct clustermap_tombstone {
  uint32_t id;
  uint64_t epoch; /* From this epoch on, the daemon has had none of them. */
  bool is_lost;
} clustermap_tombstone;

typedef struct clustermap_pool {
  uint32_t id;
  uint32_t pg_count;
  uint32_t placement_pg_count; /* During a split, the PGs from this number on are placed like their parent. */
  uint32_t size;               /* The replica count, or erasure_k + erasure_m. */
  uint32_t min_size;
  uint32_t erasure_k; /* 0 in a replicated pool. */
  uint32_t erasure_m;
  uint64_t quota_bytes; /* 0 for no quota. */
  char name[CLUSTERMAP_NAME_SIZE];
  char failure_domain[CLUSTERMAP_NAME_SIZE]; /* "host", "rack" or "site". */
  char device_class[CLUSTERMAP_NAME_SIZE];   /* Empty for every class. */
  bool is_full;                              /* By the status reports, it has reached its quota. */
} clustermap_pool;

/* The pointers are valid while the map is, and each string ends with a NUL. A value may also contain one. */
typedef struct clustermap_attribute {
  const char* key;
  const char* value;
  size_t value_size;
  uint64_t version; /* Increases with every write. */
} clustermap_attribute;

typedef struct clustermap_location {
  uint32_t pool_id;
  uint32_t pg;
  uint32_t primary; /* The first daemon of the acting set, or CLUSTERMAP_NO_DAEMON. */
  uint32_t daemon_count;
  uint32_t daemons[CLUSTERMAP_MAX_POOL_SIZE]; /* CLUSTERMAP_NO_DAEMON for an erasure shard without a daemon. */
  uint32_t up[CLUSTERMAP_MAX_POOL_SIZE];      /* `daemons`, with CLUSTERMAP_NO_DAEMON for each that is down. */
} clustermap_location;

typedef struct clustermap_pg_mapping {
  clustermap_location location;
  uint32_t acting_count;
  uint32_t
      acting[CLUSTERMAP_MAX_POOL_SIZE]; /* The daemons that serve the PG; CLUSTERMAP_NO_DAEMON for one that is down. */
  bool has_temporary_acting_set;
} clustermap_pg_mapping;

/* An empty name is unknown. */
typedef struct clustermap_locality {
  char host[CLUSTERMAP_NAME_SIZE];
  char rack[CLUSTERMAP_NAME_SIZE];
  char site[CLUSTERMAP_NAME_SIZE];
} clustermap_locality;

/* A client process, as a daemon has identified it on a connection. */
typedef struct clustermap_credentials {
  const char* name;
  const char* instance_id;
  const char* public_key; /* Base64. The daemon must have verified that the peer holds the private key. */
  const char* address;    /* IP or IP:PORT. */
} clustermap_credentials;

typedef enum clustermap_access {
  CLUSTERMAP_ACCESS_READ = 1,
  CLUSTERMAP_ACCESS_WRITE = 2,
  CLUSTERMAP_ACCESS_READ_WRITE = 3
} clustermap_access;

/* `value` is NULL for a deleted record. The pointers are valid during the call. */
typedef void (*clustermap_record_visitor)(void* context, const char* key, size_t key_size, const void* value,
                                          size_t value_size);

void clustermap_copy_map(const clustermap_map* source, clustermap_map* copy);
void clustermap_release_map(clustermap_map* map);

/* 0 before the first map. */
uint64_t clustermap_get_epoch(const clustermap_map* map);
/* A sum of clustermap_section values. After a grant has widened, a later map of the same epoch may have more. */
uint32_t clustermap_get_sections(const clustermap_map* map);
/* Either of the two buffers, of CLUSTERMAP_HASH_SIZE bytes, may be NULL. An absent hash is all zeros. */
void clustermap_get_hashes(const clustermap_map* map, uint8_t* hash, uint8_t* parent_hash);

clustermap_error clustermap_find_daemon(const clustermap_map* map, uint32_t daemon_id, clustermap_daemon* daemon);
/* Sets `*is_lost` if peering may stop waiting for the data that the daemon had in `epoch`. */
clustermap_error clustermap_is_daemon_lost(const clustermap_map* map, uint32_t daemon_id, uint64_t epoch,
                                           bool* is_lost);
/* Sets `*is_stopped` if barriers no longer wait for that process of the daemon, or the map precedes its boot. */
clustermap_error clustermap_is_declared_stopped(const clustermap_map* map, uint32_t daemon_id, const char* instance_id,
                                                bool* is_stopped);
clustermap_error clustermap_find_pool(const clustermap_map* map, const char* pool_name, clustermap_pool* pool);
clustermap_error clustermap_find_pool_by_id(const clustermap_map* map, uint32_t pool_id, clustermap_pool* pool);
/* These set `*count` also with CLUSTERMAP_BUFFER_TOO_SMALL. */
clustermap_error clustermap_list_daemon_ids(const clustermap_map* map, uint32_t* ids, size_t capacity, size_t* count);
clustermap_error clustermap_list_tombstones(const clustermap_map* map, clustermap_tombstone* tombstones,
                                            size_t capacity, size_t* count);
clustermap_error clustermap_list_pool_ids(const clustermap_map* map, uint32_t* ids, size_t capacity, size_t* count);
/* `scope` is "cluster", "site:NAME", "rack:NAME" or "host:NAME". */
clustermap_error clustermap_has_flag(const clustermap_map* map, const char* flag, const char* scope, bool* is_set);
clustermap_error clustermap_has_daemon_flag(const clustermap_map* map, const char* flag, uint32_t daemon_id,
                                            bool* is_set);
/* `scope` is "cluster", "pool:NAME", "device_class:NAME", "site:NAME", "rack:NAME", "host:NAME" or "daemon:ID". The
 * list is in key order, and sets `*count` also with CLUSTERMAP_BUFFER_TOO_SMALL. */
clustermap_error clustermap_find_attribute(const clustermap_map* map, const char* scope, const char* key,
                                           clustermap_attribute* attribute);
clustermap_error clustermap_list_attributes(const clustermap_map* map, const char* scope,
                                            clustermap_attribute* attributes, size_t capacity, size_t* count);

clustermap_error clustermap_locate_object(const clustermap_map* map, uint32_t pool_id, const char* object_name,
                                          size_t name_size, clustermap_location* location);
clustermap_error clustermap_locate_pg(const clustermap_map* map, uint32_t pool_id, uint32_t pg,
                                      clustermap_location* location);
/* These two also give the acting set. */
clustermap_error clustermap_get_object_mapping(const clustermap_map* map, uint32_t pool_id, const char* object_name,
                                               size_t name_size, clustermap_pg_mapping* mapping);
clustermap_error clustermap_get_pg_mapping(const clustermap_map* map, uint32_t pool_id, uint32_t pg,
                                           clustermap_pg_mapping* mapping);
/* locality.h defines these three. `*daemon_id` is CLUSTERMAP_NO_DAEMON if no daemon of the acting set is up. */
clustermap_error clustermap_find_daemon_locality(const clustermap_map* map, uint32_t daemon_id,
                                                 clustermap_locality* locality);
clustermap_error clustermap_find_host_locality(const clustermap_map* map, const char* host,
                                               clustermap_locality* locality);
clustermap_error clustermap_find_nearest_daemon(const clustermap_map* map, const clustermap_pg_mapping* mapping,
                                                const clustermap_locality* origin, uint32_t* daemon_id);
/* Only CLUSTERMAP_OK permits the access. A denial is CLUSTERMAP_UNAUTHENTICATED, _BLOCKLISTED or _FORBIDDEN. */
clustermap_error clustermap_authorize_client(const clustermap_map* map, const clustermap_credentials* credentials,
                                             uint32_t pool_id, clustermap_access access);
/* The same for an object in a namespace. With `name_size` 0, for one outside all namespaces. */
clustermap_error clustermap_authorize_namespace(const clustermap_map* map, const clustermap_credentials* credentials,
                                                uint32_t pool_id, const char* namespace_name, size_t name_size,
                                                clustermap_access access);

/* A client's access to one namespace. */
#define CLUSTERMAP_MAX_ATTACHMENTS 128
typedef struct {
  uint32_t pool_id;
  clustermap_access access;
  bool is_exclusive;
  char namespace_name[CLUSTERMAP_NAME_SIZE];
} clustermap_attachment;

/* Needs the access section. Empty for an unknown client. */
clustermap_error clustermap_list_attachments(const clustermap_map* map, const char* client_name,
                                             clustermap_attachment* attachments, size_t capacity, size_t* count);

/* Visits the encoded records whose keys start with `prefix`, in key order. */
clustermap_error clustermap_visit_records(const clustermap_map* map, const char* prefix,
                                          clustermap_record_visitor visitor, void* context);
/* Visits the records that the epoch of `map` wrote. CLUSTERMAP_NOT_FOUND means a gap: `map` is not known to follow
 * `previous_map` directly, and any record may differ. */
clustermap_error clustermap_visit_changes(const clustermap_map* previous_map, const clustermap_map* map,
                                          clustermap_record_visitor visitor, void* context);

/* Inherited attributes and snapshots, as in attributes.h and snapshots.h. Each list sets `*count` also with
 * CLUSTERMAP_BUFFER_TOO_SMALL. A `previous_map` of NULL stands for the empty map. */

typedef struct clustermap_effective_attribute {
  clustermap_attribute attribute;
  const char* scope; /* Where the value is set, such as "rack:r1". */
} clustermap_effective_attribute;

/* The pointers are valid while both maps are. Those of an absent attribute are NULL. */
typedef struct clustermap_attribute_change {
  const char* key;
  clustermap_effective_attribute previous;
  clustermap_effective_attribute current;
} clustermap_attribute_change;

typedef struct clustermap_snapshot_counter {
  uint64_t last_id;
  uint64_t removal_version;
  uint64_t purged_version;
} clustermap_snapshot_counter;

typedef struct clustermap_snapshot_range {
  uint32_t pool_id;
  uint64_t first_id;
  uint64_t last_id; /* Inclusive. */
  uint64_t version;
} clustermap_snapshot_range;

clustermap_error clustermap_find_effective_attribute(const clustermap_map* map, uint32_t daemon_id, const char* key,
                                                     clustermap_effective_attribute* attribute);
clustermap_error clustermap_list_effective_attributes(const clustermap_map* map, uint32_t daemon_id,
                                                      clustermap_effective_attribute* attributes, size_t capacity,
                                                      size_t* count);
clustermap_error clustermap_list_attribute_changes(const clustermap_map* previous_map, const clustermap_map* map,
                                                   uint32_t daemon_id, clustermap_attribute_change* changes,
                                                   size_t capacity, size_t* count);
clustermap_error clustermap_get_snapshot_counter(const clustermap_map* map, uint32_t pool_id,
                                                 clustermap_snapshot_counter* counter);
clustermap_error clustermap_is_snapshot_removed(const clustermap_map* map, uint32_t pool_id, uint64_t snapshot_id,
                                                bool* is_removed);
clustermap_error clustermap_list_removed_snapshots(const clustermap_map* map, uint32_t pool_id,
                                                   clustermap_snapshot_range* ranges, size_t capacity, size_t* count);
clustermap_error clustermap_list_newly_removed_snapshots(const clustermap_map* previous_map, const clustermap_map* map,
                                                         clustermap_snapshot_range* ranges, size_t capacity,
                                                         size_t* count);

/* A daemon's PGs and a PG's intervals. pg_history.h defines the terms. */

typedef struct clustermap_pg_id {
  uint32_t pool_id;
  uint32_t pg;
} clustermap_pg_id;

typedef struct clustermap_pg_interval {
  size_t pg_index; /* In the `pgs` of the request. */
  uint64_t first_epoch;
  uint64_t last_epoch;
  clustermap_pg_mapping mapping;
  uint32_t min_size;
  bool may_have_served_writes;
} clustermap_pg_interval;

typedef enum clustermap_pg_change {
  CLUSTERMAP_PG_ADDED,
  CLUSTERMAP_PG_REMOVED,
  CLUSTERMAP_PG_CHANGED
} clustermap_pg_change;
typedef void (*clustermap_pg_visitor)(void* context, uint32_t pool_id, uint32_t pg, clustermap_pg_change change);
/* Use it from one thread at a time. */
typedef struct clustermap_daemon_pgs clustermap_daemon_pgs;

uint32_t clustermap_compute_ancestor_pg(uint32_t pg, uint32_t pg_count);
clustermap_error clustermap_create_daemon_pgs(uint32_t daemon_id, clustermap_daemon_pgs** pgs);
void clustermap_destroy_daemon_pgs(clustermap_daemon_pgs* pgs);
/* Passes the changes since the previous call to `visitor`, which may be NULL. */
clustermap_error clustermap_update_daemon_pgs(clustermap_daemon_pgs* pgs, const clustermap_map* map,
                                              clustermap_pg_visitor visitor, void* context);
/* Sets `*count` also with CLUSTERMAP_BUFFER_TOO_SMALL. */
clustermap_error clustermap_list_daemon_pgs(const clustermap_daemon_pgs* pgs, clustermap_pg_id* ids, size_t capacity,
                                            size_t* count);

/* Clients. */

typedef struct clustermap_client clustermap_client;

/* Start from `{.struct_size = sizeof(clustermap_options)}`: 0 and NULL select the defaults. */
typedef struct clustermap_options {
  size_t struct_size;
  const char* config_file; /* client.toml */
  const char* client_name; /* NULL for a daemon. */
  uint32_t daemon_id;      /* Used only without `client_name`. */
  uint32_t sections;       /* A sum of clustermap_section values; by default all that the grant permits. */
  /* Set one of these two: a PKCS #8 PEM file, or an Ed25519 seed of CLUSTERMAP_KEY_SIZE bytes. */
  const char* key_file;
  const uint8_t* key_seed;
  const char* instance_id;     /* Identifies this process, and must not be reused. Random by default. */
  const char* cache_directory; /* Keeps the map across restarts while there is no agent. */
  const char* source_address;  /* The local IP address to which address fences apply. */
  const char* agent_socket;    /* By default CLUSTERMAP_AGENT_SOCKET or the standard path. "" for no agent. */
  /* HOST:PORT subscriber addresses. If there are any, the client uses no other relay and no agent. */
  const char* const* relays;
  size_t relay_count;
  /* Queues every epoch for clustermap_take_update(). Otherwise an epoch from an agent wakes nobody. */
  bool queues_updates;
} clustermap_options;

typedef enum clustermap_daemon_phase {
  CLUSTERMAP_DAEMON_DOWN, /* No boot was requested, or the shutdown is complete. */
  CLUSTERMAP_DAEMON_BOOTING,
  CLUSTERMAP_DAEMON_UP,
  CLUSTERMAP_DAEMON_SHUTTING_DOWN,
  CLUSTERMAP_DAEMON_MARKED_DOWN, /* By the cluster, while the automatic boot is off. */
  CLUSTERMAP_DAEMON_REPLACED     /* Another process has booted with this id. */
} clustermap_daemon_phase;

typedef struct clustermap_status {
  bool is_connected;
  bool uses_agent;
  bool is_stale;
  bool is_denied;                              /* The cluster refused this identity, and has not accepted it since. */
  clustermap_error error;                      /* Why the client is disconnected. */
  uint64_t error_count;                        /* Increases with every failed connection or attempt. */
  uint64_t error_epoch;                        /* The relay's newest epoch when it refused the client, or 0. */
  char error_message[CLUSTERMAP_MESSAGE_SIZE]; /* Also says why a connected client is stale. */
  char cache_error[CLUSTERMAP_MESSAGE_SIZE];
  clustermap_daemon_phase daemon_phase;
  char daemon_message[CLUSTERMAP_MESSAGE_SIZE]; /* What blocks the boot, or which process has the id. */
} clustermap_status;

/* Reads the configuration, the key and the cache, and starts to connect. */
clustermap_error clustermap_open(const clustermap_options* options, clustermap_client** client);
void clustermap_close(clustermap_client* client);

/* Call clustermap_process_events() whenever this descriptor is readable. It covers all sockets and timers. */
int clustermap_get_descriptor(const clustermap_client* client);
clustermap_error clustermap_process_events(clustermap_client* client);

/* The newest map. Takes no lock. */
void clustermap_get_map(const clustermap_client* client, clustermap_map* map);
/* If this is false, a following clustermap_get_map() has every epoch that was acknowledged more than 3 s ago. */
bool clustermap_is_stale(const clustermap_client* client);
clustermap_error clustermap_get_status(const clustermap_client* client, clustermap_status* status);
/* Valid until clustermap_close(). */
const char* clustermap_get_instance_id(const clustermap_client* client);

/* With `queues_updates`: the next epoch, or CLUSTERMAP_PENDING. A queue of over 1,024 epochs skips to the newest. */
clustermap_error clustermap_take_update(clustermap_client* client, clustermap_map* map);
/* The map of exactly `epoch`, which must not exceed the newest, or CLUSTERMAP_PENDING. `base_map`, which may be NULL,
 * is a nearby map to start from. A call for another epoch abandons a pending one. */
clustermap_error clustermap_fetch_past_map(clustermap_client* client, uint64_t epoch, const clustermap_map* base_map,
                                           clustermap_map* map);
/* The intervals of each of `pgs` in turn, oldest first, or CLUSTERMAP_PENDING. `last_epoch` must not exceed the newest.
 * CLUSTERMAP_BUFFER_TOO_SMALL sets `*count` and keeps the result for the next call. A call for other PGs or epochs
 * abandons a pending one. */
clustermap_error clustermap_fetch_past_intervals(clustermap_client* client, const clustermap_pg_id* pgs,
                                                 size_t pg_count, uint64_t first_epoch, uint64_t last_epoch,
                                                 clustermap_pg_interval* intervals, size_t capacity, size_t* count);
/* This client's own attachments in `*epoch`, which is at least `min_epoch`, or CLUSTERMAP_PENDING. It needs no access
 * section. A new writer is listed before the barrier of its handover has passed. */
clustermap_error clustermap_fetch_attachments(clustermap_client* client, uint64_t min_epoch, uint64_t* epoch,
                                              clustermap_attachment* attachments, size_t capacity, size_t* count);

/* Identity proofs on the data path, as the functions of these names in client.h and identity.h. Any thread may call
 * them. After an error, `*peer` is an identity that no map allows. */
#define CLUSTERMAP_MAX_PROOF_SIZE 512
typedef struct clustermap_peer {
  uint32_t daemon_id;                     /* CLUSTERMAP_NO_DAEMON for a client. */
  char client_name[CLUSTERMAP_NAME_SIZE]; /* Empty for a daemon. This and the next three make clustermap_credentials. */
  char instance_id[CLUSTERMAP_NAME_SIZE];
  char public_key[45]; /* Base64. */
  char address[CLUSTERMAP_ADDRESS_SIZE];
} clustermap_peer;
/* The verifier is the daemon `verifier_daemon_id` if `verifier_client_name` is NULL. */
clustermap_error clustermap_prove_identity(const clustermap_client* client, const char* verifier_client_name,
                                           uint32_t verifier_daemon_id, const uint8_t* channel_binding,
                                           size_t binding_size, uint8_t proof[CLUSTERMAP_MAX_PROOF_SIZE],
                                           size_t* proof_size);
clustermap_error clustermap_verify_identity(const clustermap_client* client, const uint8_t* proof, size_t proof_size,
                                            const uint8_t* channel_binding, size_t binding_size,
                                            const char* peer_address, clustermap_peer* peer);
clustermap_error clustermap_verify_proof_signature(const clustermap_client* client, const uint8_t* proof,
                                                   size_t proof_size, const uint8_t* channel_binding,
                                                   size_t binding_size, const char* peer_address,
                                                   clustermap_peer* peer);
/* Call it for each request. Only CLUSTERMAP_OK allows the peer. A denial is CLUSTERMAP_UNAUTHENTICATED or _BLOCKLISTED.
 */
clustermap_error clustermap_check_identity(const clustermap_map* map, const clustermap_peer* peer);

/* For daemons. These start a request, and `daemon_phase` shows its progress. `addresses` are IP:PORT. */
clustermap_error clustermap_boot_daemon(clustermap_client* client, const char* const* addresses, size_t address_count);
clustermap_error clustermap_shut_down_daemon(clustermap_client* client);
/* Whether the daemon boots again after it is marked down; on by default. */
clustermap_error clustermap_set_automatic_boot(clustermap_client* client, bool is_enabled);
typedef enum { CLUSTERMAP_SERVES_BY_FRESHNESS, CLUSTERMAP_SERVES_BY_PEERING } clustermap_serving_rule;
/* Declares the rule for the following boots; by freshness by default. See ServingRule in client.h. */
clustermap_error clustermap_set_serving_rule(clustermap_client* client, clustermap_serving_rule rule);
/* Declares for the following boots that the daemon uses clustermap_authorize_namespace() for each request. */
clustermap_error clustermap_enable_namespaces(clustermap_client* client);
/* The map by which to authorize a request, or CLUSTERMAP_PENDING while this process must not serve. */
clustermap_error clustermap_get_serving_map(const clustermap_client* client, clustermap_map* map);
/* As the functions of these names in client.h. */
#define CLUSTERMAP_MAX_WITNESS_DAEMONS 64
typedef struct clustermap_heartbeat {
  uint32_t peer_id;
  int64_t send_time_ns;
} clustermap_heartbeat;
clustermap_error clustermap_list_witness_daemons(clustermap_client* client,
                                                 uint32_t daemon_ids[CLUSTERMAP_MAX_WITNESS_DAEMONS],
                                                 size_t* daemon_count);
clustermap_heartbeat clustermap_start_heartbeat(uint32_t peer_id);
clustermap_error clustermap_finish_heartbeat(clustermap_client* client, const clustermap_heartbeat* heartbeat,
                                             bool is_answered);
clustermap_error clustermap_has_witness_lease(clustermap_client* client, bool* has_lease);
clustermap_error clustermap_get_witness_sequence(const clustermap_client* client, uint64_t* sequence);
clustermap_error clustermap_report_failure(clustermap_client* client, uint32_t target_id);
clustermap_error clustermap_withdraw_failure_report(clustermap_client* client, uint32_t target_id);
/* As the functions of these names in client.h. `map` is the one on which the caller decided. `daemons` has
 * CLUSTERMAP_NO_DAEMON for an erasure shard without a daemon. */
clustermap_error clustermap_confirm_alive(clustermap_client* client, uint64_t epoch);
clustermap_error clustermap_request_acting_set(clustermap_client* client, const clustermap_map* map, uint32_t pool_id,
                                               uint32_t pg, const uint32_t* daemons, size_t daemon_count);
clustermap_error clustermap_clear_acting_set(clustermap_client* client, const clustermap_map* map, uint32_t pool_id,
                                             uint32_t pg);

/* See clustermap/status_report.h. */
typedef enum clustermap_pg_state {
  CLUSTERMAP_PG_INACTIVE,
  CLUSTERMAP_PG_DEGRADED,
  CLUSTERMAP_PG_CLEAN
} clustermap_pg_state;

typedef struct clustermap_pg_status {
  uint32_t pool_id;
  uint32_t pg;
  clustermap_pg_state state;
  const uint32_t* complete_daemon_ids; /* The daemons that have every acknowledged write of the PG. */
  size_t complete_daemon_count;
  uint64_t byte_count;
  uint64_t last_clean_epoch;
} clustermap_pg_status;

/* Reports the daemon's usage, and the PGs whose primary it is in `epoch`. Call it when a PG changes its state, and at
 * least every 5 s. */
clustermap_error clustermap_report_status(clustermap_client* client, uint64_t epoch, uint64_t used_bytes,
                                          uint64_t capacity_bytes, const clustermap_pg_status* pgs, size_t pg_count);

/* A daemon that the peering of an inactive PG waits for. */
typedef struct clustermap_pg_blocker {
  uint32_t pool_id;
  uint32_t pg;
  uint32_t daemon_id;
} clustermap_pg_blocker;

/* The same. `clustermapctl pg list` shows the first 16 `blockers` of each inactive PG of `pgs`. */
clustermap_error clustermap_report_status_with_blockers(clustermap_client* client, uint64_t epoch, uint64_t used_bytes,
                                                        uint64_t capacity_bytes, const clustermap_pg_status* pgs,
                                                        size_t pg_count, const clustermap_pg_blocker* blockers,
                                                        size_t blocker_count);

/* NOLINTEND(modernize-use-using,readability-identifier-naming) */

#ifdef __cplusplus
}
#endif

#endif

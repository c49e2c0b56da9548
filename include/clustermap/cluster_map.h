#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "clustermap/error.h"

namespace clustermap::inline v1 {

using Epoch = uint64_t;
using DaemonId = uint32_t;
using PoolId = uint32_t;

struct DaemonInfo {
  DaemonId id = 0;
  std::string host;
  std::string rack;
  std::string device_class;
  double weight_tib = 0;
  bool is_up = false;
  bool is_in = false;
  std::vector<std::string> addresses;  // IP:PORT of the latest boot.
  Epoch up_from_epoch = 0;             // Identifies the latest boot.
};

// Apart from DaemonInfo, whose layout compiled programs depend on.
struct DaemonDetails : DaemonInfo {
  // The highest epoch that the daemon has passed to Client::confirm_alive(), or 0.
  Epoch alive_through_epoch = 0;
  // The data which any disk of the daemon had before this epoch is lost or released, or 0. A later disk may be lost
  // too, so use ClusterMap::is_daemon_lost().
  Epoch lost_epoch = 0;
  std::string public_key;   // Base64. Empty if it has none.
  std::string instance_id;  // The process of the latest boot.
  bool is_full = false;     // Its status reports show it 95% full. Send it no new data.
};

// The disks of a replaced or removed daemon that an operator has not released yet. They may hold acknowledged writes.
struct Tombstone {
  DaemonId id = 0;
  Epoch epoch = 0;       // From this epoch on, the daemon has had none of them.
  bool is_lost = false;  // An operator has declared all of them lost.
};

struct PoolInfo {
  PoolId id = 0;  // Survives a rename and is never reused.
  std::string name;
  uint32_t pg_count = 0;
  uint32_t size = 0;  // The replica count, or erasure_k + erasure_m.
  uint32_t min_size = 0;
  uint32_t erasure_k = 0;  // 0 in a replicated pool.
  uint32_t erasure_m = 0;
  std::string failure_domain;  // "host", "rack" or "site".
  std::string device_class;    // Empty for every class.
  uint64_t quota_bytes = 0;    // 0 for no quota.
};

struct Attribute {
  std::string key;
  std::string value;
  uint64_t version = 0;  // Increases with every write. The command attribute.set takes it as `if_version`.
};

struct Location {
  PoolId pool_id = 0;
  uint32_t pg = 0;
  // Where the data belongs. With too few failure domains, a replicated pool's list is shorter than the pool's size.
  // In an erasure pool, element N holds shard N and is nullopt if that shard has no daemon.
  std::vector<std::optional<DaemonId>> daemons;
  std::vector<std::optional<DaemonId>> up;  // `daemons`, with nullopt for each daemon that is down.
  std::optional<DaemonId> primary;          // The first daemon in PgMapping::acting. Send requests to it.
};

// Apart from Location, whose layout compiled programs depend on.
struct PgMapping : Location {
  // The daemons that serve the PG, with nullopt for each that is down. It equals `up`, except while the PG has a
  // temporary acting set of which a daemon is up.
  std::vector<std::optional<DaemonId>> acting;
  bool has_temporary_acting_set = false;
};

// A client process, as a daemon has identified it on a connection.
struct ClientCredentials {
  std::string name;
  std::string instance_id;
  std::string public_key;  // Base64. The daemon must have verified that the peer holds the private key.
  std::string address;     // IP or IP:PORT.
};

enum class Access { kRead = 1, kWrite = 2, kReadWrite = 3 };

enum class AccessDecision {
  kAllowed,
  kUnauthenticated,  // The map has no such client, or the key is not one of its keys.
  kBlocklisted,      // The address or the instance is fenced, or the client is assigned to other instances.
  kForbidden,        // The client's grant does not cover this pool and access.
};

// A client's access to one namespace.
struct NamespaceAttachment {
  PoolId pool_id = 0;
  std::string namespace_name;
  Access access = Access::kRead;
  bool is_exclusive = false;  // While this attachment exists, the namespace has at most one writer.

  bool operator==(const NamespaceAttachment&) const = default;
};

// One verified epoch of the map. It is immutable and thread-safe, and a copy takes constant time.
// A function that needs a section that ClientOptions::sections omits throws `missing_section`. A function that depends
// on a malformed record throws `malformed_record`, except that lists skip it and authorization denies access.
class ClusterMap {
 public:
  struct State;

  // The empty map of epoch 0.
  ClusterMap();

  Epoch get_epoch() const;
  // In hexadecimal, as in the REST API.
  std::string get_hash() const;

  std::optional<DaemonInfo> find_daemon(DaemonId daemon_id) const;
  std::optional<DaemonDetails> find_daemon_details(DaemonId daemon_id) const;
  std::vector<DaemonInfo> list_daemons() const;
  std::vector<Tombstone> list_tombstones() const;
  // Whether peering may stop waiting for the disk that the daemon had in `epoch`: an operator has since marked that
  // disk lost or released it. A daemon that is down, out, replaced or removed is not lost for that reason. Use the
  // newest map.
  bool is_daemon_lost(DaemonId daemon_id, Epoch epoch) const;
  // Whether barriers no longer wait for that process of the daemon: another has booted since, or an operator has
  // confirmed its stop, marked it lost, or replaced or removed it. Also true in a map from before the process's boot.
  bool is_declared_stopped(DaemonId daemon_id, std::string_view instance_id) const;
  std::optional<PoolInfo> find_pool(PoolId pool_id) const;
  std::optional<PoolInfo> find_pool(std::string_view pool_name) const;
  std::vector<PoolInfo> list_pools() const;
  // `scope` is "cluster", "site:NAME", "rack:NAME" or "host:NAME", and must match exactly.
  bool has_flag(std::string_view flag, std::string_view scope = "cluster") const;
  // Whether `flag` is set for the cluster, or for the host, rack or site of the daemon. False for an unknown daemon.
  bool has_daemon_flag(std::string_view flag, DaemonId daemon_id) const;
  // `scope` is "cluster", "pool:NAME", "device_class:NAME", "site:NAME", "rack:NAME", "host:NAME" or "daemon:ID"; any
  // other throws `invalid_argument`. The list is in key order. These need the topology section, and for a pool also the
  // pools section. attributes.h has the inherited lookup.
  std::optional<Attribute> find_attribute(std::string_view scope, std::string_view key) const;
  std::vector<Attribute> list_attributes(std::string_view scope) const;

  // These throw `not_found` for an unknown pool, `invalid_argument` for an unknown PG, and `unsupported_version` for
  // a pool whose placement function is newer than this library.
  Location locate_object(std::string_view pool_name, std::string_view object_name) const;
  Location locate_object(PoolId pool_id, std::string_view object_name) const;
  Location locate_pg(PoolId pool_id, uint32_t pg) const;
  PgMapping get_object_mapping(PoolId pool_id, std::string_view object_name) const;
  PgMapping get_pg_mapping(PoolId pool_id, uint32_t pg) const;
  // Less than the pool's `pg_count` during a split. The PGs from this number on are placed like their parent.
  uint32_t get_placement_pg_count(PoolId pool_id) const;
  // By the status reports, the pool has reached its quota.
  bool is_pool_full(PoolId pool_id) const;

  // Throws `invalid_argument` if `client.address` is malformed.
  [[nodiscard]] AccessDecision authorize_client(const ClientCredentials& client, PoolId pool_id, Access access) const;
  // As authorize_client(), for an object in a namespace. An empty name stands for the objects outside all namespaces.
  // A grant on the pool covers every namespace, except for writes to an exclusive one.
  [[nodiscard]] AccessDecision authorize_namespace(const ClientCredentials& client, PoolId pool_id,
                                                   std::string_view namespace_name, Access access) const;
  // Ordered by pool id and name. Empty for an unknown client. Without the access section, use
  // Client::fetch_attachments().
  std::vector<NamespaceAttachment> list_attachments(std::string_view client_name) const;

  // For the library's own use.
  explicit ClusterMap(std::shared_ptr<const State> state) : state_(std::move(state)) {}
  const State& get_state() const { return *state_; }

 private:
  std::shared_ptr<const State> state_;
};

}  // namespace clustermap::inline v1

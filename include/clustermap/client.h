#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "clustermap/cluster_map.h"
#include "clustermap/error.h"
#include "clustermap/identity.h"
#include "clustermap/pg_history.h"
#include "clustermap/private_key.h"
#include "clustermap/status_report.h"

namespace clustermap::inline v1 {

class Client;

struct MapSections {
  bool topology = true;  // Daemons and flags. A daemon needs it.
  bool pools = true;     // Pools and overrides. Placement needs it and the topology.
  bool access = true;    // Clients and the blocklist, for authorize_client().
};

struct EpochUpdate {
  ClusterMap map;
  ClusterMap previous_map;  // That of the previous update; epoch 0 in the first.
  // Epochs may have been skipped and any record may have changed. The fields below are then not set.
  // Without it, `previous_map` is the preceding epoch, or on a filtered host no epoch since has changed this client's
  // sections. list_attribute_changes() has the attributes that a daemon inherits.
  bool has_gap = false;
  std::vector<DaemonId> changed_daemon_ids{};  // Includes tombstones, alive confirmations and own attributes.
  std::vector<PoolId> changed_pool_ids{};      // Includes overrides, acting sets, snapshot ids and attributes.
  bool has_access_changes = false;
};

enum class DaemonPhase {
  kDown,  // No boot was requested, or the shutdown is complete.
  kBooting,
  kUp,
  kShuttingDown,
  kMarkedDown,  // By the cluster, while the automatic boot is off. boot_daemon() ends it.
  kReplaced,    // Another process has booted with this id. Stop serving; boot_daemon() would take the id back.
};

// What keeps a daemon from serving a fenced client. See the manual's page on serving I/O.
enum class ServingRule {
  kFreshness,  // It stops while its map is stale, and so 3 s after the cluster loses quorum.
  kPeering,    // It continues on a stale map, and its own protocol stops a deposed primary.
};

struct DaemonStatus {
  DaemonPhase phase = DaemonPhase::kDown;
  std::string message{};  // What blocks the boot, or which process has the id; otherwise empty.

  bool operator==(const DaemonStatus&) const = default;
};

// A heartbeat that the daemon is sending to another, over its own data network.
struct Heartbeat {
  DaemonId peer_id = 0;
  int64_t send_time_ns = 0;  // By CLOCK_BOOTTIME.
};

struct ClientAttachments {
  Epoch epoch = 0;
  std::vector<NamespaceAttachment> attachments{};  // In that epoch, ordered by pool id and name.
};

struct ClientStatus {
  bool is_connected = false;
  // If false, the map has every epoch that was acknowledged more than 3 s ago.
  bool is_stale = true;
  // The cluster refused this identity, and has not accepted it since. The client keeps retrying.
  bool is_denied = false;
  // Why the client is disconnected. With `is_denied`, the code is `revoked`, `blocklisted` or `unauthenticated`.
  std::string error_code{};
  // Names the relay or the agent. While the client is connected and stale, it gives the cause, also without a code.
  // While it is connected directly although its host has an agent, it says why it is not attached.
  std::string error_message{};
  // Why the cache is not being written; empty if it is. Epochs still arrive.
  std::string cache_error{};

  bool operator==(const ClientStatus&) const = default;
};

struct ClientOptions {
  std::filesystem::path config_file{};  // client.toml
  // The identity: set exactly one.
  std::optional<DaemonId> daemon_id{};
  std::string client_name{};
  // Identifies this process, so that it can be fenced alone. Must not be reused. Random by default.
  std::string instance_id{};
  // Keeps the map across restarts. One client at a time may use a directory. Empty for no cache.
  std::filesystem::path cache_directory{};
  MapSections sections{};
  // Callbacks run one at a time on a thread of their own. They may call the client, but must not throw or destroy it.
  // `on_epoch` sees strictly increasing epochs; if it falls 1,024 epochs behind, it skips to the newest.
  std::function<void(Client&, const EpochUpdate&)> on_epoch{};
  std::function<void(Client&, const ClientStatus&)> on_status_change{};
};

// Apart from ClientOptions, whose layout compiled programs depend on.
struct ExtendedOptions {
  // Runs like the other callbacks.
  std::function<void(Client&, const DaemonStatus&)> on_daemon_change{};
  // The local IP address to which address fences apply. By default that of the connection, or of the host's agent.
  std::string source_address{};
  // By default CLUSTERMAP_AGENT_SOCKET, or else /run/clustermap/CLUSTER_ID.sock. Empty for no agent.
  std::optional<std::filesystem::path> agent_socket{};
};

// A subscription to the map, through the host's agent if there is one. A background thread keeps it up. Thread-safe.
// In a child of fork() the map is stale and the functions that wait or send throw `forked`; create a new client there.
// A function with a timeout throws `timeout`, or the code of a denial that arrives while it waits.
class Client {
 public:
  using Timeout = std::chrono::milliseconds;
  static constexpr Timeout kDefaultTimeout = std::chrono::seconds(30);

  // Attaches to the agent or loads the cache, and returns without waiting for a relay.
  // Throws `invalid_argument`, `io_error` or `cache_locked`.
  Client(ClientOptions options, const PrivateKey& key);
  Client(ClientOptions options, const PrivateKey& key, const ExtendedOptions& extended_options);
  // Waits for a running callback, in which a waiting function throws `cancelled`. The callback need not catch that.
  ~Client();

  // The newest map; epoch 0 before the first. Takes no lock.
  // With a cache, the epoch does not decrease across restarts either.
  ClusterMap get_map() const;
  ClientStatus get_status() const;
  // As get_status().is_stale, but cheap enough for every request. Call it before get_map().
  bool is_stale() const;
  bool uses_agent() const;
  const std::string& get_instance_id() const;

  // Returns the newest map once its epoch is at least `epoch`.
  ClusterMap wait_for_epoch(Epoch epoch, Timeout timeout = kDefaultTimeout);
  // Returns the newest map once it is not stale.
  ClusterMap wait_until_fresh(Timeout timeout = kDefaultTimeout);
  // Returns the verified map of exactly `epoch`. It takes less time if `base_map` is shortly before or after it.
  // Throws `not_found` if the cluster no longer retains that epoch.
  ClusterMap fetch_past_map(Epoch epoch, const ClusterMap& base_map = {}, Timeout timeout = kDefaultTimeout);
  // Returns the intervals that cover these epochs, oldest first, from the creation of the pool on. The first is cut at
  // `first_epoch`, so its `may_have_served_writes` errs toward true. Throws as fetch_past_map(first_epoch) does, and as
  // locate_pg() does in `last_epoch`.
  std::vector<PgInterval> fetch_past_intervals(PgId pg, Epoch first_epoch, Epoch last_epoch,
                                               Timeout timeout = kDefaultTimeout);
  // The same for each of `pgs`, with one download.
  std::vector<std::vector<PgInterval>> fetch_past_intervals_of_pgs(const std::vector<PgId>& pgs, Epoch first_epoch,
                                                                   Epoch last_epoch, Timeout timeout = kDefaultTimeout);
  // Returns this client's own attachments, in the epoch of get_map() or a later one. It needs no access section.
  // A new writer is listed before the barrier of its handover has passed. Throws `forbidden` for a daemon.
  ClientAttachments fetch_attachments(Timeout timeout = kDefaultTimeout);
  DaemonStatus get_daemon_status() const;

  // Returns a proof of this process's identity, of at most kMaxProofBytes, which only `verifier` accepts, and only with
  // this `channel_binding`: bytes that both ends of one connection share with each other and with no other connection,
  // such as the TLS exporter of RFC 9266. Throws `invalid_argument`.
  std::string prove_identity(const Principal& verifier, std::string_view channel_binding) const;
  // Returns who made `proof` for this process and channel, if check_identity() allows that peer on the newest map.
  // `peer_address` is IP or IP:PORT. Throws `malformed`, `unauthenticated`, `blocklisted` or `invalid_argument`.
  PeerIdentity verify_identity(std::string_view proof, std::string_view channel_binding,
                               std::string_view peer_address) const;
  // The same without the map, for a protocol whose requests name the epoch to wait for. Anyone can make such a proof
  // with a key of their own, so the result grants nothing until a map has allowed it.
  PeerIdentity verify_proof_signature(std::string_view proof, std::string_view channel_binding,
                                      std::string_view peer_address) const;

  // The remaining functions are for daemons, and throw `forbidden` for a client.

  // Returns the map that shows this process as up at `addresses` (IP:PORT). The boot continues after a timeout, and
  // is repeated if the daemon is marked down while it runs. To change the addresses, shut down first.
  // Throws `replaced` if another process takes the id meanwhile.
  ClusterMap boot_daemon(const std::vector<std::string>& addresses, Timeout timeout = kDefaultTimeout);
  // Asks to be marked down, and returns once this process is down and no earlier boot can mark it up.
  ClusterMap shut_down_daemon(Timeout timeout = kDefaultTimeout);
  // Whether the daemon boots again after the cluster marks it down; on by default.
  void set_automatic_boot(bool is_enabled);
  // Declares the rule for the following boots; kFreshness by default. A cluster whose upgrade from release 0.2 is not
  // finalized records kFreshness.
  void set_serving_rule(ServingRule rule);
  // Declares for the following boots that the daemon authorizes each request by ClusterMap::authorize_namespace().
  // Without it, the daemon lacks the feature `namespaces`, and cannot boot once the cluster requires that.
  void enable_namespaces();
  // Call it for each request, and authorize the request by the result. Returns the newest map if that shows this
  // process as up, and is fresh or the cluster has recorded kPeering and has not denied this daemon. Takes no lock.
  std::optional<ClusterMap> get_serving_map() const;
  // Returns the daemons to which this one must send a heartbeat now, besides its peers. Call it for each round, at
  // least once per second and also while this daemon is down. It is empty while the map has no witnesses.
  std::vector<DaemonId> list_witness_daemons();
  // Call the first before each heartbeat to a peer or a witness, and the second after its answer or its timeout of at
  // most 1 s. From the first outcome on, a daemon that no majority of the witnesses answers for 5 s may be marked down.
  Heartbeat start_heartbeat(DaemonId peer_id) const;
  void finish_heartbeat(const Heartbeat& heartbeat, bool is_answered);
  // These two are for serving a stale map by peering; see rule 11 of the manual's page on serving I/O. The first is
  // true while a majority of the witnesses has answered heartbeats that were sent in the last 2 s. The second increases
  // with each change of the witnesses.
  bool has_witness_lease() const;
  uint64_t get_witness_sequence() const;
  // Reports the current boot of `target_id` until it is marked down or the report is withdrawn. The report has a proof
  // while heartbeats to that daemon go unanswered and the witnesses answer.
  void report_failure(DaemonId target_id);
  void withdraw_failure_report(DaemonId target_id);
  // Returns at once. Call it when a PG changes its state, and at least every 5 s: a report may be lost, and counts for
  // 15 s. Throws `invalid_argument`.
  void report_status(const StatusReport& report);
  // The same. `clustermapctl pg list` shows the first 16 `blockers` of each inactive PG of `report`.
  void report_status(const StatusReport& report, const std::vector<PgBlocker>& blockers);

  // These three return at once. The library repeats a request while this process is up, until the map shows its effect.

  // Raises DaemonDetails::alive_through_epoch to `epoch`. Throws `invalid_argument` if that is after get_map().
  void confirm_alive(Epoch epoch);
  // Asks that `daemons`, primary first, serve the PG in place of `up`: at most the pool's size, or one element for each
  // erasure shard. `map` is the one on which the caller decided. The request ends without effect if the PG's `up` or
  // `acting` changes after that map, so decide again then. A later call for the same PG replaces it.
  // Throws `forbidden` unless this daemon is in one of those two, `failed_precondition` unless the cluster requires
  // the feature acting_sets, `not_found` and `invalid_argument`.
  void request_acting_set(const ClusterMap& map, PoolId pool_id, uint32_t pg,
                          const std::vector<std::optional<DaemonId>>& daemons);
  // Likewise asks that `up` serve the PG again.
  void clear_acting_set(const ClusterMap& map, PoolId pool_id, uint32_t pg);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace clustermap::inline v1

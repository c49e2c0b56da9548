#pragma once

#include <absl/container/btree_map.h>

#include <set>
#include <span>

#include "gateway/barrier/location_grants.h"
#include "replica_client/replica_client.h"

namespace clustermap::gateway {

// Tells which pools a client could use in past epochs, which a cut-off daemon may still hold. It learns the withdrawn
// grants, and the departures of clients from hosts and sites, from the feed, and on demand from the replica's history,
// which it reads backward and only once.
class GrantHistory {
 public:
  using RequestSender = std::function<void(pb::ReplicaRequest, ReplicaClient::ReplyHandler)>;

  // Above `max_grant_count` withdrawn grants and departures, it discards the older half.
  explicit GrantHistory(RequestSender send_request, size_t max_grant_count = 1 << 18)
      : send_request_(std::move(send_request)), max_grant_count_(max_grant_count) {}

  void handle_snapshot(const EpochState& state);
  // `state` is the result of `delta`.
  void handle_delta(const EpochState& state, const pb::EpochDelta& delta);

  // Returns the pools for which one of the clients has had a grant in `first_epoch` or later, or nullopt if that is
  // unknown, as for a name that may be mistyped.
  std::optional<std::set<PoolId>> find_granted_pools(std::span<const std::string> client_names,
                                                     EpochNumber first_epoch) const;
  // As find_granted_pools(), for the clients that may have had an instance in one of `scopes`, "host:NAME" or
  // "site:NAME", in `first_epoch` or later. A writer without a location may have been in any.
  std::optional<std::set<PoolId>> find_location_pools(std::span<const std::string> scopes, EpochNumber first_epoch);
  // Starts to read the epochs back to `first_epoch`, unless they are known, trimmed or too many.
  void extend_to_epoch(EpochNumber first_epoch);

 private:
  using Value = std::optional<std::string_view>;
  struct Scan;

  void record_write(const pb::Write& write, Value previous_value, EpochNumber epoch);
  // Adds the pools that `last_epochs_` has for `subject` in `first_epoch` or later. Returns false if it has no entry.
  bool add_past_pools(const std::string& subject, EpochNumber first_epoch, std::set<PoolId>& ids) const;
  std::set<std::string> list_scopes_since(const std::string& client_key, EpochNumber first_epoch) const;
  void discard_oldest_grants();
  void read_next_page(const std::shared_ptr<Scan>& scan);
  void request_page(const std::shared_ptr<Scan>& scan, bool rewinds, std::function<void(pb::HistoryPage)> on_page);
  // Returns false if `rewind_page` lacks a previous value.
  bool record_page(const pb::HistoryPage& rewind_page, const pb::HistoryPage& delta_page);

  RequestSender send_request_;
  size_t max_grant_count_;
  RecordSet records_;
  LocationGrants location_grants_;
  // Complete from `first_known_epoch_` on. The last epoch before:
  // - for the key of a client and a pool, that grant was withdrawn;
  // - for a scope and a pool, a client with that grant left the scope;
  // - for make_departure_key(), that client left that scope.
  absl::btree_map<std::pair<std::string, PoolId>, EpochNumber> last_epochs_;
  EpochNumber first_known_epoch_ = 0;
  EpochNumber first_readable_epoch_ = 0;
  std::shared_ptr<Scan> scan_;
};

}  // namespace clustermap::gateway

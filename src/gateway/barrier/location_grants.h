#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>

#include "base/ids.h"
#include "records/record_set.h"

namespace clustermap::gateway {

// The current grants of the clients that have an instance in each scope, "host:NAME" or "site:NAME".
class LocationGrants {
 public:
  using Value = std::optional<std::string_view>;

  // Nothing is known of the epochs up to `snapshot_epoch`.
  explicit LocationGrants(EpochNumber snapshot_epoch = 0) : snapshot_epoch_(snapshot_epoch) {}

  // Returns the scopes of the client record `value`.
  static std::set<std::string> list_scopes(Value value);

  void record_write(Value previous_value, Value value, EpochNumber epoch);
  // Returns the pools of the clients that `records` has in `scopes`. Returns nullopt if a scope has none, as after a
  // typing error, or if a client may have left one in `epoch` or later. The first call scans the clients.
  std::optional<std::set<PoolId>> find_pools(const RecordSet& records, std::span<const std::string> scopes,
                                             EpochNumber epoch);

 private:
  void count_grants(Value value, int change);

  EpochNumber snapshot_epoch_;
  std::map<std::string, EpochNumber> departure_epochs_;  // By scope: the last in which a client has left it.
  std::optional<std::map<std::pair<std::string, PoolId>, int>> client_counts_;  // By scope and pool.
};

}  // namespace clustermap::gateway

#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.h"
#include "records/record_set.h"

namespace clustermap::gateway {

// The current grants of the clients that have an assigned instance in each scope, "host:NAME" or "site:NAME".
class LocationGrants {
 public:
  using Value = std::optional<std::string_view>;

  // Returns the scopes of the client record `value`.
  static std::set<std::string> list_scopes(Value value);

  void record_write(Value previous_value, Value value);
  // Returns the pools of the clients that `records` has in `scope`. The first call scans the clients.
  std::set<PoolId> list_pools(const RecordSet& records, const std::string& scope);

 private:
  void count_grants(Value value, int change);

  std::optional<std::map<std::pair<std::string, PoolId>, int>> client_counts_;  // By scope and pool.
};

}  // namespace clustermap::gateway

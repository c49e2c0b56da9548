#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.h"
#include "records/record_set.h"

namespace clustermap::gateway {

// Stands for the grants of a record that does not decode.
inline constexpr PoolId kAnyPool = UINT32_MAX;

// Returns the pools of the client record `value`, in ascending order.
std::vector<PoolId> list_granted_pools(std::optional<std::string_view> value);

// The current grants of the clients that have an assigned instance in each scope, "host:NAME" or "site:NAME".
class LocationGrants {
 public:
  using Value = std::optional<std::string_view>;
  using ClientCounts = std::map<std::pair<std::string, PoolId>, int>;

  // The scope of the clients that may write through an instance without a location, and so from any host.
  static constexpr std::string_view kAnyHost = "host:";

  // Returns the scopes of the client record `value`.
  static std::set<std::string> list_scopes(Value value);

  void record_write(Value previous_value, Value value);
  // Returns the number of clients in `records` by scope and pool. The first call scans the clients.
  const ClientCounts& get_client_counts(const RecordSet& records);

 private:
  void count_grants(Value value, int change);

  std::optional<ClientCounts> client_counts_;
};

}  // namespace clustermap::gateway

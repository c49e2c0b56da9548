#pragma once

#include "gateway/barrier/grant_history.h"

namespace clustermap::gateway {

// The pools whose PGs count for a barrier: `pool_ids`, and those that `client_names` and the clients in `locations` can
// use. Without any of these, all.
struct BarrierScope {
  std::set<PoolId> pool_ids{};
  std::vector<std::string> client_names{};
  std::vector<std::string> locations{};  // "host:NAME" or "site:NAME".

  bool has_clients() const { return !client_names.empty() || !locations.empty(); }

  // Every unconfirmed process holds `held_epoch` or a later one. Nullopt stands for all pools.
  std::optional<std::set<PoolId>> find_pools(GrantHistory& grants, EpochNumber held_epoch) const {
    if (!has_clients()) return pool_ids.empty() ? std::nullopt : std::optional(pool_ids);
    std::optional<std::set<PoolId>> ids = grants.find_granted_pools(client_names, held_epoch);
    const std::optional<std::set<PoolId>> location_ids =
        locations.empty() ? std::set<PoolId>() : grants.find_location_pools(locations, held_epoch);
    if (!ids || !location_ids) return std::nullopt;
    ids->insert(location_ids->begin(), location_ids->end());
    ids->insert(pool_ids.begin(), pool_ids.end());
    return ids;
  }
};

}  // namespace clustermap::gateway

#pragma once

#include "gateway/barrier/grant_history.h"

namespace clustermap::gateway {

// The pools whose PGs count for a barrier: `pool_ids`, and those that `client_names` can use. Without either, all.
struct BarrierScope {
  std::set<PoolId> pool_ids{};
  std::vector<std::string> client_names{};

  // Every unconfirmed process holds `held_epoch` or a later one. Nullopt stands for all pools.
  std::optional<std::set<PoolId>> find_pools(const GrantHistory& grants, EpochNumber held_epoch) const {
    if (client_names.empty()) return pool_ids.empty() ? std::nullopt : std::optional(pool_ids);
    std::optional<std::set<PoolId>> ids = grants.find_granted_pools(client_names, held_epoch);
    if (ids) ids->insert(pool_ids.begin(), pool_ids.end());
    return ids;
  }
};

}  // namespace clustermap::gateway

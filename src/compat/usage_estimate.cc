#include "compat/usage_estimate.h"

#include <algorithm>

namespace clustermap::compat {

void add_usage_estimate(const std::map<std::string_view, PoolShape>& pools, pb::ControllerAnswer& answer) {
  if (std::ranges::any_of(answer.daemons(), &pb::DaemonUsage::projected_bytes)) return;
  double used_bytes = 0;
  for (pb::DaemonUsage& daemon : *answer.mutable_daemons()) {
    daemon.set_projected_bytes(daemon.used_bytes());
    used_bytes += static_cast<double>(daemon.used_bytes());
  }
  if (used_bytes == 0) return;
  const bool has_sizes = std::ranges::any_of(answer.pools(), &pb::PoolUsage::byte_count);
  std::vector<std::tuple<pb::PoolUsage*, uint32_t, double>> sizes;  // With the pool's PG count.
  double pool_bytes = 0;
  for (pb::PoolUsage& usage : *answer.mutable_pools()) {
    const auto pool = pools.find(usage.name());
    const double reported_count = usage.clean_count() + usage.degraded_count() + usage.inactive_count();
    if (pool == pools.end() || reported_count == 0) continue;
    const PoolShape& shape = pool->second;
    const double size =
        has_sizes ? static_cast<double>(usage.byte_count()) / reported_count / std::max(1U, shape.erasure_k) : 1;
    sizes.emplace_back(&usage, shape.pg_count, size);
    pool_bytes += size * shape.pg_count * shape.size;
  }
  const double scale = std::max(1.0, used_bytes / std::max(1.0, pool_bytes));
  for (const auto& [usage, pg_count, size] : sizes)
    usage->mutable_pg_copy_bytes()->Resize(static_cast<int>(pg_count), static_cast<float>(size * scale));
}

}  // namespace clustermap::compat

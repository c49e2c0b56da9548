#pragma once

#include "controller/usage_model.h"

namespace clustermap::controller {

// The bytes of the PG copies on each daemon, by some placement.
class DaemonLoads {
 public:
  struct Load {
    uint64_t placed_bytes = 0;
    uint64_t leaving_bytes = 0;  // Of the copies that it holds, and will delete once their PGs have moved.

    // Once all moves have ended.
    double get_final_percent(const UsageModel::Daemon& daemon) const { return get_percent(daemon, placed_bytes); }
    // If every copy arrives before any leaves.
    double get_peak_percent(const UsageModel::Daemon& daemon) const {
      return get_percent(daemon, placed_bytes + leaving_bytes);
    }
  };

  // Adds a PG that is placed on `ids` if `sign` is 1, and removes it if `sign` is -1. `pg_count` is that of its pool.
  void add_pg(const UsageModel::Pool& sizes, uint32_t pg, uint32_t pg_count, std::span<const DaemonId> ids, int sign) {
    const uint64_t copy_bytes = sign * sizes.get_copy_bytes(pg, pg_count);
    for (const DaemonId id : ids) loads_[id].placed_bytes += copy_bytes;
    for (const DaemonId id : sizes.get_holder_ids(pg)) {
      if (std::ranges::find(ids, id) == ids.end()) loads_[id].leaving_bytes += copy_bytes;
    }
  }
  // Replaces `previous_sizes` by `sizes` for each PG of a pool. `get_ids` returns the daemons of a PG.
  void replace_sizes(const UsageModel::Pool& previous_sizes, const UsageModel::Pool& sizes, uint32_t pg_count,
                     const auto& get_ids) {
    const bool has_same_holders =
        previous_sizes.holder_ids == sizes.holder_ids && previous_sizes.holder_offsets == sizes.holder_offsets;
    if (has_same_holders && previous_sizes.copy_bytes == sizes.copy_bytes) return;
    for (uint32_t pg = 0; pg < pg_count; ++pg) {
      if (previous_sizes.get_copy_bytes(pg, pg_count) == sizes.get_copy_bytes(pg, pg_count) &&
          (has_same_holders || std::ranges::equal(previous_sizes.get_holder_ids(pg), sizes.get_holder_ids(pg)))) {
        continue;
      }
      add_pg(previous_sizes, pg, pg_count, get_ids(pg), -1);
      add_pg(sizes, pg, pg_count, get_ids(pg), 1);
    }
  }

  Load get_load(DaemonId id) const {
    const auto entry = loads_.find(id);
    return entry == loads_.end() ? Load() : entry->second;
  }

 private:
  static double get_percent(const UsageModel::Daemon& daemon, uint64_t copy_bytes) {
    return 100 * static_cast<double>(daemon.other_bytes + copy_bytes) / static_cast<double>(daemon.capacity_bytes);
  }

  absl::flat_hash_map<DaemonId, Load> loads_;
};

// The stored sizes by which a new leader starts may be out of date, so until its model is complete it permits only what
// leaves this many percentage points to spare.
inline double get_margin_percent(const UsageModel& model) { return model.is_complete ? 0 : 10; }

}  // namespace clustermap::controller

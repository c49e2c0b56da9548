#include "map_history.h"

#include <algorithm>

namespace object_store {
namespace {

constexpr size_t kMaxEpochRangeCount = 16;

}  // namespace

void MapHistory::record_update(const clustermap::EpochUpdate& update) {
  const Epoch epoch = update.map.get_epoch();
  const Epoch previous_epoch = update.previous_map.get_epoch();
  if (update.has_gap || epoch_ranges.empty()) epoch_ranges.emplace_back(epoch, epoch);
  if (epoch_ranges.size() > kMaxEpochRangeCount) epoch_ranges.erase(epoch_ranges.begin());
  epoch_ranges.back().second = epoch;

  if (previous_epoch > 0) {
    // A value may have applied until the end of a gap.
    for (const auto& pool : update.previous_map.list_pools()) min_size_epochs[pool.id][pool.min_size] = epoch - 1;
    if (update.has_gap || !update.changed_daemon_ids.empty()) {
      for (const clustermap::DaemonInfo& daemon : update.previous_map.list_daemons()) {
        if (daemon.up_from_epoch > 0 && !update.map.find_daemon_details(daemon.id)) removal_epochs[daemon.id] = epoch;
      }
    }
  }
  for (const auto& pool : update.map.list_pools()) min_size_epochs[pool.id][pool.min_size] = epoch;
  record_boots(update);
}

void MapHistory::record_boots(const clustermap::EpochUpdate& update) {
  if (update.has_gap || earliest_boot_epochs.empty() || !update.changed_daemon_ids.empty()) {
    for (const clustermap::DaemonInfo& daemon : update.map.list_daemons()) {
      if (daemon.up_from_epoch > 0) earliest_boot_epochs.try_emplace(daemon.id, daemon.up_from_epoch);
    }
  }
  // Another daemon may reuse the id of a removed one.
  for (const clustermap::DaemonId id : update.changed_daemon_ids) {
    if (!update.map.find_daemon_details(id)) earliest_boot_epochs.erase(id);
  }
}

bool MapHistory::has_received_epochs(Epoch first_epoch, Epoch last_epoch) const {
  return std::ranges::any_of(
      epoch_ranges, [=](const auto& range) { return range.first <= first_epoch && last_epoch <= range.second; });
}

uint32_t MapHistory::find_lowest_min_size(clustermap::PoolId pool_id, Epoch first_epoch) const {
  if (!min_size_epochs.contains(pool_id)) return UINT32_MAX;
  for (const auto& [min_size, last_epoch] : min_size_epochs.at(pool_id)) {
    if (last_epoch >= first_epoch) return min_size;
  }
  return UINT32_MAX;
}

}  // namespace object_store

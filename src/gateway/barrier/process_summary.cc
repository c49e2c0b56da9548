#include "gateway/barrier/process_summary.h"

#include <absl/hash/hash.h>

#include "map/copies.h"
#include "map/deleted_pools.h"
#include "map/keys.h"

namespace clustermap::gateway {
namespace {

ProcessSummary::StopGroups group_stops(const auto& processes) {
  ProcessSummary::StopGroups groups;
  for (const DaemonProcesses::Process& process : processes) {
    const ProcessSummary::Stop stop{process.progress->held_epoch, process.down_epoch, process.declaration_epoch,
                                    process.down_time, process.may_serve_stale_map};
    groups[stop].push_back(process.id);
  }
  return groups;
}

}  // namespace

ProcessSummary::ProcessSummary(const DaemonProcesses& daemon_processes)
    : processes(daemon_processes),
      version(processes.get_version()),
      recently_down(group_stops(processes.get_recently_down())),
      declared(group_stops(processes.get_pending_declarations().processes)) {
  for (const auto& [id, process] : processes.get_latest()) {
    const DaemonProcesses::Progress& progress = *process.progress;
    if (process.is_up) {
      UpGroup& group = up_groups[progress.held_epoch];
      group.min_boot_epoch = std::min(group.min_boot_epoch, progress.boot_epoch);
      group.boot_epochs.emplace_back(id, progress.boot_epoch);
    } else if (process.may_serve_stale_map) {
      StaleGroup& group = stale_groups[progress.held_epoch];
      group.hash_sum += absl::HashOf(id, process.instance_id, uint64_t{process.down_epoch});
      group.min_serving_epoch =
          std::min(group.min_serving_epoch, std::max(process.min_serving_epoch, progress.held_epoch));
      group.max_down_epoch = std::max(group.max_down_epoch, process.down_epoch);
      group.ids.push_back(id);
    }
  }
}

ProcessSummary::Unconfirmed ProcessSummary::find_unconfirmed(EpochNumber barrier_epoch) const {
  Unconfirmed unconfirmed;
  for (const auto& [held_epoch, group] : stale_groups) {
    if (held_epoch >= barrier_epoch) break;
    unconfirmed.hash_sum += group.hash_sum;
    unconfirmed.min_serving_epoch = std::min(unconfirmed.min_serving_epoch, group.min_serving_epoch);
  }
  return unconfirmed;
}

pb::ControllerQuery::Peering ProcessSummary::make_peering_query(EpochNumber barrier_epoch) const {
  pb::ControllerQuery::Peering query;
  for (const auto& [held_epoch, group] : stale_groups) {
    if (held_epoch >= barrier_epoch) break;
    query.set_epoch(std::max<uint64_t>(query.epoch(), group.max_down_epoch));
    query.mutable_unconfirmed_ids()->Add(group.ids.begin(), group.ids.end());
  }
  std::ranges::sort(*query.mutable_unconfirmed_ids());
  for (const auto& [id, process] : processes.get_latest()) {
    if (process.is_up) query.add_confirmed_ids(id);
  }
  return query;
}

std::vector<PoolId> ProcessSummary::list_peering_pools(const RecordReader& records) const {
  std::set<std::string_view> device_classes{""};  // A pool without one uses every daemon.
  for (const auto& [id, process] : processes.get_latest()) {
    if (process.may_serve_stale_map)
      device_classes.insert(process.device_classes.begin(), process.device_classes.end());
  }
  std::vector<PoolId> ids;
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* pool = map::decode_record<fb::Pool>(value);
    if (pool != nullptr && map::may_use_classes(*pool, device_classes)) ids.push_back(pool->id());
    return true;
  });
  return ids;
}

std::vector<PoolId> ProcessSummary::list_deleted_pools(const RecordReader& records, EpochNumber barrier_epoch) const {
  const EpochNumber min_serving_epoch = find_unconfirmed(barrier_epoch).min_serving_epoch;
  std::vector<PoolId> ids;
  for (const fb::DeletedPoolT& pool : map::list_deleted_pools(records)) {
    if (min_serving_epoch < pool.epoch) ids.emplace_back(pool.pool_id);
  }
  return ids;
}

}  // namespace clustermap::gateway

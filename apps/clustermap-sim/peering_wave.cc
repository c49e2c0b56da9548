#include "clustermap-sim/peering_wave.h"

#include <algorithm>
#include <set>

#include "clustermap-sim/pool_placements.h"
#include "clustermap-sim/reference_map.h"
#include "map/acting_requests.h"
#include "map/alive_epochs.h"

namespace clustermap::sim {
namespace {

// A request also ends with an interval that is too short for this class to see.
constexpr TimeNs kDecisionInterval = 2'000'000'000;

}  // namespace

std::vector<PeeringWave::RackPg> PeeringWave::list_rack_pgs(const RecordReader& records,
                                                            const std::vector<DaemonId>& rack_daemon_ids) {
  const std::set<DaemonId> ids(rack_daemon_ids.begin(), rack_daemon_ids.end());
  const PoolPlacements placements(records);
  std::vector<RackPg> pgs;
  for (const PoolId pool_id : read_pool_ids(records)) {
    for (uint32_t pg = 0; pg < placements.get_pool(pool_id).pg_count(); ++pg) {
      for (const auto& id : placements.locate_pg(pool_id, pg).daemons) {
        if (ids.contains(*id)) pgs.push_back({pool_id, pg, *id});
      }
    }
  }
  return pgs;
}

PeeringWave::PeeringWave(Cause cause, const std::vector<RackPg>& pgs, const RecordReader& records) : cause_(cause) {
  const PoolPlacements placements(records);
  for (const RackPg& pg : pgs) {
    Task& task = tasks_.emplace_back(pg);
    if (cause != Cause::kMarkOut && cause != Cause::kMarkIn) continue;
    task.acting = placements.locate_pg(pg.pool_id, pg.pg).get_acting();
    std::erase(task.acting, std::nullopt);
  }
}

bool PeeringWave::has_started(const Task& task, const RecordReader& records) const {
  if (task.mapping_hash || cause_ == Cause::kBackfillEnd) return true;
  const auto& daemon = *map::find_decoded<fb::Daemon>(records, map::make_daemon_key(task.daemon_id));
  return cause_ == Cause::kFailure ? !daemon.up() : daemon.is_in() == (cause_ == Cause::kMarkIn);
}

std::vector<PeeringRequest> PeeringWave::list_new_requests(const EpochState& state) {
  const TimeNs now = get_time_ns();
  const PoolPlacements placements(state.records);
  std::vector<PeeringRequest> requests;
  std::set<DaemonId> confirming_ids;
  std::erase_if(tasks_, [&](Task& task) {
    if (!has_started(task, state.records)) return false;
    const map::Placement placement = placements.locate_pg(task.pool_id, task.pg);
    const uint64_t mapping_hash = map::hash_mapping(placement);
    const bool is_new_interval = std::exchange(task.mapping_hash, mapping_hash) != mapping_hash;
    if (is_new_interval) task.interval_epoch = state.epoch;
    const DaemonId primary_id = placement.primary.value();
    if (placement.get_acting() != (task.acting.empty() ? placement.up : task.acting)) {
      if (!is_new_interval && now < task.request_time + kDecisionInterval) return false;
      task.request_time = now;
      PeeringRequest& request = requests.emplace_back(primary_id, state.epoch, task.pool_id, task.pg);
      for (const auto& id : task.acting) request.acting_ids.at(request.acting_count++) = *id;
      return false;
    }
    if (is_new_interval) confirming_ids.insert(primary_id);
    return map::find_alive_through_epoch(state.records, primary_id) >= task.interval_epoch;
  });
  for (const DaemonId id : confirming_ids) requests.push_back({id, state.epoch});
  return requests;
}

}  // namespace clustermap::sim

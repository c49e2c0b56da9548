#include "balancer/reweight_plan.h"

#include <algorithm>

#include "balancer/pg_table.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "map/withdrawal.h"

namespace clustermap::balancer {
namespace {

constexpr int64_t kFractionCount = 4096;

// The weights between the current ones, at index 0, and the final one. All daemons change in proportion, so that none
// receives data that it must pass on. Then they reach the final weight one by one, because an override holds a PG on
// its daemon until the weight is 0.
class WeightPath {
 public:
  WeightPath(const RecordReader& records, std::vector<const fb::Daemon*> daemons, uint64_t weight)
      : records_(records), daemons_(std::move(daemons)), weight_(weight) {}

  int64_t get_last_index() const { return kFractionCount - 1 + std::ssize(daemons_); }

  std::vector<WeightChange> list_changes(int64_t index) const {
    std::vector<WeightChange> changes;
    for (int64_t final_index = kFractionCount; const fb::Daemon* daemon : daemons_) {
      const auto distance = static_cast<int64_t>(weight_ - daemon->weight());
      const int64_t fraction = index >= final_index++ ? kFractionCount : std::min(index, kFractionCount - 1);
      const int64_t change = distance * fraction / kFractionCount;
      if (change != 0) changes.push_back({daemon->id(), daemon->weight() + change, weight_ == 0 && change != distance});
    }
    return changes;
  }

  std::vector<PoolMovement> measure_step(int64_t index) const {
    ChangedRecords changed_records(records_);
    for (const WeightChange& change : list_changes(index)) {
      const std::string key = map::make_daemon_key(change.id);
      fb::DaemonT daemon = map::unpack_record(*map::find_decoded<fb::Daemon>(records_, key));
      daemon.weight = change.weight;
      changed_records.set_record(key, map::encode_record(daemon));
    }
    return compute_movement(changed_records);
  }

 private:
  const RecordReader& records_;
  std::vector<const fb::Daemon*> daemons_;
  uint64_t weight_;
};

// Bisects the path between a step that is within the limits and one that exceeds them.
void plan_step(const WeightPath& path, double step_ratio, ReweightPlan& plan) {
  const auto exceeds_limit = [step_ratio](const PoolMovement& pool) {
    return pool.moved_count > compute_step_limit(pool.copy_count, step_ratio);
  };
  int64_t low_index = 0;
  int64_t high_index = path.get_last_index();
  std::vector<PoolMovement> low_movement;
  std::vector<PoolMovement> high_movement = plan.movement;
  while (high_index - low_index > 1 && std::ranges::any_of(high_movement, exceeds_limit)) {
    const int64_t index = (low_index + high_index) / 2;
    std::vector<PoolMovement> movement = path.measure_step(index);
    const bool is_high = std::ranges::any_of(movement, exceeds_limit);
    (is_high ? high_index : low_index) = index;
    (is_high ? high_movement : low_movement) = std::move(movement);
  }
  const bool has_progress = std::ranges::any_of(low_movement, [](const auto& pool) { return pool.moved_count > 0; });
  plan.step_changes = path.list_changes(has_progress ? low_index : high_index);
  plan.step_movement = std::move(has_progress ? low_movement : high_movement);
}

bool adds_copies(const PoolMovement& pool) {
  int64_t added_count = 0;
  for (const auto& [id, count] : pool.copy_changes) added_count += count;
  return added_count > 0;
}

}  // namespace

Result<ReweightPlan> plan_reweight(const RecordReader& records, std::span<const DaemonId> ids, uint64_t weight,
                                   double step_ratio) {
  std::vector<const fb::Daemon*> daemons;
  std::vector<const fb::Daemon*> failed_daemons;
  for (const DaemonId id : ids) {
    const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
    if (daemon == nullptr)
      return Error{ErrorCode::kNotFound, "daemon " + std::to_string(id) + " does not exist", "daemons"};
    if (daemon->weight() != weight) daemons.push_back(daemon);
    // A daemon in maintenance returns with its copies, so its PGs can become clean without this change.
    const bool is_in_maintenance = daemon->is_in() && !map::find_maintenance_scope(records, *daemon).empty();
    if (daemon->weight() > weight && has_failed(*daemon) && !is_in_maintenance) failed_daemons.push_back(daemon);
  }
  const WeightPath path(records, std::move(daemons), weight);
  ReweightPlan plan{.movement = path.measure_step(path.get_last_index())};
  if (failed_daemons.empty()) {
    plan_step(path, step_ratio, plan);
    plan.is_repair = std::ranges::any_of(plan.step_movement, adds_copies);
    return plan;
  }
  const WeightPath repair_path(records, std::move(failed_daemons), weight);
  plan.step_changes = repair_path.list_changes(repair_path.get_last_index());
  plan.step_movement = repair_path.measure_step(repair_path.get_last_index());
  plan.is_repair = true;
  return plan;
}

}  // namespace clustermap::balancer

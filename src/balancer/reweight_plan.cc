#include "balancer/reweight_plan.h"

#include <algorithm>
#include <set>

#include "balancer/pg_table.h"
#include "map/copies.h"
#include "map/keys.h"
#include "map/placement.h"
#include "map/record_codec.h"

namespace clustermap::balancer {
namespace {

constexpr int64_t kFractionCount = 4096;

// Returns the placement in `records` of each PG of `pool` whose override names one of `ids`, unless it is too short.
std::vector<OverrideChange> list_pool_overrides(const RecordReader& records, const fb::Pool& pool,
                                                const std::set<uint32_t>& ids) {
  std::vector<OverrideChange> changes;
  const map::Topology topology(records, map::to_view(pool.device_class()));
  records.scan_records(map::make_override_prefix(pool.id()), {}, [&](std::string_view, std::string_view value) {
    const auto* entry = map::decode_record<fb::Override>(value);
    const auto is_selected = [&ids](uint32_t id) { return ids.contains(id); };
    if (entry == nullptr || std::none_of(entry->daemons()->begin(), entry->daemons()->end(), is_selected)) return true;
    const auto placement = map::locate_pg(records, topology, pool, entry->pg());
    if (!placement) return true;
    OverrideChange change{pool.name()->str(), pool.id(), entry->pg(), {}, entry->version(), entry->is_pinned()};
    for (const std::optional<DaemonId> id : placement->daemons) {
      if (id) change.daemons.push_back(*id);
    }
    if (change.daemons.size() == pool.size()) changes.push_back(std::move(change));
    return true;
  });
  return changes;
}

// Interleaves the pools, because each has a step limit of its own.
std::vector<OverrideChange> list_released_overrides(const RecordReader& records, const std::set<uint32_t>& ids) {
  std::multimap<double, OverrideChange> changes_by_ratio;
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* pool = map::decode_record<fb::Pool>(value);
    if (pool == nullptr) return true;
    for (double count = 0; OverrideChange & change : list_pool_overrides(records, *pool, ids)) {
      changes_by_ratio.emplace(++count / pool->pg_count() / pool->size(), std::move(change));
    }
    return true;
  });
  std::vector<OverrideChange> changes;
  changes.reserve(changes_by_ratio.size());
  for (auto& [ratio, change] : changes_by_ratio) changes.push_back(std::move(change));
  return changes;
}

// The weights between the current ones, at index 0, and the final one. All daemons change in proportion, so that none
// receives data that it must pass on. An override holds a PG on its daemon until the weight is 0, so a drain then
// changes those overrides one by one. Last, the daemons reach the final weight one by one.
class WeightPath {
 public:
  WeightPath(const RecordReader& records, std::vector<const fb::Daemon*> daemons, uint64_t weight)
      : records_(records), daemons_(std::move(daemons)), weight_(weight) {}

  int64_t get_last_index() const { return get_first_final_index() - 1 + std::ssize(daemons_); }

  // Gives each override that names one of the daemons the placement that its PG has at the final weights.
  void add_override_changes() {
    const ChangedRecords final_records = apply_changes(get_last_index());
    std::set<uint32_t> ids;
    for (const fb::Daemon* daemon : daemons_) {
      if (daemon->is_in()) ids.insert(daemon->id());
    }
    override_changes_ = list_released_overrides(final_records, ids);
  }

  // Any weight above 0 returns every overridden PG to its daemon. This gives those overrides their current placement.
  void keep_overridden_placements() {
    std::set<uint32_t> ids;
    for (const fb::Daemon* daemon : daemons_) {
      if (daemon->is_in() && daemon->weight() == 0) ids.insert(daemon->id());
    }
    if (!ids.empty()) kept_placements_ = list_released_overrides(records_, ids);
  }

  bool has_kept_placements() const { return !kept_placements_.empty(); }

  std::vector<OverrideChange> list_override_changes(int64_t index) const {
    if (has_kept_placements()) return kept_placements_;
    // The last step of a drain needs none, because placement ignores a daemon of weight 0 in an override.
    if (index == get_last_index()) return {};
    const auto count = std::clamp<int64_t>(index + 1 - kFractionCount, 0, std::ssize(override_changes_));
    return {override_changes_.begin(), override_changes_.begin() + count};
  }

  std::vector<WeightChange> list_changes(int64_t index) const {
    std::vector<WeightChange> changes;
    for (int64_t final_index = get_first_final_index(); const fb::Daemon* daemon : daemons_) {
      const auto distance = static_cast<int64_t>(weight_ - daemon->weight());
      const int64_t fraction = index >= final_index++ ? kFractionCount : std::min(index, kFractionCount - 1);
      const int64_t change = distance * fraction / kFractionCount;
      if (change != 0) changes.push_back({daemon->id(), daemon->weight() + change, weight_ == 0 && change != distance});
    }
    return changes;
  }

  std::vector<PoolMovement> measure_step(int64_t index) const { return compute_movement(apply_changes(index)); }

 private:
  int64_t get_first_final_index() const { return kFractionCount + std::ssize(override_changes_); }

  ChangedRecords apply_changes(int64_t index) const {
    ChangedRecords changed_records(records_);
    for (const WeightChange& change : list_changes(index)) {
      const std::string key = map::make_daemon_key(change.id);
      fb::DaemonT daemon = map::unpack_record(*map::find_decoded<fb::Daemon>(records_, key));
      daemon.weight = change.weight;
      changed_records.set_record(key, map::encode_record(daemon));
    }
    for (const OverrideChange& change : list_override_changes(index)) {
      fb::OverrideT entry;
      entry.is_pinned = change.is_pinned;
      entry.daemons.assign(change.daemons.begin(), change.daemons.end());
      changed_records.set_record(map::make_override_key(change.pool_id, change.pg), map::encode_record(entry));
    }
    return changed_records;
  }

  const RecordReader& records_;
  std::vector<const fb::Daemon*> daemons_;
  uint64_t weight_;
  std::vector<OverrideChange> override_changes_;
  std::vector<OverrideChange> kept_placements_;  // They apply at every index.
};

bool exceeds_step_limit(std::span<const PoolMovement> movement, double step_ratio) {
  return std::ranges::any_of(movement, [step_ratio](const PoolMovement& pool) {
    return pool.moved_count > compute_step_limit(pool.copy_count, step_ratio);
  });
}

// Bisects the path between a step that is within the limits and one that exceeds them.
void plan_step(const WeightPath& path, double step_ratio, ReweightPlan& plan) {
  int64_t low_index = 0;
  int64_t high_index = path.get_last_index();
  std::vector<PoolMovement> low_movement;
  std::vector<PoolMovement> high_movement = plan.movement;
  while (high_index - low_index > 1 && exceeds_step_limit(high_movement, step_ratio)) {
    const int64_t index = (low_index + high_index) / 2;
    std::vector<PoolMovement> movement = path.measure_step(index);
    const bool is_high = exceeds_step_limit(movement, step_ratio);
    (is_high ? high_index : low_index) = index;
    (is_high ? high_movement : low_movement) = std::move(movement);
  }
  const bool has_progress = std::ranges::any_of(low_movement, [](const auto& pool) { return pool.moved_count > 0; });
  plan.step_changes = path.list_changes(has_progress ? low_index : high_index);
  plan.step_override_changes = path.list_override_changes(has_progress ? low_index : high_index);
  plan.step_movement = std::move(has_progress ? low_movement : high_movement);
}

int64_t count_added_copies(const PoolMovement& pool) {
  int64_t added_count = 0;
  for (const auto& [id, count] : pool.copy_changes) added_count += count;
  return added_count;
}

bool adds_copies(const PoolMovement& pool) { return count_added_copies(pool) > 0; }

bool does_boot_exceed_step_limit(const RecordReader& records, const std::vector<const fb::Daemon*>& daemons,
                                 uint64_t weight, double step_ratio) {
  ChangedRecords booted_records(records);
  for (const fb::Daemon* record : daemons) {
    fb::DaemonT daemon = map::unpack_record(*record);
    daemon.is_in = true;
    booted_records.set_record(map::make_daemon_key(daemon.id), map::encode_record(daemon));
  }
  const WeightPath path(booted_records, daemons, weight);
  std::vector<PoolMovement> movement = path.measure_step(path.get_last_index());
  // The steps of a repair or of a first placement do not wait for each other either.
  for (PoolMovement& pool : movement) pool.moved_count -= std::max<int64_t>(0, count_added_copies(pool));
  return exceeds_step_limit(movement, step_ratio);
}

// The weight of a daemon that is out moves nothing until its boot marks it in, so no recovery separates its steps.
// Removes those from `daemons` if they need more than one step. Returns an error if that removes all.
Status remove_deferred_daemons(const RecordReader& records, std::vector<const fb::Daemon*>& daemons, uint64_t weight,
                               double step_ratio) {
  const auto is_deferred = [weight](const fb::Daemon* daemon) {
    return !daemon->is_in() && daemon->mark_in_on_boot() && daemon->weight() < weight;
  };
  std::vector<const fb::Daemon*> deferred_daemons;
  std::ranges::copy_if(daemons, std::back_inserter(deferred_daemons), is_deferred);
  if (deferred_daemons.empty() || !does_boot_exceed_step_limit(records, deferred_daemons, weight, step_ratio))
    return {};
  std::erase_if(daemons, is_deferred);
  if (!daemons.empty()) return {};
  return Error{ErrorCode::kFailedPrecondition,
               "daemon " + std::to_string(deferred_daemons.front()->id()) +
                   " is out, and its boot would move more than one step at once; start it or mark it in, and repeat "
                   "the command, or raise step_percent",
               "daemons"};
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
  if (const Status status = remove_deferred_daemons(records, daemons, weight, step_ratio); !status)
    return status.error();
  WeightPath path(records, std::move(daemons), weight);
  ReweightPlan plan{.movement = path.measure_step(path.get_last_index())};
  if (failed_daemons.empty()) {
    if (weight == 0) path.add_override_changes();
    plan_step(path, step_ratio, plan);
    if (exceeds_step_limit(plan.step_movement, step_ratio)) path.keep_overridden_placements();
    if (path.has_kept_placements()) {
      plan.movement = path.measure_step(path.get_last_index());
      plan_step(path, step_ratio, plan);
    }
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

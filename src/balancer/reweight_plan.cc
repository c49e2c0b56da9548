#include "balancer/reweight_plan.h"

#include <algorithm>

#include "balancer/copy_mover.h"
#include "balancer/loads.h"
#include "map/copies.h"

namespace clustermap::balancer {
namespace {

using Daemons = std::vector<const fb::Daemon*>;
using PgIndexes = absl::flat_hash_set<uint32_t>;

// The smallest part of the remaining change that one step makes.
constexpr double kMinStepFraction = 1.0 / 4096;

// All daemons change in proportion, so that none receives data that it must pass on.
std::vector<WeightChange> list_weight_changes(const Daemons& daemons, uint64_t final_weight, double fraction) {
  std::vector<WeightChange> changes;
  for (const fb::Daemon* daemon : daemons) {
    const auto distance = static_cast<double>(static_cast<int64_t>(final_weight - daemon->weight()));
    const uint64_t weight = fraction >= 1 || distance == 0
                                ? final_weight
                                : std::max<uint64_t>(1, daemon->weight() + static_cast<int64_t>(distance * fraction));
    if (weight != daemon->weight()) changes.push_back({daemon->id(), weight, final_weight == 0 && weight != 0});
  }
  return changes;
}

ChangedRecords apply_weight_changes(const RecordReader& records, std::span<const WeightChange> changes) {
  ChangedRecords changed_records(records);
  for (const WeightChange& change : changes) {
    const std::string key = map::make_daemon_key(change.id);
    fb::DaemonT daemon = map::unpack_record(*map::find_decoded<fb::Daemon>(records, key));
    daemon.weight = change.weight;
    changed_records.set_record(key, map::encode_record(daemon));
  }
  return changed_records;
}

// The PGs of the other pools follow the weights.
std::vector<const fb::Pool*> list_planned_pools(const RecordReader& records) {
  std::vector<const fb::Pool*> pools;
  uint64_t pg_count = 0;
  for (const fb::Pool* pool : list_pools(records)) {
    if (pg_count + pool->pg_count() > PgTable::kMaxPgCount) continue;
    pg_count += pools.emplace_back(pool)->pg_count();
  }
  return pools;
}

class ReweightPlanner {
 public:
  ReweightPlanner(const RecordReader& records, const Usage& usage, Daemons daemons, uint64_t weight)
      : records_(records),
        usage_(usage),
        daemons_(std::move(daemons)),
        weight_(weight),
        final_records_(apply_weight_changes(records, list_weight_changes(daemons_, weight, 1))),
        table_(final_records_, usage, list_planned_pools(records)) {
    for (const PgTable::Daemon& daemon : table_.daemons) initial_free_bytes_.push_back(daemon.free_bytes);
    for (const fb::Daemon* daemon : daemons_) previous_weights_[daemon->id()] = daemon->weight();
    place_copies();
  }

  ReweightStep make_whole_step() const { return make_step(1, list_moved_pgs()); }
  std::vector<PoolMovement> measure_whole_step() const { return measure_step(final_records_, list_moved_pgs()); }

  // `movement` is that of the whole step, which it returns if that is within the limits.
  ReweightStep make_first_step(std::span<const PoolMovement> movement, double step_ratio) const {
    double fraction = 1;
    for (const PoolMovement& pool : movement) {
      fraction = std::min(fraction, static_cast<double>(compute_step_limit(pool.copy_count, step_ratio)) /
                                        static_cast<double>(std::max<uint64_t>(1, pool.moved_count)));
    }
    if (fraction >= 1) return make_whole_step();
    // Only the PGs that follow the weights can make a step too large.
    for (;; fraction /= 2) {
      std::map<std::string_view, uint64_t> planned_counts;
      const PgIndexes pg_indexes = select_pgs(fraction, step_ratio, planned_counts);
      ReweightStep step = make_step(fraction, pg_indexes);
      const bool is_within_limits = std::ranges::all_of(step.movement, [&](const PoolMovement& pool) {
        return pool.moved_count <=
               std::max(compute_step_limit(pool.copy_count, step_ratio), planned_counts[pool.pool_name]);
      });
      if (!is_within_limits && fraction > kMinStepFraction) continue;
      return step.weight_changes.empty() && pg_indexes.empty() ? make_whole_step() : step;
    }
  }

  std::optional<ReweightPlan::Overflow> find_overflow() const {
    std::optional<ReweightPlan::Overflow> overflow;
    for (const PgTable::Daemon& daemon : table_.daemons) {
      if (daemon.free_bytes >= 0) continue;
      const auto [projected_bytes, capacity_bytes] = usage_.daemons.at(daemon.id);
      const double ratio =
          (std::max(projected_bytes, usage_.max_ratio * capacity_bytes) - daemon.free_bytes) / capacity_bytes;
      if (!overflow || ratio > overflow->used_ratio) overflow = {daemon.id, ratio, usage_.max_ratio};
    }
    return overflow;
  }

 private:
  PgIndexes list_moved_pgs() const { return {moved_pg_indexes_.begin(), moved_pg_indexes_.end()}; }

  // Moves only copies that leave a shrinking daemon or reach a growing one, unless others must make room for them.
  void place_copies() {
    CopyMover::Scope scope{std::vector<bool>(table_.daemons.size()), std::vector<bool>(table_.daemons.size()), true};
    for (const fb::Daemon* daemon : daemons_) {
      const std::optional<uint32_t> index = table_.find_daemon_index(daemon->id());
      if (!index) continue;
      const bool is_growing = daemon->weight() < weight_;
      (is_growing ? scope.corrects_deficit : scope.corrects_excess)[*index] = true;
      table_.daemons[*index].can_receive = is_growing && daemon->fullness() != fb::Fullness::Full;
    }
    for (const Measure measure : {Measure::kPgsWithoutData, Measure::kBytes}) {
      if (assign_loads(table_, measure)) make_moves(scope, measure);
    }
    for (const auto& [index, initial] : table_.initial_placements) {
      if (table_.pgs[index].is_complete && count_planned_copies(index) > 0) moved_pg_indexes_.push_back(index);
    }
    std::ranges::sort(moved_pg_indexes_);
  }

  void make_moves(const CopyMover::Scope& scope, Measure measure) {
    CopyMover mover(table_, scope);
    for (uint32_t index = 0; index < table_.pgs.size(); ++index) {
      if (table_.pgs[index].load > 0) follow_computed_placement(mover, scope, index);
    }
    if (weight_ == 0) evacuate_daemons(mover);
    while (true) {
      std::vector<Move> moves = mover.find_moves();
      if (moves.empty() && measure == Measure::kBytes) moves = mover.find_overflow_moves();
      if (moves.empty()) return;
      for (const Move& move : moves) mover.apply_move(move);
    }
  }

  // A move that the final weights make anyway needs no override.
  void follow_computed_placement(CopyMover& mover, const CopyMover::Scope& scope, uint32_t pg_index) {
    const PgTable::Pg& pg = table_.pgs[pg_index];
    if (!pg.is_complete) return;
    for (size_t position = 0; position < pg.computed_ids.size(); ++position) {
      const std::optional<uint32_t> target = table_.find_daemon_index(pg.computed_ids[position]);
      if (!target || std::ranges::count(pg.daemon_indexes, *target) > 0) continue;
      const bool is_erasure = table_.pools[pg.pool_index].is_erasure();
      for (size_t index = 0; index < pg.daemon_indexes.size(); ++index) {
        const Move move{pg_index, pg.daemon_indexes[index], *target};
        const bool is_replaced =
            is_erasure ? index == position : std::ranges::count(pg.computed_ids, table_.daemons[move.source].id) == 0;
        if (is_replaced && (scope.corrects_excess[move.source] || scope.corrects_deficit[move.target]) &&
            mover.keeps_balance(move)) {
          mover.apply_move(move);
          break;
        }
      }
    }
  }

  // Takes the largest copies first, because they are the hardest to fit.
  void evacuate_daemons(CopyMover& mover) {
    std::vector<std::tuple<float, uint32_t, uint32_t>> copies;
    for (uint32_t index = 0; index < table_.daemons.size(); ++index) {
      if (table_.daemons[index].weight > 0) continue;
      for (const uint32_t pg_index : table_.daemons[index].pg_indexes) {
        if (table_.pgs[pg_index].load > 0) copies.emplace_back(-table_.pgs[pg_index].load, pg_index, index);
      }
    }
    std::ranges::sort(copies);
    for (const auto& [negative_load, pg_index, source] : copies) {
      PgTable::Pg& pg = table_.pgs[pg_index];
      std::optional<uint32_t> target = pg.is_complete ? mover.find_target(pg_index, source) : std::nullopt;
      // Placement would find no daemon for this copy either.
      if (!target && pg.is_complete && pg.is_pinned)
        target = mover.find_target(pg_index, source, /*may_break_rule=*/true);
      if (target) {
        mover.apply_move({pg_index, source, *target});
      } else {
        pg.is_complete = false;  // Too few failure domains remain.
      }
    }
  }

  const PgTable::DaemonIndexes& get_initial_daemons(uint32_t pg_index) const {
    const auto entry = table_.initial_placements.find(pg_index);
    return entry == table_.initial_placements.end() ? table_.pgs[pg_index].daemon_indexes : entry->second;
  }

  size_t count_planned_copies(uint32_t pg_index) const {
    const PgTable::Pg& pg = table_.pgs[pg_index];
    return count_moved_copies(*table_.pools[pg.pool_index].record, table_.list_ids(get_initial_daemons(pg_index)),
                              table_.list_ids(pg.daemon_indexes));
  }

  // For a moved PG.
  bool only_makes_room(uint32_t pg_index) const {
    const auto is_selected = [this](uint32_t index) { return previous_weights_.contains(table_.daemons[index].id); };
    return std::ranges::none_of(get_initial_daemons(pg_index), is_selected) &&
           std::ranges::none_of(table_.pgs[pg_index].daemon_indexes, is_selected);
  }

  // Orders the moved PGs: those that the step's weights move as planned, and last those that only make room.
  std::vector<uint32_t> rank_moved_pgs(double fraction) const {
    const ChangedRecords step_records =
        apply_weight_changes(records_, list_weight_changes(daemons_, weight_, fraction));
    TopologyChanges changes(step_records);
    std::array<std::vector<uint32_t>, 3> ranks;
    for (const uint32_t index : moved_pg_indexes_) {
      const PgTable::Pg& pg = table_.pgs[index];
      const fb::Pool& pool = *table_.pools[pg.pool_index].record;
      const auto computed_ids = map::select_daemons(changes.get_change(pool).current, pool, pg.number);
      if (count_moved_copies(pool, *computed_ids, table_.list_ids(pg.daemon_indexes)) == 0) {
        ranks[0].push_back(index);
      } else {
        ranks[only_makes_room(index) ? 2 : 1].push_back(index);
      }
    }
    for (const size_t rank : {1, 2}) ranks[0].insert(ranks[0].end(), ranks[rank].begin(), ranks[rank].end());
    return std::move(ranks[0]);
  }

  // Takes `fraction` of each pool's moves, and of those only PGs that fit now. Adds their copies to `counts`.
  PgIndexes select_pgs(double fraction, double step_ratio, std::map<std::string_view, uint64_t>& counts) const {
    std::vector<double> total_counts(table_.pools.size());
    for (const uint32_t index : moved_pg_indexes_)
      total_counts[table_.pgs[index].pool_index] += static_cast<double>(count_planned_copies(index));
    std::vector<double> free_bytes = initial_free_bytes_;
    const std::vector<uint32_t> ranked_indexes = rank_moved_pgs(fraction);
    PgIndexes selected_indexes;
    // A PG that exceeds the limit by itself has a step of its own. One that does not fit is left to the capacity guard.
    enum class Attempt : uint8_t { kWithinLimits, kOversized, kOverflowing };
    for (const Attempt attempt : {Attempt::kWithinLimits, Attempt::kOversized, Attempt::kOverflowing}) {
      for (const uint32_t index : ranked_indexes) {
        const PgTable::Pg& pg = table_.pgs[index];
        const fb::Pool& pool = *table_.pools[pg.pool_index].record;
        const PgTable::DaemonIndexes& initial = get_initial_daemons(index);
        uint64_t& count = counts[map::to_view(pool.name())];
        const uint64_t new_count = count + count_planned_copies(index);
        const bool fits = std::ranges::all_of(pg.daemon_indexes, [&](uint32_t daemon) {
          return pg.bytes <= free_bytes[daemon] || std::ranges::count(initial, daemon) > 0;
        });
        const bool may_exceed_limit = attempt != Attempt::kWithinLimits && count == 0;
        if (static_cast<double>(count) >= fraction * total_counts[pg.pool_index] ||
            (new_count > compute_step_limit(pool, step_ratio) && !may_exceed_limit) ||
            (!fits && attempt != Attempt::kOverflowing)) {
          continue;
        }
        for (const uint32_t daemon : initial) free_bytes[daemon] += pg.bytes;
        for (const uint32_t daemon : pg.daemon_indexes) free_bytes[daemon] -= pg.bytes;
        count = new_count;
        selected_indexes.insert(index);
      }
      if (!selected_indexes.empty()) break;
    }
    return selected_indexes;
  }

  bool names_selected_daemon(const fb::Override* entry) const {
    return entry != nullptr && std::any_of(entry->daemons()->begin(), entry->daemons()->end(),
                                           [this](uint32_t id) { return previous_weights_.contains(id); });
  }

  // Returns the change of its override, if any, by which `step_records` place the PG on `ids`.
  std::optional<OverrideChange> hold_pg(const ChangedRecords& step_records, const TopologyChange& change,
                                        const PgTable::Pg& pg, const map::DaemonList& ids, bool must_rewrite) const {
    const fb::Pool& pool = *table_.pools[pg.pool_index].record;
    const auto has_ids = [&](const map::DaemonList& other) { return count_moved_copies(pool, other, ids) == 0; };
    must_rewrite = must_rewrite || !has_ids(map::locate_pg(step_records, change.current, pool, pg.number)->daemons);
    // Without its own override, a PG of a split could inherit another.
    if (pg.override_record != nullptr && !pg.is_pinned && pg.number < map::get_placement_pg_count(pool) &&
        has_ids(*map::select_daemons(change.current, pool, pg.number)) &&
        (must_rewrite || !has_ids(*map::select_daemons(change.previous, pool, pg.number)))) {
      return make_override_change(pool, pg.number, pg.override_record, {});
    }
    if (!must_rewrite) return std::nullopt;
    return make_override_change(pool, pg.number, pg.override_record, ids, pg.is_pinned);
  }

  // The PGs of `pg_indexes` reach their final daemons, and every other complete PG stays where it is.
  ReweightStep make_step(double fraction, const PgIndexes& pg_indexes) const {
    ReweightStep step{.weight_changes = list_weight_changes(daemons_, weight_, fraction)};
    ChangedRecords step_records = apply_weight_changes(records_, step.weight_changes);
    TopologyChanges changes(step_records);
    std::vector<OverrideChange> first_changes;
    for (uint32_t index = 0; index < table_.pgs.size(); ++index) {
      const PgTable::Pg& pg = table_.pgs[index];
      const fb::Pool& pool = *table_.pools[pg.pool_index].record;
      const TopologyChange& change = changes.get_change(pool);
      const bool is_moved = pg_indexes.contains(index);
      if (!is_moved && pg.override_record == nullptr && pg.number < map::get_placement_pg_count(pool) &&
          (pg.computed_ids.empty() || (fraction < 1 && !change.may_move_pg(pool, pg.number)))) {
        continue;
      }
      // The removal of a daemon changes or deletes the overrides that name it.
      const bool must_rewrite = weight_ == 0 && fraction >= 1 && names_selected_daemon(pg.override_record);
      std::optional<OverrideChange> override_change;
      if (pg.is_complete) {
        const map::DaemonList ids = table_.list_ids(is_moved ? pg.daemon_indexes : get_initial_daemons(index));
        override_change = hold_pg(step_records, change, pg, ids, must_rewrite);
      } else if (must_rewrite && pool.placement_version() == 1) {
        override_change = make_override_change(pool, pg.number, pg.override_record, {});
      }
      if (!override_change) continue;
      apply_override_change(step_records, *override_change);
      if (needs_new_weights(*override_change)) {
        step.later_changes.push_back(*override_change);
      } else {
        (is_moved && only_makes_room(index) ? first_changes : step.earlier_changes).push_back(*override_change);
      }
    }
    // The guard judges each batch by itself, so room is made first.
    std::ranges::move(first_changes, std::back_inserter(step.earlier_changes));
    // The order is reversed, because a PG of a split must have its own override before its parent's changes.
    std::ranges::reverse(step.earlier_changes);
    std::ranges::reverse(step.later_changes);
    step.movement = measure_step(step_records, pg_indexes);
    return step;
  }

  // Places only the PGs that follow the weights, because make_step() fixes the others.
  std::vector<PoolMovement> measure_step(const ChangedRecords& step_records, const PgIndexes& pg_indexes) const {
    TopologyChanges changes(step_records);
    std::vector<PoolMovement> pools;
    auto planned_pool = table_.pools.begin();
    for (const fb::Pool* pool : list_pools(records_)) {
      if (planned_pool == table_.pools.end() || planned_pool->record->id() != pool->id()) {
        pools.push_back(compute_pool_movement(step_records, changes.get_change(*pool), *pool));
        continue;
      }
      PoolMovement& movement =
          pools.emplace_back(PoolMovement{pool->name()->str(), uint64_t{pool->pg_count()} * pool->size()});
      for (uint32_t number = 0, index = planned_pool++->first_pg_index; number < pool->pg_count(); ++number, ++index) {
        if (!table_.pgs[index].is_complete) {
          const TopologyChange& change = changes.get_change(*pool);
          const auto previous = map::locate_pg(records_, change.previous, *pool, number);
          const auto current = map::locate_pg(step_records, change.current, *pool, number);
          if (previous && current) add_pg_movement(movement, *pool, previous->daemons, current->daemons);
        } else if (pg_indexes.contains(index)) {
          add_pg_movement(movement, *pool, table_.list_ids(get_initial_daemons(index)),
                          table_.list_ids(table_.pgs[index].daemon_indexes));
        }
      }
    }
    return pools;
  }

  bool needs_new_weights(const OverrideChange& change) const {
    return change.daemons.empty() || std::ranges::any_of(change.daemons, [this](DaemonId id) {
             const auto entry = previous_weights_.find(id);
             return entry != previous_weights_.end() && entry->second == 0;
           });
  }

  const RecordReader& records_;
  const Usage& usage_;
  const Daemons daemons_;
  const uint64_t weight_;
  const ChangedRecords final_records_;
  PgTable table_;
  absl::flat_hash_map<uint32_t, uint64_t> previous_weights_;  // By the id of each of `daemons_`.
  std::vector<double> initial_free_bytes_;                    // By daemon index.
  std::vector<uint32_t> moved_pg_indexes_;                    // Of the complete PGs. Ascending.
};

int64_t count_added_copies(const PoolMovement& pool) {
  int64_t added_count = 0;
  for (const auto& [id, count] : pool.copy_changes) added_count += count;
  return added_count;
}

bool does_boot_exceed_step_limit(const RecordReader& records, const Daemons& daemons, uint64_t weight,
                                 double step_ratio) {
  ChangedRecords booted_records(records);
  for (const fb::Daemon* record : daemons) {
    fb::DaemonT daemon = map::unpack_record(*record);
    daemon.is_in = true;
    booted_records.set_record(map::make_daemon_key(daemon.id), map::encode_record(daemon));
  }
  const std::vector<PoolMovement> movement =
      compute_movement(apply_weight_changes(booted_records, list_weight_changes(daemons, weight, 1)));
  // The steps of a repair or of a first placement do not wait for each other either.
  return std::ranges::any_of(movement, [step_ratio](const PoolMovement& pool) {
    return pool.moved_count - std::max<int64_t>(0, count_added_copies(pool)) >
           compute_step_limit(pool.copy_count, step_ratio);
  });
}

// The weight of a daemon that is out moves nothing until its boot marks it in, so no recovery separates its steps.
// Removes those from `daemons` if they need more than one step. Returns an error if that removes all.
Status remove_deferred_daemons(const RecordReader& records, Daemons& daemons, uint64_t weight, double step_ratio) {
  const auto is_deferred = [weight](const fb::Daemon* daemon) {
    return !daemon->is_in() && daemon->mark_in_on_boot() && daemon->weight() < weight;
  };
  Daemons deferred_daemons;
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

Result<ReweightPlan> plan_reweight(const RecordReader& records, const Usage& usage, std::span<const DaemonId> ids,
                                   uint64_t weight, double step_ratio) {
  Daemons daemons;
  Daemons failed_daemons;
  for (const DaemonId id : ids) {
    const auto* daemon = map::find_decoded<fb::Daemon>(records, map::make_daemon_key(id));
    if (daemon == nullptr)
      return Error{ErrorCode::kNotFound, "daemon " + std::to_string(id) + " does not exist", "daemons"};
    // Overrides may still name a daemon of weight 0.
    if (daemon->weight() != weight || weight == 0) daemons.push_back(daemon);
    // A daemon in maintenance returns with its copies, so its PGs can become clean without this change.
    const bool is_in_maintenance = daemon->is_in() && !map::find_maintenance_scope(records, *daemon).empty();
    if (daemon->weight() > weight && has_failed(*daemon) && !is_in_maintenance) failed_daemons.push_back(daemon);
  }
  if (const Status status = remove_deferred_daemons(records, daemons, weight, step_ratio); !status)
    return status.error();
  if (daemons.empty()) return ReweightPlan{};
  const ReweightPlanner planner(records, usage, daemons, weight);
  ReweightPlan plan{.movement = planner.measure_whole_step(), .overflow = planner.find_overflow()};
  if (failed_daemons.empty()) {
    plan.step = planner.make_first_step(plan.movement, step_ratio);
    plan.is_repair =
        std::ranges::any_of(plan.step.movement, [](const auto& pool) { return count_added_copies(pool) > 0; });
    return plan;
  }
  plan.step = failed_daemons == daemons ? planner.make_whole_step()
                                        : ReweightPlanner(records, usage, failed_daemons, weight).make_whole_step();
  plan.is_repair = true;
  return plan;
}

}  // namespace clustermap::balancer

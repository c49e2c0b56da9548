#include "balancer/balancer.h"

#include <algorithm>
#include <set>

#include "balancer/loads.h"
#include "balancer/primary_mover.h"

namespace clustermap::balancer {
namespace {

using Goal = BalanceOptions::Goal;

// Runs the phases of a plan on one table. The first step ends with the first phase that changes anything.
class BalancePlanner {
 public:
  BalancePlanner(const RecordReader& records, PgTable& table, const BalanceOptions& options)
      : records_(records), table_(table), options_(options), step_counts_(table.pools.size()) {}

  BalancePlan make_plan() && {
    plan_.copy_count = table_.copy_count;
    plan_.counts_bytes = options_.goal != Goal::kPgs && assign_loads(table_, Measure::kBytes);
    const Measure measure = plan_.counts_bytes ? Measure::kBytes : Measure::kPgs;
    if (!plan_.counts_bytes) assign_loads(table_, measure);
    plan_.deviation = get_max_deviation(table_);
    plan_.primary_deviation = PrimaryMover(table_).get_max_deviation();
    if (options_.goal != Goal::kPrimaries) {
      release_pins();
      end_step();
      plan_.move_count += make_moves(CopyMover(table_, {}), false);
    }
    plan_.final_deviation = get_max_deviation(table_);
    if (options_.goal == Goal::kBytes && plan_.counts_bytes && assign_loads(table_, Measure::kPgsWithoutData))
      plan_.move_count += make_moves(CopyMover(table_, {}), false);
    end_step();
    PrimaryMover primaries(table_);
    plan_.primary_change_count = make_moves(primaries, true);
    plan_.final_primary_deviation = primaries.get_max_deviation();
    end_step();
    return std::move(plan_);
  }

 private:
  bool has_step_ended() const { return !plan_.step_changes.empty(); }
  bool is_finished() const { return has_step_ended() && !options_.plans_later_steps; }
  uint64_t get_step_limit(uint32_t pool_index) const {
    return compute_step_limit(*table_.pools[pool_index].record, options_.step_ratio);
  }

  // `count` is the number of copies that the change takes from the step's limit.
  void add_to_step(uint32_t pg_index, size_t count) {
    step_pg_indexes_.insert(pg_index);
    step_counts_[table_.pgs[pg_index].pool_index] += count;
  }

  bool fits_step(std::span<const Move> moves, bool is_for_primaries) const {
    const auto get_pool_index = [this](const Move& move) { return table_.pgs[move.pg_index].pool_index; };
    return step_pg_indexes_.size() + moves.size() <= options_.max_step_change_count &&
           std::ranges::all_of(moves, [&](const Move& move) {
             const uint32_t pool_index = get_pool_index(move);
             return step_counts_[pool_index] + count_step_copies(move, is_for_primaries) *
                                                   std::ranges::count(moves, pool_index, get_pool_index) <=
                    get_step_limit(pool_index);
           });
  }

  // A new primary makes all daemons of the PG peer.
  size_t count_step_copies(const Move& move, bool is_for_primaries) const {
    return is_for_primaries ? table_.pgs[move.pg_index].daemon_indexes.size() : 1;
  }

  // Returns their number.
  size_t make_moves(auto&& mover, bool is_for_primaries) {
    size_t move_count = 0;
    while (!is_finished()) {
      const std::vector<Move> moves = mover.find_moves();
      if (moves.empty()) break;
      if (!has_step_ended() && !fits_step(moves, is_for_primaries)) end_step();
      for (const Move& move : moves) {
        mover.apply_move(move);
        if (!has_step_ended()) add_to_step(move.pg_index, count_step_copies(move, is_for_primaries));
      }
      move_count += moves.size();
    }
    return move_count;
  }

  // Returns the PG to its computed daemons, except those that lack the space. Returns the number of moved copies, or
  // nullopt if it changed nothing.
  std::optional<size_t> release_pin(CopyMover& mover, uint32_t pg_index) {
    PgTable::Pg& pg = table_.pgs[pg_index];
    const PgTable::DaemonIndexes previous = pg.daemon_indexes;
    PgTable::DaemonIndexes computed;
    for (const DaemonId id : pg.computed_ids) {
      if (const auto index = table_.find_daemon_index(id)) computed.push_back(*index);
    }
    if (computed.size() < previous.size()) return std::nullopt;
    mover.set_daemons(pg_index, computed);
    const auto is_unfit = [&](uint32_t index) {
      const PgTable::Daemon& daemon = table_.daemons[index];
      return std::ranges::count(previous, index) == 0 && (!daemon.can_receive || daemon.free_bytes < 0);
    };
    for (const uint32_t index : computed) {
      const auto target = is_unfit(index) ? mover.find_target(pg_index, index) : std::nullopt;
      if (target) mover.apply_move({pg_index, index, *target});
    }
    if (std::ranges::any_of(pg.daemon_indexes, is_unfit)) {
      mover.set_daemons(pg_index, previous);
      return std::nullopt;
    }
    pg.is_pinned = false;
    return count_moved_copies(*table_.pools[pg.pool_index].record, table_.list_ids(previous),
                              table_.list_ids(pg.daemon_indexes));
  }

  // The step releases at least one pinned override of each pool.
  void release_pins() {
    const auto is_releasable = [](const PgTable::Pg& pg) { return pg.is_pinned && pg.is_stable; };
    if (std::ranges::none_of(table_.pgs, is_releasable)) return;
    CopyMover mover(table_, {});
    std::vector<uint32_t> later_indexes;
    for (uint32_t index = 0; index < table_.pgs.size(); ++index) {
      const PgTable::Pg& pg = table_.pgs[index];
      if (!is_releasable(pg)) continue;
      const uint64_t step_count = step_counts_[pg.pool_index];
      if (step_pg_indexes_.size() >= options_.max_step_change_count ||
          (step_count > 0 && step_count + pg.daemon_indexes.size() > get_step_limit(pg.pool_index))) {
        later_indexes.push_back(index);
      } else if (const std::optional<size_t> count = release_pin(mover, index)) {
        add_to_step(index, *count);
        plan_.move_count += *count;
      } else {
        ++plan_.blocked_pin_count;
      }
    }
    end_step();
    if (is_finished()) return;
    for (const uint32_t index : later_indexes) {
      const std::optional<size_t> count = release_pin(mover, index);
      plan_.move_count += count.value_or(0);
      if (!count) ++plan_.blocked_pin_count;
    }
  }

  OverrideChange describe_change(uint32_t pg_index) const {
    const PgTable::Pg& pg = table_.pgs[pg_index];
    const fb::Pool& pool = *table_.pools[pg.pool_index].record;
    map::DaemonList ids = table_.list_ids(pg.daemon_indexes);
    const map::DaemonList computed_ids(pg.computed_ids.begin(), pg.computed_ids.end());
    const bool has_moved = count_moved_copies(pool, table_.list_ids(table_.initial_placements.at(pg_index)), ids) > 0;
    // Without its own override, a PG of a split could inherit another.
    if (pg.number < map::get_placement_pg_count(pool) && count_moved_copies(pool, computed_ids, ids) == 0 &&
        (has_moved || ids[0] == computed_ids[0])) {
      ids.clear();
    }
    return make_override_change(pool, pg.number, pg.override_record, ids);
  }

  // Does nothing if the step is empty or has ended.
  void end_step() {
    if (has_step_ended() || step_pg_indexes_.empty()) return;
    ChangedRecords changed_records(records_);
    for (const uint32_t index : step_pg_indexes_)
      apply_override_change(changed_records, plan_.step_changes.emplace_back(describe_change(index)));
    plan_.step_movement = compute_movement(changed_records);
    for (const PoolMovement& pool : plan_.step_movement) plan_.step_move_count += pool.moved_count;
  }

  const RecordReader& records_;
  PgTable& table_;
  const BalanceOptions& options_;
  BalancePlan plan_;
  std::set<uint32_t> step_pg_indexes_;
  std::vector<uint64_t> step_counts_;  // By pool index.
};

}  // namespace

Result<BalancePlan> plan_balance(const RecordReader& records, const Usage& usage, const BalanceOptions& options) {
  const auto pools = select_pools(records, options.pool_name);
  if (!pools) return pools.error();
  uint64_t pg_count = 0;
  for (const fb::Pool* pool : *pools) pg_count += pool->pg_count();
  if (pg_count > PgTable::kMaxPgCount) {
    return Error{ErrorCode::kLimitExceeded, "the pools have " + std::to_string(pg_count) +
                                                " PGs, and the balancer takes at most " +
                                                std::to_string(PgTable::kMaxPgCount) + "; select one pool"};
  }
  const ChangedRecords unchanged_records(records);
  PgTable table(unchanged_records, usage, *pools);
  return BalancePlanner(records, table, options).make_plan();
}

}  // namespace clustermap::balancer

#include "balancer/balancer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <ranges>
#include <set>

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::balancer {
namespace {

// Absorbs the rounding of the targets.
constexpr double kTolerance = 1 + 1e-6;
// Ends a plan after a few seconds. The next one continues from there.
constexpr uint64_t kMaxVisitCount = 200'000'000;

// Repeatedly takes the daemon that is furthest from its target, and moves one copy between it and the daemon that is
// furthest in the other direction. While daemons are outside the tolerance on both sides, each move then corrects two
// of them, so no plan has fewer moves. Every move lowers the sum of the squared deviations, so the process ends.
// Where the failure domains permit no such move, a chain of moves passes a copy on through other daemons.
class Balancer {
 public:
  explicit Balancer(PgTable& table) : table_(table) {
    for (uint32_t index = 0; index < table.daemons.size(); ++index) add_daemon(index);
    candidates_ = order_;
  }

  // Makes one move, or else one chain of at most `max_count` moves, because a part of a chain does not help. Returns
  // the index of the PG of each.
  std::vector<uint32_t> make_moves(size_t max_count = SIZE_MAX) {
    if (const std::optional<uint32_t> pg_index = make_move()) return {*pg_index};
    std::vector<uint32_t> chain = find_chain(true);
    if (chain.empty()) chain = find_chain(false);
    std::vector<uint32_t> pg_indexes;
    if (chain.empty() || chain.size() - 1 > max_count) return pg_indexes;
    for (size_t index = 1; index < chain.size(); ++index) {
      const std::optional<uint32_t> pg_index = try_move(make_entry(chain[index - 1]), make_entry(chain[index]));
      if (!pg_index) break;
      pg_indexes.push_back(*pg_index);
    }
    return pg_indexes;
  }

 private:
  using Entry = std::pair<double, uint32_t>;  // A daemon's deviation and index.

  // Returns the index of the PG that it changed, or nullopt if no move helps.
  std::optional<uint32_t> make_move() {
    while (visit_count_ < kMaxVisitCount) {
      if (candidates_.empty() || std::abs(get_worst().first) <= kTolerance) {
        // The moves of this pass may have unblocked a daemon.
        if (!std::exchange(has_moved_, false)) break;
        candidates_ = order_;
        blocked_locations_.clear();
        continue;
      }
      const Entry worst = get_worst();
      if (const auto pg_index = worst.first > 0 ? move_from(worst) : move_to(worst)) return pg_index;
      candidates_.erase(worst);
    }
    return std::nullopt;
  }

  // Returns the daemons of a shortest chain, in the order in which each passes a copy to the next. It starts at one
  // with too many copies if `is_for_excess`, and otherwise ends at one with too few.
  std::vector<uint32_t> find_chain(bool is_for_excess) {
    std::vector<Entry> origins(order_.begin(), order_.end());
    if (is_for_excess) std::ranges::reverse(origins);
    // What a failed search reached is of no use to the next origin, which deviates less.
    std::set<uint32_t> unreached_indexes;
    for (const Entry& entry : origins) unreached_indexes.insert(entry.second);
    for (const auto& [deviation, index] : origins) {
      if ((is_for_excess ? deviation : -deviation) <= kTolerance) break;
      if (unreached_indexes.erase(index) == 0) continue;
      std::vector<uint32_t> chain = search_chain(index, is_for_excess, unreached_indexes);
      if (is_for_excess) std::ranges::reverse(chain);
      if (!chain.empty()) return chain;
    }
    return {};
  }

  // A breadth-first search. The result ends with `origin`.
  std::vector<uint32_t> search_chain(uint32_t origin, bool is_for_excess, std::set<uint32_t>& unreached_indexes) {
    absl::flat_hash_map<uint32_t, uint32_t> parents;
    for (std::deque queue{origin}; !queue.empty() && visit_count_ < kMaxVisitCount; queue.pop_front()) {
      const uint32_t current = queue.front();
      for (auto item = unreached_indexes.begin(); item != unreached_indexes.end();) {
        const uint32_t next = *item++;
        const auto [source, target] = is_for_excess ? std::pair(current, next) : std::pair(next, current);
        if (!can_receive(target) || !has_movable_pg(source, target)) continue;
        unreached_indexes.erase(next);
        parents[next] = current;
        queue.push_back(next);
        const double difference = make_entry(origin).first - make_entry(next).first;
        if ((is_for_excess ? difference : -difference) <= kTolerance) continue;
        std::vector<uint32_t> chain{next};
        while (chain.back() != origin) chain.push_back(parents.at(chain.back()));
        return chain;
      }
    }
    return {};
  }

  bool has_movable_pg(uint32_t source_index, uint32_t target_index) {
    const std::vector<uint32_t>& pg_indexes = table_.daemons[source_index].pg_indexes;
    visit_count_ += pg_indexes.size() + 1;
    return std::ranges::any_of(
        pg_indexes, [&](uint32_t index) { return table_.can_move(table_.pgs[index], source_index, target_index); });
  }

  Entry make_entry(uint32_t index) const { return {table_.daemons[index].get_deviation(), index}; }

  Entry get_worst() const {
    const Entry& lowest = *candidates_.begin();
    return -lowest.first > candidates_.rbegin()->first ? lowest : *candidates_.rbegin();
  }

  void add_daemon(uint32_t index) { candidates_.insert(*order_.insert(make_entry(index)).first); }

  bool can_receive(uint32_t index) const {
    const fb::Daemon& daemon = *table_.daemons[index].record;
    return !has_failed(daemon) && daemon.fullness() != fb::Fullness::Full;
  }

  std::optional<uint32_t> move_from(Entry source) {
    for (const Entry target : order_) {
      if (source.first - target.first <= kTolerance) break;
      if (const auto pg_index = can_receive(target.second) ? try_move(source, target) : std::nullopt) return pg_index;
    }
    return std::nullopt;
  }

  std::optional<uint32_t> move_to(Entry target) {
    // The daemons of one host and device class can receive the same copies, and a search that fails visits them all.
    const PgTable::Daemon& daemon = table_.daemons[target.second];
    const std::pair location(daemon.domains.host, map::to_view(daemon.record->device_class()));
    if (!can_receive(target.second) || blocked_locations_.contains(location)) return std::nullopt;
    for (const Entry source : std::views::reverse(order_)) {
      if (source.first - target.first <= kTolerance) break;
      if (const auto pg_index = try_move(source, target)) return pg_index;
    }
    blocked_locations_.insert(location);
    return std::nullopt;
  }

  std::optional<uint32_t> try_move(Entry source, Entry target) {
    const std::optional<uint32_t> pg_index = choose_pg(source.second, target.second);
    if (!pg_index) return std::nullopt;
    table_.move_copy(*pg_index, source.second, target.second);
    for (const Entry& entry : {source, target}) {
      order_.erase(entry);
      candidates_.erase(entry);
    }
    add_daemon(source.second);
    add_daemon(target.second);
    has_moved_ = true;
    return pg_index;
  }

  // Prefers a move that returns a copy to its computed daemon, then a PG without an override, then one that this plan
  // has not changed, because a PG needs its other copies while one moves, and then the pool in which the two daemons
  // differ most.
  std::optional<uint32_t> choose_pg(uint32_t source_index, uint32_t target_index) {
    const PgTable::Daemon& source = table_.daemons[source_index];
    const PgTable::Daemon& target = table_.daemons[target_index];
    if (!has_movable_pg(source_index, target_index)) return std::nullopt;
    absl::flat_hash_map<uint32_t, int> differences;  // By pool index.
    for (const uint32_t index : source.pg_indexes) ++differences[table_.pgs[index].pool_index];
    for (const uint32_t index : target.pg_indexes) --differences[table_.pgs[index].pool_index];
    const double weight_difference =
        static_cast<double>(source.record->weight()) - static_cast<double>(target.record->weight());
    std::optional<std::tuple<bool, bool, bool, double, uint32_t>> best;
    for (const uint32_t index : source.pg_indexes) {
      const PgTable::Pg& pg = table_.pgs[index];
      if (!table_.can_move(pg, source_index, target_index)) continue;
      const bool is_return = std::ranges::count(pg.computed_ids, DaemonId{target.record->id()}) > 0 &&
                             std::ranges::count(pg.computed_ids, DaemonId{source.record->id()}) == 0;
      const double difference =
          differences[pg.pool_index] - table_.pools[pg.pool_index].copies_per_weight * weight_difference;
      best = std::max(
          best, std::optional(std::tuple(is_return, pg.override_record == nullptr, !pg.has_moved, difference, index)));
    }
    return std::get<4>(*best);
  }

  PgTable& table_;
  std::set<Entry> order_;
  std::set<Entry> candidates_;  // Those of `order_` for which this pass may still find a move.
  std::set<std::pair<uint64_t, std::string_view>> blocked_locations_;
  bool has_moved_ = false;
  uint64_t visit_count_ = 0;
};

OverrideChange describe_change(const PgTable& table, const PgTable::Pg& pg) {
  const fb::Pool& pool = *table.pools[pg.pool_index].record;
  OverrideChange change{
      pool.name()->str(), pool.id(), pg.number, {}, pg.override_record == nullptr ? 0 : pg.override_record->version()};
  for (const uint32_t index : pg.daemon_indexes) change.daemons.emplace_back(table.daemons[index].record->id());
  // The order of replicas decides only the primary, and that of erasure shards their contents.
  const bool is_computed = pool.erasure_k() == 0 ? std::ranges::is_permutation(change.daemons, pg.computed_ids)
                                                 : change.daemons == pg.computed_ids;
  if (is_computed) change.daemons.clear();
  return change;
}

std::vector<PoolMovement> measure_changes(const RecordReader& records, std::span<const OverrideChange> changes) {
  ChangedRecords changed_records(records);
  for (const OverrideChange& change : changes) {
    fb::OverrideT entry;
    entry.pool_id = change.pool_id;
    entry.pg = change.pg;
    entry.daemons.assign(change.daemons.begin(), change.daemons.end());
    changed_records.set_record(map::make_override_key(change.pool_id, change.pg),
                               entry.daemons.empty() ? std::nullopt : std::optional(map::encode_record(entry)));
  }
  return compute_movement(changed_records);
}

// By pool index.
std::vector<uint64_t> list_step_limits(const PgTable& table, double step_ratio) {
  std::vector<uint64_t> limits;
  limits.reserve(table.pools.size());
  for (const PgTable::Pool& pool : table.pools) {
    limits.push_back(compute_step_limit(uint64_t{pool.record->pg_count()} * pool.record->size(), step_ratio));
  }
  return limits;
}

bool is_releasable(const PgTable::Pg& pg) { return pg.is_pinned() && pg.is_movable; }

// The copies that the removal of its override moves.
size_t count_released_copies(const PgTable& table, const PgTable::Pg& pg) {
  const bool is_erasure = table.pools[pg.pool_index].record->erasure_k() > 0;
  size_t count = 0;
  for (size_t index = 0; index < pg.daemon_indexes.size(); ++index) {
    const DaemonId id = table.daemons[pg.daemon_indexes[index]].record->id();
    count += is_erasure ? pg.computed_ids[index] != id : std::ranges::count(pg.computed_ids, id) == 0;
  }
  return count;
}

// The first step removes pinned overrides, at least one of each pool. The balancer's moves follow the last.
Result<BalancePlan> plan_release(const RecordReader& records, const PgTable& table, double step_ratio) {
  BalancePlan plan{.copy_count = table.copy_count, .deviation = table.get_max_deviation()};
  const std::vector<uint64_t> limits = list_step_limits(table, step_ratio);
  std::vector<uint64_t> step_counts(limits.size());
  ChangedRecords released_records(records);
  for (const PgTable::Pg& pg : table.pgs | std::views::filter(is_releasable)) {
    const fb::Pool& pool = *table.pools[pg.pool_index].record;
    released_records.set_record(map::make_override_key(pool.id(), pg.number), std::nullopt);
    const size_t count = count_released_copies(table, pg);
    plan.move_count += count;
    uint64_t& step_count = step_counts[pg.pool_index];
    if (step_count > 0 && step_count + count > limits[pg.pool_index]) continue;
    step_count += count;
    plan.step_move_count += count;
    plan.step_changes.push_back({pool.name()->str(), pool.id(), pg.number, {}, pg.override_record->version()});
  }
  plan.step_movement = measure_changes(records, plan.step_changes);
  const Result<BalancePlan> later_plan = plan_balance(released_records, step_ratio);
  if (!later_plan) return later_plan.error();
  plan.move_count += later_plan->move_count;
  plan.final_deviation = later_plan->final_deviation;
  return plan;
}

}  // namespace

Result<BalancePlan> plan_balance(const RecordReader& records, double step_ratio) {
  Result<PgTable> table = PgTable::build_table(records);
  if (!table) return table.error();
  if (std::ranges::any_of(table->pgs, is_releasable)) return plan_release(records, *table, step_ratio);
  BalancePlan plan{.copy_count = table->copy_count, .deviation = table->get_max_deviation()};
  std::vector<uint64_t> remaining_counts = list_step_limits(*table, step_ratio);
  Balancer balancer(*table);
  std::set<uint32_t> changed_indexes;
  for (size_t max_count = SIZE_MAX; max_count > 0;) {
    const std::vector<uint32_t> indexes = balancer.make_moves(max_count);
    if (indexes.empty()) break;
    for (const uint32_t index : indexes) {
      changed_indexes.insert(index);
      ++plan.move_count;
      uint64_t& remaining_count = remaining_counts[table->pgs[index].pool_index];
      if (remaining_count > 0) --remaining_count;
    }
    max_count = std::ranges::min(remaining_counts);
  }
  plan.step_move_count = plan.move_count;
  for (const uint32_t index : changed_indexes) plan.step_changes.push_back(describe_change(*table, table->pgs[index]));
  plan.step_movement = measure_changes(records, plan.step_changes);
  while (const size_t count = balancer.make_moves().size()) plan.move_count += count;
  plan.final_deviation = table->get_max_deviation();
  return plan;
}

}  // namespace clustermap::balancer

#include "balancer/copy_mover.h"

#include <algorithm>
#include <ranges>

namespace clustermap::balancer {
namespace {

using Daemon = PgTable::Daemon;
using Pg = PgTable::Pg;

// Absorbs the rounding of the targets.
constexpr double kRoundingFactor = 1 + 1e-6;
// Ends a plan after a few seconds. The next one continues from there.
constexpr uint64_t kMaxVisitCount = 200'000'000;
// Of the tolerance. A smaller PG is not worth an override.
constexpr double kMinMovedLoad = 1.0 / 32;
// After these, a search prefers the origin's group, because thousands of daemons of other groups may follow.
constexpr int kFirstPartnerCount = 8;

double get_net_change(const Pg* gained, const Pg* lost, float Pg::* field) {
  return (gained == nullptr ? 0.0 : gained->*field) - (lost == nullptr ? 0.0 : lost->*field);
}

// The change of the squared deviation. Each daemon adds a little, so that rounding never makes a chain look useful.
double get_deviation_cost(const Daemon& daemon, const Pg* gained, const Pg* lost) {
  for (const Pg* pg : {gained, lost}) {
    if (pg != nullptr && pg->load <= kMinMovedLoad * daemon.tolerance) return INFINITY;
  }
  if (get_net_change(gained, lost, &Pg::bytes) > std::max(0.0, daemon.free_bytes)) return INFINITY;
  const double change = get_net_change(gained, lost, &Pg::load);
  return change * (2 * daemon.get_deviation() + change * kRoundingFactor);
}

double get_overflow_cost(const Daemon& daemon, const Pg* gained, const Pg* lost) {
  const double cost =
      std::max(0.0, get_net_change(gained, lost, &Pg::bytes) - daemon.free_bytes) - std::max(0.0, -daemon.free_bytes);
  return cost > 0 ? cost * kRoundingFactor : cost;
}

}  // namespace

// A breadth-first search, in which a daemon joins a chain only while that lowers the cost of the daemons before it.
struct CopyMover::ChainSearch {
  struct Node {
    uint32_t daemon_index;
    uint32_t parent_index = 0;  // The origin is node 0.
    const Pg* pg = nullptr;     // Moves between this daemon and its parent.
    double cost = 0;            // Of its ancestors.
  };

  bool is_for_excess;
  CostFunction get_cost;
  std::vector<uint32_t> unreached_indexes{};
  std::vector<bool> is_reached{};
  std::vector<Node> nodes{};

  double get_node_cost(const Daemon& daemon, const Pg* parent_pg, const Pg* child_pg) const {
    return is_for_excess ? get_cost(daemon, parent_pg, child_pg) : get_cost(daemon, child_pg, parent_pg);
  }
  bool is_in_chain(uint32_t node_index, const Pg& pg) const {
    for (; node_index != 0; node_index = nodes[node_index].parent_index) {
      if (nodes[node_index].pg == &pg) return true;
    }
    return false;
  }
};

CopyMover::CopyMover(PgTable& table, Scope scope)
    : table_(table),
      scope_(std::move(scope)),
      max_free_bytes_(table.pools.size(), INFINITY),
      pool_differences_(table.pools.size()) {
  assign_groups();
  for (uint32_t index = 0; index < table.daemons.size(); ++index) add_daemon(index);
}

void CopyMover::assign_groups() {
  absl::flat_hash_map<uint32_t, absl::flat_hash_set<uint64_t>> racks_by_class;
  for (const Daemon& daemon : table_.daemons) {
    if (daemon.weight == 0) continue;
    for (const uint32_t class_index : {0U, daemon.class_index}) racks_by_class[class_index].insert(daemon.domains.rack);
  }
  const bool separates_sites = std::ranges::any_of(table_.pools, [](auto& pool) { return pool.rule.has_site_rule(); });
  const bool separates_racks = std::ranges::any_of(table_.pools, [&](const PgTable::Pool& pool) {
    return pool.rule.get_domain_type() == fb::FailureDomain::Rack &&
           racks_by_class[pool.class_index].size() <= pool.rule.get_size();
  });
  absl::flat_hash_map<std::tuple<uint32_t, uint64_t, uint64_t>, uint32_t> groups;
  for (const Daemon& daemon : table_.daemons) {
    const std::tuple key(daemon.class_index, separates_sites ? daemon.domains.site : 0,
                         separates_racks ? daemon.domains.rack : 0);
    group_indexes_.push_back(groups.try_emplace(key, groups.size()).first->second);
  }
  group_orders_.resize(groups.size());
}

bool CopyMover::is_movable(const Pg& pg) const {
  return !pg.is_pinned && (scope_.moves_unstable_pgs ? pg.is_complete : pg.is_stable);
}

bool CopyMover::needs_correction(const Entry& entry) const {
  const std::vector<bool>& is_in_scope = entry.first > 0 ? scope_.corrects_excess : scope_.corrects_deficit;
  const double tolerance = table_.daemons[entry.second].tolerance;
  return tolerance > 0 && std::abs(entry.first) > tolerance * kRoundingFactor &&
         (is_in_scope.empty() || is_in_scope[entry.second]);
}

void CopyMover::add_daemon(uint32_t index) {
  const Entry entry = make_entry(index);
  order_.insert(entry);
  group_orders_[group_indexes_[index]].insert(entry);
  if (needs_correction(entry)) candidates_.insert(entry);
}

void CopyMover::remove_daemon(uint32_t index) {
  for (Order* order : {&order_, &group_orders_[group_indexes_[index]], &candidates_}) order->erase(make_entry(index));
}

void CopyMover::set_daemons(uint32_t pg_index, const PgTable::DaemonIndexes& indexes) {
  absl::InlinedVector<uint32_t, 12> changed_indexes;
  const PgTable::DaemonIndexes& previous = table_.pgs[pg_index].daemon_indexes;
  for (const auto& [list, other] : {std::pair(&previous, &indexes), std::pair(&indexes, &previous)}) {
    std::ranges::copy_if(*list, std::back_inserter(changed_indexes),
                         [&](uint32_t index) { return std::ranges::count(*other, index) == 0; });
  }
  for (const uint32_t index : changed_indexes) remove_daemon(index);
  table_.set_daemons(pg_index, indexes);
  for (const uint32_t index : changed_indexes) add_daemon(index);
  has_moved_ = true;
}

void CopyMover::apply_move(const Move& move) {
  PgTable::DaemonIndexes indexes = table_.pgs[move.pg_index].daemon_indexes;
  std::ranges::replace(indexes, move.source, move.target);
  set_daemons(move.pg_index, indexes);
}

bool CopyMover::keeps_balance(const Move& move) const {
  const Pg& pg = table_.pgs[move.pg_index];
  const Daemon& source = table_.daemons[move.source];
  const Daemon& target = table_.daemons[move.target];
  return is_movable(pg) && target.can_receive && pg.bytes <= target.free_bytes &&
         target.get_deviation() + pg.load <= target.tolerance * kRoundingFactor &&
         (source.tolerance == 0 || pg.load - source.get_deviation() <= source.tolerance * kRoundingFactor) &&
         table_.permits_move(pg, move.source, move.target);
}

bool CopyMover::visit_partners(uint32_t origin, bool is_for_excess, double min_gap,
                               absl::FunctionRef<bool(uint32_t)> visit) {
  const double sign = is_for_excess ? 1 : -1;
  const auto visit_order = [&](const Order& order, double max_deviation, size_t max_count) {
    const auto visit_range = [&](auto entry, const auto& end) {
      for (; entry != end && max_count-- > 0 && sign * entry->first < max_deviation; ++entry) {
        if (visit(entry->second)) return true;
      }
      return false;
    };
    return is_for_excess ? visit_range(order.begin(), order.end()) : visit_range(order.rbegin(), order.rend());
  };
  const double max_deviation = sign * table_.daemons[origin].get_deviation() - min_gap;
  if (group_orders_.size() > 1 &&
      (visit_order(order_, std::min(0.0, max_deviation), kFirstPartnerCount) ||
       visit_order(group_orders_[group_indexes_[origin]], std::min(0.0, max_deviation), SIZE_MAX))) {
    return true;
  }
  return visit_order(order_, max_deviation, SIZE_MAX);
}

std::optional<uint32_t> CopyMover::find_target(uint32_t pg_index, uint32_t source, bool may_break_rule) {
  const Pg& pg = table_.pgs[pg_index];
  const PgTable::Pool& pool = table_.pools[pg.pool_index];
  std::optional<uint32_t> target;
  const auto search_daemons = [&](const auto& is_acceptable) {
    return visit_partners(source, true, -INFINITY, [&](uint32_t index) {
      if (is_acceptable(table_.daemons[index]) && (may_break_rule ? table_.permits_pinned_move(pg_index, source, index)
                                                                  : table_.permits_move(pg, source, index)))
        target = index;
      return target.has_value();
    });
  };
  if (pg.bytes <= max_free_bytes_[pg.pool_index]) {
    double max_free_bytes = 0;
    const auto has_room = [&](const Daemon& daemon) {
      if (!daemon.can_receive || !pool.has_class(daemon)) return false;
      max_free_bytes = std::max(max_free_bytes, daemon.free_bytes);
      return pg.bytes <= std::max(0.0, daemon.free_bytes);
    };
    if (search_daemons(has_room)) return target;
    max_free_bytes_[pg.pool_index] = max_free_bytes;
  }
  if (!search_daemons([](const Daemon& daemon) { return daemon.can_receive; }))
    search_daemons([](const Daemon& daemon) { return daemon.weight > 0; });
  return target;
}

std::vector<Move> CopyMover::find_moves() {
  if (const std::optional<Move> move = find_move()) return {*move};
  for (const bool is_for_excess : {true, false}) {
    std::vector<uint32_t> origins;
    for (const Entry& entry : order_) {
      if ((entry.first > 0) == is_for_excess && needs_correction(entry)) origins.push_back(entry.second);
    }
    if (is_for_excess) std::ranges::reverse(origins);
    if (auto chain = find_chain(origins, is_for_excess, get_deviation_cost); !chain.empty()) return chain;
  }
  return {};
}

std::vector<Move> CopyMover::find_overflow_moves() {
  std::vector<uint32_t> origins;
  for (const Entry& entry : std::views::reverse(order_)) {
    if (table_.daemons[entry.second].free_bytes < 0) origins.push_back(entry.second);
  }
  return find_chain(origins, true, get_overflow_cost);
}

std::optional<Move> CopyMover::find_move() {
  while (visit_count_ < kMaxVisitCount) {
    if (candidates_.empty()) {
      // The moves of this pass may have unblocked a daemon.
      if (!std::exchange(has_moved_, false)) break;
      std::ranges::copy_if(order_, std::inserter(candidates_, candidates_.end()),
                           [this](const Entry& entry) { return needs_correction(entry); });
      blocked_locations_.clear();
      continue;
    }
    const Entry lowest = *candidates_.begin();
    const Entry worst = -lowest.first > candidates_.rbegin()->first ? lowest : *candidates_.rbegin();
    if (const std::optional<Move> move = find_move(worst)) return move;
    candidates_.erase(worst);
  }
  return std::nullopt;
}

std::optional<Move> CopyMover::find_move(const Entry& origin) {
  const Daemon& daemon = table_.daemons[origin.second];
  const bool is_for_excess = origin.first > 0;
  // The daemons of one host and device class can receive the same copies, and a search that fails visits them all.
  const std::pair location(daemon.domains.host, daemon.class_index);
  if (!is_for_excess && (!daemon.can_receive || daemon.free_bytes < 0 || blocked_locations_.contains(location)))
    return std::nullopt;
  std::optional<Move> move;
  size_t partner_count = 0;
  visit_partners(origin.second, is_for_excess, daemon.tolerance * kRoundingFactor, [&](uint32_t partner) {
    const auto [source, target] = is_for_excess ? std::pair(origin.second, partner) : std::pair(partner, origin.second);
    if (table_.daemons[target].can_receive) move = choose_pg(source, target, daemon.tolerance);
    if (++partner_count > size_t{2} * kFirstPartnerCount) visit_count_ += table_.daemons[source].pg_indexes.size() + 1;
    return move || visit_count_ >= kMaxVisitCount;
  });
  if (!move && !is_for_excess && daemon.free_bytes > -origin.first) blocked_locations_.insert(location);
  return move;
}

// Prefers a copy that does not reverse the order of the two daemons, then a move that returns a copy to its computed
// daemon, then a PG without an override, then one that this plan has not changed, because a PG needs its other copies
// while one moves, and then the pool in which the two daemons differ most.
std::optional<Move> CopyMover::choose_pg(uint32_t source_index, uint32_t target_index, double tolerance) {
  const Daemon& source = table_.daemons[source_index];
  const Daemon& target = table_.daemons[target_index];
  const double gap = source.get_deviation() - target.get_deviation();
  const auto can_move = [&](uint32_t index) {
    const Pg& pg = table_.pgs[index];
    return pg.load > kMinMovedLoad * tolerance && pg.load * kRoundingFactor < gap &&
           pg.bytes <= std::max(0.0, target.free_bytes) && is_movable(pg) &&
           table_.permits_move(pg, source_index, target_index);
  };
  const auto first_index = std::ranges::find_if(source.pg_indexes, can_move);
  if (first_index == source.pg_indexes.end()) return std::nullopt;
  for (const uint32_t index : source.pg_indexes)
    pool_differences_[table_.pgs[index].pool_index] += table_.pgs[index].load;
  for (const uint32_t index : target.pg_indexes)
    pool_differences_[table_.pgs[index].pool_index] -= table_.pgs[index].load;
  const double weight_difference = static_cast<double>(source.weight) - static_cast<double>(target.weight);
  std::optional<std::tuple<bool, bool, bool, bool, double, uint32_t>> best;
  for (const uint32_t index : std::views::reverse(std::span(first_index, source.pg_indexes.end()))) {
    const Pg& pg = table_.pgs[index];
    const bool is_return =
        std::ranges::count(pg.computed_ids, target.id) > 0 && std::ranges::count(pg.computed_ids, source.id) == 0;
    const double difference =
        pool_differences_[pg.pool_index] - table_.pools[pg.pool_index].load_per_weight * weight_difference;
    std::tuple rank(pg.load <= std::max(gap / 2, tolerance * kRoundingFactor), is_return, pg.override_record == nullptr,
                    true, difference, index);
    if (rank < best || !can_move(index)) continue;
    std::get<3>(rank) = !table_.initial_placements.contains(index);
    best = std::max(best, std::optional(rank));
  }
  for (const Daemon* daemon : {&source, &target}) {
    for (const uint32_t index : daemon->pg_indexes) pool_differences_[table_.pgs[index].pool_index] = 0;
  }
  return Move{std::get<5>(*best), source_index, target_index};
}

std::vector<Move> CopyMover::find_chain(std::span<const uint32_t> origins, bool is_for_excess, CostFunction get_cost) {
  if (origins.empty()) return {};
  // What a failed search reached is of no use to the next origin, which deviates less.
  ChainSearch search{.is_for_excess = is_for_excess, .get_cost = get_cost};
  search.is_reached.resize(order_.size());
  for (const Entry& entry : order_) search.unreached_indexes.push_back(entry.second);
  if (!is_for_excess) std::ranges::reverse(search.unreached_indexes);
  visit_count_ += order_.size();
  for (const uint32_t origin : origins) {
    if (search.is_reached[origin]) continue;
    if (std::vector<Move> chain = search_chain(search, origin); !chain.empty()) return chain;
  }
  return {};
}

std::vector<Move> CopyMover::search_chain(ChainSearch& search, uint32_t origin) {
  search.nodes = {{origin}};
  search.is_reached[origin] = true;
  for (uint32_t node_index = 0; node_index < search.nodes.size() && visit_count_ < kMaxVisitCount; ++node_index) {
    for (const uint32_t next : search.unreached_indexes) {
      if (search.is_reached[next] || !extend_chain(search, node_index, next)) continue;
      std::vector<Move> chain;
      for (const auto* node = &search.nodes.back(); node->pg != nullptr; node = &search.nodes[node->parent_index]) {
        Move& move = chain.emplace_back(Move{static_cast<uint32_t>(node->pg - table_.pgs.data()),
                                             search.nodes[node->parent_index].daemon_index, node->daemon_index});
        if (!search.is_for_excess) std::swap(move.source, move.target);
      }
      return chain;
    }
    std::erase_if(search.unreached_indexes, [&](uint32_t index) { return search.is_reached[index]; });
  }
  return {};
}

// Adds a node for `next` if it can continue the chain. Returns true if the chain can end there.
bool CopyMover::extend_chain(ChainSearch& search, uint32_t node_index, uint32_t next) {
  const ChainSearch::Node node = search.nodes[node_index];
  const auto [source, target] =
      search.is_for_excess ? std::pair(node.daemon_index, next) : std::pair(next, node.daemon_index);
  ++visit_count_;
  if (!table_.daemons[target].can_receive) return false;
  visit_count_ += table_.daemons[source].pg_indexes.size();
  // A chain that can end has the rank of its total cost, which is negative. Of the others, the cheapest so far wins.
  std::optional<std::tuple<double, double, float, const Pg*>> best;
  for (const uint32_t index : table_.daemons[source].pg_indexes) {
    const Pg& pg = table_.pgs[index];
    if (!is_movable(pg)) continue;
    const double cost = node.cost + search.get_node_cost(table_.daemons[node.daemon_index], node.pg, &pg);
    if (cost >= 0) continue;
    const double total_cost = cost + search.get_node_cost(table_.daemons[next], &pg, nullptr);
    const std::tuple rank(std::min(0.0, total_cost), cost, pg.bytes, &pg);
    if ((!best || rank < *best) && table_.permits_move(pg, source, target) && !search.is_in_chain(node_index, pg))
      best = rank;
  }
  if (!best) return false;
  search.is_reached[next] = true;
  search.nodes.push_back({next, node_index, std::get<3>(*best), std::get<1>(*best)});
  return std::get<0>(*best) < 0;
}

}  // namespace clustermap::balancer

#include "balancer/primary_mover.h"

#include <algorithm>

namespace clustermap::balancer {
namespace {

// Absorbs the rounding of the shares.
constexpr double kEpsilon = 1e-6;

}  // namespace

PrimaryMover::PrimaryMover(PgTable& table)
    : table_(table), deviations_(table.daemons.size()), is_reached_(table.daemons.size()) {
  for (const PgTable::Pg& pg : table.pgs) {
    if (table.pools[pg.pool_index].is_erasure() || pg.daemon_indexes.empty()) continue;
    ++deviations_[pg.daemon_indexes[0]];
    for (const uint32_t index : pg.daemon_indexes)
      deviations_[index] -= 1 / static_cast<double>(pg.daemon_indexes.size());
  }
}

void PrimaryMover::visit_moves(uint32_t index, const auto& visit) const {
  for (const uint32_t pg_index : table_.daemons[index].pg_indexes) {
    const PgTable::Pg& pg = table_.pgs[pg_index];
    const uint32_t primary = pg.daemon_indexes[0];
    if (!pg.is_stable || pg.is_pinned || table_.pools[pg.pool_index].is_erasure() ||
        (primary == index) != is_for_excess_)
      continue;
    if (!is_for_excess_) {
      visit(Move{pg_index, primary, index}, primary);
      continue;
    }
    for (const uint32_t other : std::span(pg.daemon_indexes).subspan(1)) visit(Move{pg_index, index, other}, other);
  }
}

std::vector<Move> PrimaryMover::find_moves() {
  while (true) {
    for (; origin_ < deviations_.size(); ++origin_) {
      if ((is_for_excess_ ? 1 : -1) * deviations_[origin_] <= 1 + kEpsilon || is_reached_[origin_]) continue;
      if (std::vector<Move> chain = search_chain(origin_); !chain.empty()) return chain;
    }
    if (!std::exchange(is_for_excess_, false)) return {};
    origin_ = 0;
    is_reached_.assign(is_reached_.size(), false);
  }
}

// A breadth-first search for a daemon on the other side of its share.
std::vector<Move> PrimaryMover::search_chain(uint32_t origin) {
  struct Node {
    uint32_t daemon_index;
    size_t parent_index;
    Move move;
  };
  std::vector<Node> nodes{{origin, 0, {}}};
  is_reached_[origin] = true;
  size_t last_index = 0;
  for (size_t node_index = 0; node_index < nodes.size() && last_index == 0; ++node_index) {
    double best_deviation = -kEpsilon;
    visit_moves(nodes[node_index].daemon_index, [&](const Move& move, uint32_t next) {
      if (is_reached_[next]) return;
      is_reached_[next] = true;
      nodes.push_back({next, node_index, move});
      const double deviation = (is_for_excess_ ? 1 : -1) * deviations_[next];
      if (deviation >= best_deviation) return;
      best_deviation = deviation;
      last_index = nodes.size() - 1;
    });
  }
  std::vector<Move> chain;
  if (last_index == 0) return chain;
  for (size_t index = last_index; index != 0; index = nodes[index].parent_index) chain.push_back(nodes[index].move);
  for (const Node& node : nodes) is_reached_[node.daemon_index] = false;
  return chain;
}

void PrimaryMover::apply_move(const Move& move) {
  PgTable::DaemonIndexes indexes = table_.pgs[move.pg_index].daemon_indexes;
  std::swap(indexes[0], *std::ranges::find(indexes, move.target));
  table_.set_daemons(move.pg_index, indexes);
  --deviations_[move.source];
  ++deviations_[move.target];
}

double PrimaryMover::get_max_deviation() const {
  double deviation = 0;
  for (const double value : deviations_) deviation = std::max(deviation, std::abs(value));
  return deviation;
}

}  // namespace clustermap::balancer

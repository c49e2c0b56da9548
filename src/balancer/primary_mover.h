#pragma once

#include "balancer/copy_mover.h"

namespace clustermap::balancer {

// Evens out the primaries of the replicated pools by reordering the daemons of PGs, which moves no data. A daemon's
// share is 1/size of its copies in each pool. The primary of an erasure PG is its first shard, so it stays.
class PrimaryMover {
 public:
  explicit PrimaryMover(PgTable& table);

  // Returns a shortest chain of changes that brings a daemon closer to its share, or nothing once each daemon is
  // within one of it, as far as the stable PGs permit. In each, `target` replaces `source` as the primary.
  std::vector<Move> find_moves();
  void apply_move(const Move& move);
  double get_max_deviation() const;

 private:
  // Calls `visit` with each change by which `index` loses a primary if `is_for_excess_`, and otherwise gains one.
  void visit_moves(uint32_t index, const auto& visit) const;
  std::vector<Move> search_chain(uint32_t origin);

  PgTable& table_;
  std::vector<double> deviations_;  // By daemon index.
  // The daemons with an excess are corrected first, in the order of their indexes, and then those with a deficit.
  bool is_for_excess_ = true;
  uint32_t origin_ = 0;
  // By daemon index. It stays set after a failed search, because no chain of this direction can pass that daemon.
  std::vector<bool> is_reached_;
};

}  // namespace clustermap::balancer

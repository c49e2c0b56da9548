#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include "balancer/pg_table.h"

namespace clustermap::balancer {

struct Move {
  uint32_t pg_index;
  uint32_t source;  // Indexes of daemons.
  uint32_t target;
};

// Chooses the copies to move, by the loads that assign_loads() has set. Every move obeys its pool's rule.
class CopyMover {
 public:
  struct Scope {
    // By daemon index: whether moves are made for the sake of its excess, or of its deficit. Empty means all.
    std::vector<bool> corrects_excess{};
    std::vector<bool> corrects_deficit{};
    bool moves_unstable_pgs = false;
  };

  CopyMover(PgTable& table, Scope scope);

  // Takes the daemon that is furthest from its target, and returns a move between it and the daemon that is furthest in
  // the other direction. While daemons are outside the tolerance on both sides, each move then corrects two of them,
  // so no plan has fewer. Where the failure domains permit no such move, returns a chain that passes a copy on through
  // other daemons, of which a part does not help. Each result lowers the sum of the squared deviations and fits the
  // free bytes. It is empty if nothing does.
  std::vector<Move> find_moves();
  // Returns a move or a chain that lowers the sum of the bytes by which daemons exceed their limit, or nothing.
  std::vector<Move> find_overflow_moves();
  // Returns the least loaded daemon that can take the copy of `source`: one with enough free bytes if there is any.
  // `may_break_rule` selects by PgTable::permits_pinned_move().
  std::optional<uint32_t> find_target(uint32_t pg_index, uint32_t source, bool may_break_rule = false);
  // Whether `move` is permitted, fits the free bytes, and takes neither daemon beyond its target by over the tolerance.
  bool keeps_balance(const Move& move) const;

  void apply_move(const Move& move);
  void set_daemons(uint32_t pg_index, const PgTable::DaemonIndexes& indexes);

 private:
  using Entry = std::pair<double, uint32_t>;  // A daemon's deviation and index.
  using Order = absl::btree_set<Entry>;
  // What it costs if a daemon gains one PG and loses another. Either may be null.
  using CostFunction = absl::FunctionRef<double(const PgTable::Daemon&, const PgTable::Pg*, const PgTable::Pg*)>;
  struct ChainSearch;

  Entry make_entry(uint32_t index) const { return {table_.daemons[index].get_deviation(), index}; }
  bool is_movable(const PgTable::Pg& pg) const;
  bool needs_correction(const Entry& entry) const;
  void add_daemon(uint32_t index);
  void remove_daemon(uint32_t index);
  void assign_groups();
  // Visits the daemons that may exchange a copy with `origin` until `visit` returns true, mostly in the order of their
  // deviations, and only those that differ from `origin` by more than `min_gap`.
  bool visit_partners(uint32_t origin, bool is_for_excess, double min_gap, absl::FunctionRef<bool(uint32_t)> visit);
  std::optional<Move> find_move();
  std::optional<Move> find_move(const Entry& origin);
  std::optional<Move> choose_pg(uint32_t source_index, uint32_t target_index, double tolerance);
  std::vector<Move> find_chain(std::span<const uint32_t> origins, bool is_for_excess, CostFunction get_cost);
  std::vector<Move> search_chain(ChainSearch& search, uint32_t origin);
  bool extend_chain(ChainSearch& search, uint32_t node_index, uint32_t next);

  PgTable& table_;
  const Scope scope_;
  Order order_;
  Order candidates_;  // Those of `order_` for which this pass may still find a move.
  // The daemons of a group have one device class, and are in the same site or rack if a rule may keep a copy there.
  std::vector<Order> group_orders_;
  std::vector<uint32_t> group_indexes_;                                   // By daemon index.
  absl::flat_hash_set<std::pair<uint64_t, uint32_t>> blocked_locations_;  // Hosts and device classes.
  // By pool index: no daemon has had more free bytes since find_target() last searched them all.
  std::vector<double> max_free_bytes_;
  std::vector<double> pool_differences_;  // Zero between the calls of choose_pg().
  bool has_moved_ = false;
  uint64_t visit_count_ = 0;  // Of the searches that failed, and of those for chains.
};

}  // namespace clustermap::balancer

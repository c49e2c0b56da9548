#pragma once

#include "restore/judgement.h"
#include "world.h"

namespace clustermap::restore_simulation {

// Restores a World with the production planner and judgement. It misses inputs, may have a wrong clock, and makes each
// decision at random, but only once an error asks for it. Throws std::runtime_error if a promise is violated.
class Operator {
 public:
  Operator(World& world, Statistics& statistics);

  // Returns false if it abandons the restore before its finish.
  bool restore_cluster();

  bool has_wrong_clock() const { return clock_offset_ms_ != 0 || has_wrong_file_times_; }
  // These describe a finished restore.
  const pb::RestoreState& get_outcome() const { return outcome_; }
  bool has_applied_unchosen_entry() const { return has_applied_unchosen_entry_; }
  const std::set<std::string>& get_seen_generations() const { return seen_generations_; }
  const std::set<DaemonId>& get_awaited_daemon_ids() const { return awaited_daemon_ids_; }
  // The daemons that have answered with a high-water mark that has no hash.
  const std::set<DaemonId>& get_hashless_ids() const { return hashless_ids_; }

 private:
  void add_directory(const MemberDirectory& directory);
  void gather_inputs();
  void resolve_error(const Error& error);
  void run_offline_restore();
  void check_plan(const restore::Plan& plan) const;
  pb::PositionReport collect_answers();
  // Returns false unless a step of `judgement` is another offline restore, and the operator takes it.
  bool try_prepare_repetition(const restore::Judgement& judgement);
  void finish_restore(const restore::Judgement& judgement);

  World& world_;
  Statistics& statistics_;
  int64_t clock_offset_ms_ = 0;
  bool has_wrong_file_times_ = false;  // The copied inputs keep them after the clock is corrected.
  restore::Evidence evidence_;
  restore::Decisions decisions_;
  restore::Environment environment_;
  std::set<DaemonId> answering_ids_, awaited_daemon_ids_, hashless_ids_;
  bool has_applied_unchosen_entry_ = false;
  std::set<std::string> seen_generations_;
  pb::RestoreState outcome_;
};

}  // namespace clustermap::restore_simulation

#pragma once

#include <map>

#include "replica/host.h"
#include "replica/sequencer.h"

namespace clustermap::replica {

// Runs the unresolved commands on this replica's worker, in order, and compares its results with the committed ones.
class CommandRunner {
 public:
  CommandRunner(const Sequencer& sequencer, Host& host)
      : sequencer_(sequencer), host_(host), started_index_(sequencer.get_installed_index()) {}

  // Invokes the worker for the commands up to `last_index` that it has not received yet.
  void execute_commands(CommandIndex last_index);
  // Returns the index of the command if the result continues the computed ones.
  std::optional<CommandIndex> handle_worker_result(pb::InvocationResult result);
  // `is_fault`: the process itself faulted during the oldest unanswered invocation.
  void handle_worker_loss(bool is_fault);
  void handle_installation(const Installation& installation);
  // Call when unresolved commands were dropped or replaced, after the worker has discarded its speculative writes.
  void restart_execution();

  // Whether `entry` holds no results, or this replica has computed the same ones. Nullopt if it lacks them.
  std::optional<bool> verify_entry(const pb::PaxosEntry& entry);
  bool has_unreported_results() const { return reported_count_ < computed_.size(); }
  // Returns the results that were computed since the last report.
  std::optional<pb::ResultReport> take_report();
  // Makes the next report start at the oldest unresolved command.
  void repeat_reports() { reported_count_ = 0; }

  // The number of committed results that contradicted this replica's own, and the command of the latest.
  uint64_t get_divergence_count() const { return divergence_count_; }
  CommandIndex get_last_divergent_index() const { return last_divergent_index_; }

 private:
  struct ComputedResult {
    pb::Execution execution;
    Digest chain_hash;
  };

  // What a Results entry asserts.
  struct Claim {
    uint64_t entry_hash = 0;
    CommandIndex last_index = 0;
    std::string chain_hash;
  };

  CommandIndex get_computed_index() const { return sequencer_.get_installed_index() + computed_.size(); }
  int get_worker_fault_count(CommandIndex index) const;
  bool needs_worker(CommandIndex index) const;
  void invoke_worker(CommandIndex index);
  void add_result(pb::Execution execution);
  void add_results_without_worker();
  void handle_divergence(CommandIndex index);
  void forget_results();

  const Sequencer& sequencer_;
  Host& host_;
  std::deque<ComputedResult> computed_;  // For the oldest unresolved commands.
  size_t computed_bytes_ = 0;
  size_t reported_count_ = 0;
  CommandIndex started_index_;                   // The last command that was invoked or needs no invocation.
  std::deque<CommandIndex> unanswered_indexes_;  // Invocations, oldest first.
  std::deque<std::string> expected_outcomes_;    // For those unanswered invocations whose results are installed.
  std::map<CommandIndex, int> worker_fault_counts_;
  Claim claim_;  // Of the entry that verify_entry() parsed last.
  uint64_t divergence_count_ = 0;
  CommandIndex last_divergent_index_ = 0;
};

}  // namespace clustermap::replica

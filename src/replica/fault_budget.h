#pragma once

#include <map>
#include <tuple>

#include "base/token_bucket.h"
#include "replica/faulted_commands.h"

namespace clustermap::replica {

// The principal, whether the commands have priority, and their FaultClass.
using FlowKey = std::tuple<std::string, bool, FaultClass>;

// In tokens, or 0. A cost above 1 means that the command delayed the log for longer than a valid one does.
double compute_fault_cost(const pb::CommandResult& result, uint64_t fuel_used);

// The tokens with which one flow pays for faults after commit.
struct FaultBudget {
  using TimePoint = TokenBucket::Clock::time_point;

  explicit FaultBudget(double capacity);

  // The debt is bounded, so a flow recovers within 30 s of its last fault.
  void charge_tokens(double cost, TimePoint time);
  void credit_applied_command(TimePoint time);
  // For the flow of repetitions, after a costly fault in another flow.
  void charge_first_repetition(double cost, TimePoint time);

  TokenBucket tokens;
  TokenBucket bonus_tokens;
};

// What each flow has spent on faults, by the installed results and their timestamps. Every member keeps one in memory,
// so that a new leader starts with the debts that its predecessor knew.
class FaultLedger {
 public:
  // `fuel_used` is 0 if it is unknown.
  void record_result(const pb::Command& command, const pb::CommandResult& result, uint64_t fuel_used);
  // The tokens that each flow lacks to a full budget at the Unix time `now_ms`.
  std::map<FlowKey, double> list_spent_tokens(int64_t now_ms) const;
  const FaultedCommands& get_faulted_commands() const { return faulted_commands_; }

 private:
  std::map<FlowKey, FaultBudget> budgets_;  // Each has the capacity 0, so its debt is what the flow has spent.
  FaultBudget::TimePoint last_fault_time_;
  FaultedCommands faulted_commands_;
};

}  // namespace clustermap::replica

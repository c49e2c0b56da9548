#include "replica/fault_budget.h"

#include "replica/outcome.h"

namespace clustermap::replica {
namespace {

constexpr double kTokensPerSecond = 6;
constexpr double kTokensPerAppliedCommand = 0.1;
// The first applied commands of each second earn a whole token more, which pays for some faults with different bodies.
const TokenBucket kBonusTokens{24, 24};
constexpr double kSandboxFailureTokens = 16;
constexpr double kDivergenceTokens = 8;
constexpr double kMemoryExhaustionTokens = 4;  // Page faults use no fuel.
constexpr double kFuelPerToken = 500'000;
constexpr double kMaxExhaustionTokens = 500;
constexpr double kMaxDebtTokens = 30 * kTokensPerSecond;

FaultBudget::TimePoint to_time_point(int64_t unix_time_ms) {
  return FaultBudget::TimePoint(std::chrono::milliseconds(unix_time_ms));
}

}  // namespace

// Approximates the time for which the failure delayed the log. A sandbox failure restarts every worker twice, and a
// divergence once. An ordinary trap takes no longer than a valid command.
double compute_fault_cost(const pb::CommandResult& result, uint64_t fuel_used) {
  if (!result.has_error()) return 0;
  const pb::CommandError& error = result.error();
  const std::string& kind = error.fault().kind();
  if (kind == kSandboxFailure) return kSandboxFailureTokens;
  if (kind == kDivergent) return kDivergenceTokens;
  const double fuel_tokens = std::min(static_cast<double>(fuel_used) / kFuelPerToken, kMaxExhaustionTokens);
  if (kind == "memory_exhausted") return kMemoryExhaustionTokens + fuel_tokens;
  return kind == "fuel_exhausted" || error.code() == ErrorCode::kTimeout ? fuel_tokens : 0;
}

FaultBudget::FaultBudget(double capacity) : tokens(kTokensPerSecond, capacity), bonus_tokens(kBonusTokens) {}

void FaultBudget::charge_tokens(double cost, TimePoint time) {
  tokens.take_tokens(std::min(cost, tokens.get_token_count(time) + kMaxDebtTokens), time);
}

void FaultBudget::credit_applied_command(TimePoint time) {
  tokens.take_tokens(-kTokensPerAppliedCommand - (bonus_tokens.try_take_tokens(1, time) ? 1 : 0), time);
}

// The first repetition waits as it would in the ordinary flow. A debt does not grow, or other bodies could prevent each
// retry.
void FaultBudget::charge_first_repetition(double cost, TimePoint time) {
  if (tokens.get_ready_time(0) <= time) charge_tokens(cost, time);
}

void FaultLedger::record_result(const pb::Command& command, const pb::CommandResult& result, uint64_t fuel_used) {
  const double cost = compute_fault_cost(result, fuel_used == 0 ? command.fuel_limit() : fuel_used);
  const FaultBudget::TimePoint time = to_time_point(result.timestamp_ms());
  const auto is_full = [time](const auto& entry) { return entry.second.tokens.get_ready_time(0) <= time; };
  const auto make_key = [&](FaultClass fault_class) {
    return FlowKey(command.principal(), command.is_priority(), fault_class);
  };
  if (!result.has_error()) {
    faulted_commands_.record_applied_command(result);
    if (budgets_.empty()) return;
    const auto entry = budgets_.find(make_key(faulted_commands_.classify_command(command)));
    if (entry == budgets_.end()) return;
    entry->second.credit_applied_command(time);
    if (is_full(*entry)) budgets_.erase(entry);
  }
  if (cost == 0) return;
  std::erase_if(budgets_, is_full);
  last_fault_time_ = std::max(last_fault_time_, time);
  const auto get_budget = [&](FaultClass fault_class) -> FaultBudget& {
    return budgets_.try_emplace(make_key(fault_class), 0).first->second;
  };
  FaultClass fault_class = faulted_commands_.classify_command(command);
  if (cost > 1 && result.error().has_fault()) {
    if (fault_class != FaultClass::kSameBody) get_budget(FaultClass::kSameBody).charge_first_repetition(cost, time);
    fault_class = faulted_commands_.add_fault(result, command.traits().subject_hash(), fault_class);
  }
  get_budget(fault_class).charge_tokens(cost, time);
}

std::map<FlowKey, double> FaultLedger::list_spent_tokens(int64_t now_ms) const {
  // A clock that is behind the timestamps must not enlarge the debts.
  const FaultBudget::TimePoint now = std::max(to_time_point(now_ms), last_fault_time_);
  std::map<FlowKey, double> spent_tokens;
  for (const auto& [key, budget] : budgets_) {
    if (const double count = budget.tokens.get_token_count(now); count < 0) spent_tokens[key] = -count;
  }
  return spent_tokens;
}

}  // namespace clustermap::replica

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

// Approximates the time for which the failure delayed the log. A sandbox failure restarts every worker twice, and a
// divergence once.
// An ordinary trap takes no longer than a valid command.
double get_token_cost(const pb::CommandError& error, uint64_t fuel) {
  const std::string& kind = error.fault().kind();
  if (kind == kSandboxFailure) return kSandboxFailureTokens;
  if (kind == "divergent") return kDivergenceTokens;
  const double fuel_tokens = std::min(static_cast<double>(fuel) / kFuelPerToken, kMaxExhaustionTokens);
  if (kind == "memory_exhausted") return kMemoryExhaustionTokens + fuel_tokens;
  return kind == "fuel_exhausted" || error.code() == ErrorCode::kTimeout ? fuel_tokens : 0;
}

FaultBudget::TimePoint to_time_point(int64_t unix_time_ms) {
  return FaultBudget::TimePoint(std::chrono::milliseconds(unix_time_ms));
}

}  // namespace

FaultBudget::FaultBudget(double capacity) : tokens(kTokensPerSecond, capacity), bonus_tokens(kBonusTokens) {}

double FaultBudget::charge_result(const pb::CommandResult& result, uint64_t fuel_used, TimePoint time) {
  const double cost = result.has_error() ? get_token_cost(result.error(), fuel_used)
                                         : -kTokensPerAppliedCommand - (bonus_tokens.try_take_tokens(1, time) ? 1 : 0);
  tokens.take_tokens(cost, time);
  return cost;
}

// The first repetition waits as it would in the ordinary flow. A debt does not grow, or other bodies could prevent each
// retry.
void FaultBudget::charge_first_repetition(double cost, TimePoint time) {
  if (tokens.get_ready_time(0) <= time) tokens.take_tokens(cost, time);
}

void FaultLedger::record_result(const pb::Command& command, const pb::CommandResult& result, uint64_t fuel_used) {
  if (!result.has_error()) faulted_commands_.remove_command(result);
  const uint64_t fuel = fuel_used == 0 ? command.fuel_limit() : fuel_used;
  const double fault_cost = result.has_error() ? get_token_cost(result.error(), fuel) : 0;
  if (fault_cost == 0 && budgets_.empty()) return;
  const FaultBudget::TimePoint time = to_time_point(result.timestamp_ms());
  const auto is_full = [time](const auto& entry) { return entry.second.tokens.get_ready_time(0) <= time; };
  if (fault_cost == 0) {
    const auto entry = budgets_.find({command.principal(), command.is_priority(), false});
    if (entry == budgets_.end()) return;
    entry->second.charge_result(result, fuel, time);
    if (is_full(*entry)) budgets_.erase(entry);
    return;
  }
  std::erase_if(budgets_, is_full);
  last_fault_time_ = std::max(last_fault_time_, time);
  const auto get_budget = [&](bool is_repetition) -> FaultBudget& {
    return budgets_.try_emplace({command.principal(), command.is_priority(), is_repetition}, 0).first->second;
  };
  const bool is_repetition = faulted_commands_.contains(command);
  get_budget(is_repetition).charge_result(result, fuel, time);
  if (fault_cost <= 1 || !result.error().has_fault()) return;
  faulted_commands_.add_fault(result);
  if (!is_repetition) get_budget(/*is_repetition=*/true).charge_first_repetition(fault_cost, time);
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

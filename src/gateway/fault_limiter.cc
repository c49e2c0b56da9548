#include "gateway/fault_limiter.h"

#include <algorithm>
#include <cmath>

namespace clustermap::gateway {
namespace {

constexpr double kTokensPerSecond = 6;
constexpr double kTokensPerAppliedCommand = 0.1;
constexpr double kSandboxFailureTokens = 16;
constexpr double kDivergenceTokens = 0.25;
constexpr double kFuelPerToken = 500'000;
constexpr double kMaxExhaustionTokens = 500;

// Approximates the time for which the fault delays the log. A sandbox failure restarts every replica's worker twice.
// An ordinary trap takes no longer than a valid command.
double get_token_cost(const pb::Fault& fault, uint64_t fuel_limit) {
  if (fault.kind() == "sandbox_failure") return kSandboxFailureTokens;
  if (fault.kind() == "divergent") return kDivergenceTokens;
  const bool is_exhaustion = fault.kind() == "fuel_exhausted" || fault.kind() == "memory_exhausted";
  return is_exhaustion ? std::min(static_cast<double>(fuel_limit) / kFuelPerToken, kMaxExhaustionTokens) : 0;
}

}  // namespace

double FaultLimiter::Bucket::get_used_tokens(net::Clock::time_point now) const {
  return std::max(0.0, used_tokens - std::chrono::duration<double>(now - update_time).count() * kTokensPerSecond);
}

void FaultLimiter::record_result(const pb::CommandResult& result, uint64_t fuel_limit, net::Clock::time_point now) {
  const bool is_fault = result.error().has_fault();
  if (!is_fault && (result.has_error() || !buckets_.contains(result.principal()))) return;
  Bucket& bucket = buckets_[result.principal()];
  bucket.used_tokens = bucket.get_used_tokens(now);
  bucket.update_time = now;
  if (!is_fault) {
    bucket.used_tokens -= kTokensPerAppliedCommand;
    if (bucket.used_tokens <= 0) buckets_.erase(result.principal());
  } else if (result.command_index() > bucket.last_fault_index) {  // A retry is not executed again.
    bucket.last_fault_index = result.command_index();
    bucket.used_tokens += get_token_cost(result.error().fault(), fuel_limit);
  }
}

std::chrono::milliseconds FaultLimiter::get_delay(const std::string& principal, net::Clock::time_point now) const {
  const auto entry = buckets_.find(principal);
  if (entry == buckets_.end()) return {};
  const double missing_tokens = std::max(0.0, entry->second.get_used_tokens(now) - burst_);
  return std::chrono::milliseconds(std::lround(std::ceil(1000 * missing_tokens / kTokensPerSecond)));
}

}  // namespace clustermap::gateway

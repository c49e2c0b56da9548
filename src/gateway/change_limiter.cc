#include "gateway/change_limiter.h"

#include <algorithm>

namespace clustermap::gateway {
namespace {

// A fleet that permits a higher rate is not limited.
constexpr double kMaxChangeRate = 5000;
constexpr double kChangeBurstSeconds = 0.25;
constexpr double kMaxChangeDebt = 2 * ChangeLimiter::kPriorityReserve;
constexpr double kCommandBurst = 0.25 * ChangeLimiter::kGuaranteedRate;
constexpr double kMaxCommandDebt = 3 * ChangeLimiter::kGuaranteedRate;
constexpr size_t kMaxRefusedHashCount = 1 << 16;
// Commands that change nothing produce no epoch.
constexpr std::chrono::milliseconds kEstimateTimeout{100};

double to_change_count(size_t byte_count) { return static_cast<double>(byte_count) / ChangeLimiter::kBytesPerChange; }

void take_up_to_debt(TokenBucket& bucket, double token_count, double max_debt, net::Clock::time_point now) {
  bucket.take_tokens(std::min(token_count, bucket.get_token_count(now) + max_debt), now);
}

}  // namespace

void ChangeLimiter::update_capacity(double subscriber_count, size_t gateway_count, net::Clock::time_point now) {
  const double used_count = changes_ ? kChangeBurstSeconds * change_rate_ - changes_->get_token_count(now) : 0;
  change_rate_ = subscriber_count * kMaxChangeRate < relay_capacity_ ? 0 : relay_capacity_ / subscriber_count;
  changes_.reset();
  if (change_rate_ > 0) changes_.emplace(change_rate_, kChangeBurstSeconds * change_rate_).take_tokens(used_count, now);
  gateway_count_ = static_cast<double>(gateway_count);
  for (auto& buckets : principal_commands_) {
    std::erase_if(buckets, [now](const auto& entry) { return entry.second.get_ready_time(kCommandBurst) <= now; });
  }
}

void ChangeLimiter::record_epoch(size_t published_bytes, net::Clock::time_point now) {
  if (changes_) take_up_to_debt(*changes_, to_change_count(published_bytes), kMaxChangeDebt, now);
  unsealed_change_count_ = 0;
}

bool ChangeLimiter::try_admit_command(const pb::Command& command, size_t published_bytes, net::Clock::time_point now) {
  if (!changes_) return true;
  // A dry run that ends in a conflict omits writes that the command may make in the log, so the body is a lower bound.
  const double change_count = to_change_count(std::max({kBytesPerChange, published_bytes, command.body().size()}));
  TokenBucket& commands = principal_commands_[command.is_priority()]
                              .try_emplace(command.principal(), kGuaranteedRate, kCommandBurst)
                              .first->second;
  if (now >= estimate_deadline_) unsealed_change_count_ = 0;
  const double reserve = command.is_priority() ? kPriorityReserve : 0;
  const bool is_admitted =
      commands.get_token_count(now) >= 0 || changes_->get_token_count(now) + reserve >= unsealed_change_count_;
  if (refused_hashes_.size() >= kMaxRefusedHashCount) refused_hashes_.clear();
  if (is_admitted || refused_hashes_.insert(std::hash<std::string>()(command.body())).second) {
    take_up_to_debt(commands, change_count, kMaxCommandDebt, now);
  }
  if (!is_admitted) return false;
  if (unsealed_change_count_ == 0) estimate_deadline_ = now + kEstimateTimeout;
  unsealed_change_count_ += change_count * gateway_count_;
  return true;
}

}  // namespace clustermap::gateway

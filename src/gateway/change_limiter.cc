#include "gateway/change_limiter.h"

#include <algorithm>

namespace clustermap::gateway {
namespace {

// A fleet that permits a higher rate is not limited.
constexpr double kMaxChangeRate = 5000;
constexpr double kChangeBurstSeconds = 0.25;
constexpr double kMaxChangeBacklogSeconds = 10;
constexpr double kCommandBurstSeconds = 0.25;
constexpr double kMaxCommandBacklogSeconds = 3;
// A batch counts as one command for each multiple of this size.
constexpr size_t kBytesPerCommand = 128;
// Commands that change nothing produce no epoch.
constexpr std::chrono::milliseconds kEstimateTimeout{100};

}  // namespace

double ChangeLimiter::Backlog::drain_until(net::Clock::time_point now, double rate) {
  level = std::max(0.0, level - std::chrono::duration<double>(now - update_time).count() * rate);
  update_time = now;
  return level;
}

void ChangeLimiter::update_capacity(double subscriber_count, size_t gateway_count, net::Clock::time_point now) {
  change_rate_ = subscriber_count * kMaxChangeRate < relay_capacity_ ? 0 : relay_capacity_ / subscriber_count;
  gateway_count_ = static_cast<double>(gateway_count);
  for (auto& [principal, backlog] : principal_commands_) backlog.drain_until(now, kGuaranteedRate);
  std::erase_if(principal_commands_, [](const auto& entry) { return entry.second.level == 0; });
}

void ChangeLimiter::record_epoch(size_t change_count, net::Clock::time_point now) {
  const double level = published_changes_.drain_until(now, change_rate_) + static_cast<double>(change_count);
  published_changes_.level = std::min(level, kMaxChangeBacklogSeconds * change_rate_);
  unsealed_change_count_ = 0;
}

bool ChangeLimiter::try_admit_command(const std::string& principal, size_t body_size, net::Clock::time_point now) {
  if (change_rate_ == 0) return true;
  const auto command_count = static_cast<double>(std::max<size_t>(1, body_size / kBytesPerCommand));
  Backlog& commands = principal_commands_[principal];
  const bool is_guaranteed = commands.drain_until(now, kGuaranteedRate) <= kCommandBurstSeconds * kGuaranteedRate;
  commands.level = std::min(commands.level + command_count, kMaxCommandBacklogSeconds * kGuaranteedRate);

  if (now >= estimate_deadline_) unsealed_change_count_ = 0;
  const double change_count = published_changes_.drain_until(now, change_rate_) + unsealed_change_count_;
  if (!is_guaranteed && change_count > kChangeBurstSeconds * change_rate_) return false;
  if (unsealed_change_count_ == 0) estimate_deadline_ = now + kEstimateTimeout;
  unsealed_change_count_ += command_count * gateway_count_;
  return true;
}

}  // namespace clustermap::gateway

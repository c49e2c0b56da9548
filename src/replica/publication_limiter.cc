#include "replica/publication_limiter.h"

#include <cmath>

#include "protocol/daemon_delays.h"

namespace clustermap::replica {
namespace {

using namespace std::chrono_literals;
using paxos::Duration;
using Seconds = std::chrono::duration<double>;

constexpr Duration kUpdateInterval = 25ms;
// A rate that has limited nothing for this long says nothing about the fleet's present capacity.
constexpr Duration kIdleTimeout = 2s;
constexpr double kMinRate = 25 * PublicationLimiter::kBytesPerChange;
constexpr double kMaxRate = 1e9;
constexpr Seconds kBurstDuration = 50ms;
// A larger command would use up the guaranteed rate of the other flows for too long.
constexpr uint64_t kMaxGuaranteedBytes = 16 << 10;
// Per update. Slow start doubles the rate in 100 ms, and has overshot by about a factor of 3 when the delay shows.
constexpr double kSlowStartFactor = 1.19;
constexpr double kSlowStartOvershoot = 3;
// Per update, while no delay is listed.
constexpr double kGrowthFactor = 1.01;
// The error is the logarithm of the target over the delay, and these gains apply to the logarithm of the rate. A queue
// integrates the rate already, so the integral term alone would oscillate.
constexpr double kProportionalGain = 0.5;
constexpr double kIntegralGain = 0.012;

}  // namespace

void PublicationLimiter::record_delays(SourceId source_id, pb::DaemonDelays delays, Duration now) {
  has_daemons_ |= !delays.racks().empty();
  reports_[source_id] = {std::move(delays), now};
}

void PublicationLimiter::advance_time(Duration now) {
  if (balance_ < 0) exhaustion_time_ = now;
  const Seconds elapsed_time = now - std::exchange(now_, now);
  balance_ = std::min(balance_ + rate_ * elapsed_time.count(), rate_ * kBurstDuration.count());
  if (now < update_time_ + kUpdateInterval) return;
  std::erase_if(reports_,
                [now](const auto& entry) { return has_expired(entry.second.delays, now - entry.second.time); });
  DaemonDelaySum sum;
  for (const auto& [source_id, report] : reports_) sum.add_report(report.delays);
  has_daemons_ = !sum.is_empty();
  delay_ms_ = sum.find_limiting_delay_ms();
  update_rate();
  update_time_ = now;
}

void PublicationLimiter::update_rate() {
  const double error = std::log(1.0 * kTargetDelayMs / std::max(delay_ms_, kMinListedDelayMs));
  const double error_change = error - std::exchange(previous_error_, error);
  if (error >= 0 && now_ >= exhaustion_time_ + kIdleTimeout) {
    rate_ = kInitialRate;
    is_slow_start_ = true;
    return;
  }
  // A rate that is not used up is not tested, so it does not grow.
  if (error >= 0 && exhaustion_time_ < update_time_) return;
  double factor =
      std::exp(kProportionalGain * error_change) * (delay_ms_ == 0 ? kGrowthFactor : std::exp(kIntegralGain * error));
  if (is_slow_start_) {
    is_slow_start_ = delay_ms_ == 0;
    factor = is_slow_start_ ? kSlowStartFactor : 1 / kSlowStartOvershoot;
  }
  rate_ = std::clamp(rate_ * factor, kMinRate, kMaxRate);
}

bool PublicationLimiter::is_guaranteed(const TokenBucket& flow_bucket, uint64_t published_bytes) const {
  const TokenBucket::Clock::time_point now(now_);
  return published_bytes <= kMaxGuaranteedBytes && flow_bucket.get_ready_time(0) <= now &&
         guaranteed_bucket_.get_ready_time(0) <= now;
}

bool PublicationLimiter::can_admit(const TokenBucket& flow_bucket, uint64_t published_bytes) const {
  return !has_daemons_ || balance_ >= 0 || is_guaranteed(flow_bucket, published_bytes);
}

void PublicationLimiter::charge_command(TokenBucket& flow_bucket, uint64_t published_bytes) {
  if (!has_daemons_) return;
  const auto byte_count = static_cast<double>(published_bytes);
  if (is_guaranteed(flow_bucket, published_bytes)) {
    flow_bucket.take_tokens(byte_count, TokenBucket::Clock::time_point(now_));
    guaranteed_bucket_.take_tokens(byte_count, TokenBucket::Clock::time_point(now_));
  } else {
    balance_ -= byte_count;
  }
}

}  // namespace clustermap::replica

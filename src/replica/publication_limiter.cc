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
// The interval after a batch grows with its size, so that a few concurrent writers lose little.
constexpr Seconds kBatchIntervalPerByte = Seconds(1ms) / PublicationLimiter::kBytesPerChange;
constexpr Seconds kMaxBatchInterval = 25ms;
// A batch may start late, with the next tick.
constexpr Seconds kMaxBalanceDuration = 2 * kMaxBatchInterval;
constexpr Duration kDaemonReportTimeout = kDaemonDelayInterval + 200ms;
constexpr double kTargetDelayFactor = 2;
constexpr double kMaxTargetDelayMs = 100;
// The weight of one update in the normal delay, which then follows a change within a few seconds.
constexpr double kNormalDelayGain = 0.02;
// A larger command would use up the guaranteed rate of the other flows for too long.
constexpr uint64_t kMaxGuaranteedBytes = 16 << 10;
// Per update. Slow start doubles the rate in 100 ms, and ends when the delay reaches this part of the target.
constexpr double kSlowStartFactor = 1.19;
constexpr double kSlowStartEndRatio = 0.75;
constexpr double kSlowStartOvershoot = 2;
// The error is the logarithm of the target over the delay, and these gains apply to the logarithm of the rate. A queue
// integrates the rate already, so the integral term alone would oscillate.
constexpr double kProportionalGain = 0.3;
constexpr double kIntegralGain = 0.03;
// A daemon turns stale at a delay of 3 s. The answers that measure a rack's delay are late by that delay.
constexpr uint32_t kRackTargetDelayMs = 150;
// A host with a backlog looks stalled, above all to a relay that it has just switched to. A rack that was slow
// therefore counts as slow for this long, while it lags.
constexpr Duration kSlowRackTimeout = 10s;
// Per update, while that delay is above or below the target.
constexpr double kRackDecreaseFactor = 0.85;
constexpr double kRackIncreaseFactor = 1.015;
// A rack's relay may lie, so it can reduce bulk writers no further than this.
constexpr double kMinRackRate = PublicationLimiter::kGuaranteedRate;

}  // namespace

void PublicationLimiter::record_delays(SourceId source_id, pb::DaemonDelays delays, Duration now) {
  reports_[source_id] = {std::move(delays), now};
}

void PublicationLimiter::advance_time(Duration now) {
  now_ = now;
  if (balance_ < 0) exhaustion_time_ = now;
  if (balance_ < 0 || batch_bytes_ > 0) bulk_time_ = now;
  const Seconds batch_interval =
      balance_ < 0 ? kMaxBatchInterval : std::min(batch_bytes_ * kBatchIntervalPerByte, kMaxBatchInterval);
  if (now - batch_time_ >= batch_interval) start_batch();
  if (daemon_report_time_ && now < update_time_ + kUpdateInterval) return;
  update_delay();
  update_normal_delay();
  update_rate();
  update_rack_rate();
  update_time_ = now;
}

void PublicationLimiter::start_batch() {
  const Seconds elapsed_time = now_ - std::exchange(batch_time_, now_);
  balance_ = std::min(balance_ + get_rate() * elapsed_time.count(), get_rate() * kMaxBalanceDuration.count());
  batch_bytes_ = 0;
}

void PublicationLimiter::update_delay() {
  std::erase_if(reports_,
                [this](const auto& entry) { return has_expired(entry.second.delays, now_ - entry.second.time); });
  DaemonDelaySum sum;
  for (const auto& [source_id, report] : reports_) sum.add_report(report.delays);
  if (!sum.is_empty() || !daemon_report_time_) daemon_report_time_ = now_;
  has_daemons_ = now_ < *daemon_report_time_ + kDaemonReportTimeout;
  delay_ms_ = sum.find_limiting_delay_ms();
  for (const uint64_t rack_hash : sum.list_slow_racks(kRackTargetDelayMs)) slow_rack_times_[rack_hash] = now_;
  std::erase_if(slow_rack_times_, [this](const auto& entry) { return now_ >= entry.second + kSlowRackTimeout; });
  has_slow_rack_ = std::ranges::any_of(slow_rack_times_, [&](const auto& entry) {
    return entry.second == now_ || sum.is_rack_lagging(entry.first, kRackTargetDelayMs);
  });
}

// A delay that remains when bulk writes are fewer than the normal ones counts as normal too. Otherwise a burst would
// starve if the network slowed during it, or if it began before this leadership. That measurement continues while the
// rate recovers, or it would end as soon as the target had reached the delay.
void PublicationLimiter::update_normal_delay() {
  if (rate_ <= kGuaranteedRate) low_rate_end_time_ = now_ + kIdleTimeout;
  if (now_ >= bulk_time_ + kIdleTimeout || now_ < low_rate_end_time_) {
    normal_delay_ms_ += kNormalDelayGain * (std::min<double>(delay_ms_, kMaxTargetDelayMs) - normal_delay_ms_);
  }
}

void PublicationLimiter::update_rate() {
  const double target_delay_ms =
      std::min(kTargetDelayFactor * std::max<double>(normal_delay_ms_, kMinListedDelayMs), kMaxTargetDelayMs);
  const double delay_ratio = std::max(delay_ms_, kMinListedDelayMs) / target_delay_ms;
  const double error = -std::log(delay_ratio);
  const double error_change = error - std::exchange(previous_error_, error);
  if (error >= 0 && now_ >= bulk_time_ + kIdleTimeout) {
    rate_ = kInitialRate;
    is_slow_start_ = true;
    return;
  }
  double factor = std::exp(kProportionalGain * error_change + kIntegralGain * error);
  if (is_slow_start_) {
    is_slow_start_ = delay_ratio < kSlowStartEndRatio;
    factor = is_slow_start_ ? kSlowStartFactor : 1 / kSlowStartOvershoot;
  }
  // A rate that is not used up is not tested, so it does not grow.
  if (error >= 0 && (exhaustion_time_ < update_time_ || rack_rate_ < rate_)) return;
  rate_ = std::clamp(rate_ * factor, kMinRate, kMaxRate);
}

void PublicationLimiter::update_rack_rate() {
  if (has_slow_rack_) {
    // Slow start has ignored this rack, so `rate_` may be many times its capacity.
    if (std::isinf(rack_rate_)) rack_rate_ = kInitialRate;
    rack_rate_ = std::max(get_rate() * kRackDecreaseFactor, kMinRackRate);
  } else if (now_ >= bulk_time_ + kIdleTimeout) {
    rack_rate_ = std::numeric_limits<double>::infinity();
  } else if (rack_rate_ < rate_) {
    rack_rate_ *= kRackIncreaseFactor;
  }
}

bool PublicationLimiter::is_guaranteed(const TokenBucket& flow_bucket, uint64_t published_bytes) const {
  // A flow that has used up its tokens gets the next ones with a batch.
  const TokenBucket::Clock::time_point time(batch_time_);
  return published_bytes <= kMaxGuaranteedBytes && flow_bucket.get_ready_time(0) <= time &&
         guaranteed_bucket_.get_ready_time(0) <= time;
}

bool PublicationLimiter::can_admit(const TokenBucket& flow_bucket, uint64_t published_bytes,
                                   Duration arrival_time) const {
  return !has_daemons_ || (balance_ >= 0 && arrival_time <= batch_time_) || is_guaranteed(flow_bucket, published_bytes);
}

void PublicationLimiter::charge_command(TokenBucket& flow_bucket, uint64_t published_bytes) {
  if (!has_daemons_) return;
  const auto byte_count = static_cast<double>(published_bytes);
  if (is_guaranteed(flow_bucket, published_bytes)) {
    flow_bucket.take_tokens(byte_count, TokenBucket::Clock::time_point(batch_time_));
    guaranteed_bucket_.take_tokens(byte_count, TokenBucket::Clock::time_point(batch_time_));
  } else {
    balance_ -= byte_count;
    batch_bytes_ += byte_count;
  }
}

}  // namespace clustermap::replica

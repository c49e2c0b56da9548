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
// A larger command would use up a rate that it shares with small ones for too long.
constexpr uint64_t kMaxSmallBytes = 16 << 10;
// Per update. Slow start doubles the rate in 100 ms, and ends when the delay reaches this part of the target.
constexpr double kSlowStartFactor = 1.19;
constexpr double kSlowStartEndRatio = 0.75;
constexpr double kSlowStartOvershoot = 2;
// The error is the logarithm of the target over the delay, and these gains apply to the logarithm of the rate. A queue
// integrates the rate already, so the integral term alone would oscillate.
constexpr double kProportionalGain = 0.3;
constexpr double kIntegralGain = 0.03;
// Above this delay a queue is growing, so the rate falls at least by this factor per update, down to the guaranteed
// one.
constexpr uint32_t kOverloadDelayMs = 150;
constexpr double kOverloadFactor = 0.85;
// A flow's steady rate is this multiple of its mean over about kMeanDuration.
constexpr double kSteadyHeadroom = 1.5;
constexpr Seconds kMeanDuration = 4s;
constexpr Duration kSteadyBurstDuration = 250ms;
// Small commands count toward the means only once the loop has not limited them for this long.
constexpr Duration kLearningDelay = 500ms;
// Above this delay the steady rates fall too, by a factor of e per second for each kDecayDelayMs of the excess.
constexpr double kMaxSteadyDelayMs = 250;
constexpr double kDecayDelayMs = 100;
// A member is ignored only if the others feed one in this many connections, and so show the state of the fleet.
constexpr uint64_t kConnectionsPerRemainingOne = 5;

}  // namespace

void PublicationLimiter::record_delays(SourceId source_id, pb::DaemonDelays delays, Duration now) {
  reports_[source_id] = {std::move(delays), now};
}

void PublicationLimiter::advance_time(Duration now) {
  now_ = now;
  const bool is_exhausted = std::min(small_balance_, large_balance_) < 0;
  if (is_exhausted) exhaustion_time_ = bulk_time_ = now;
  if (small_balance_ < 0) small_exhaustion_time_ = now;
  const Seconds batch_interval =
      is_exhausted ? kMaxBatchInterval : std::min(batch_bytes_ * kBatchIntervalPerByte, kMaxBatchInterval);
  if (now - batch_time_ >= batch_interval) start_batch();
  if (daemon_report_time_ && now < update_time_ + kUpdateInterval) return;
  update_delay();
  update_normal_delay();
  update_rate();
  update_decay();
  update_time_ = now;
}

void PublicationLimiter::start_batch() {
  const Seconds elapsed_time = now_ - std::exchange(batch_time_, now_);
  for (double* balance : {&small_balance_, &large_balance_})
    *balance = std::min(*balance + rate_ * elapsed_time.count(), rate_ * kMaxBalanceDuration.count());
  batch_bytes_ = 0;
}

void PublicationLimiter::update_delay() {
  std::erase_if(reports_,
                [this](const auto& entry) { return has_expired(entry.second.delays, now_ - entry.second.time); });
  const auto sum_reports = [this](std::optional<uint32_t> ignored_member_id) {
    DaemonDelaySum sum;
    for (const auto& [source_id, report] : reports_) {
      if (source_id.first != ignored_member_id) sum.add_report(report.delays);
    }
    return sum;
  };
  const DaemonDelaySum sum = sum_reports(std::nullopt);
  if (!sum.is_empty() || !daemon_report_time_) daemon_report_time_ = now_;
  has_daemons_ = now_ < *daemon_report_time_ + kDaemonReportTimeout;
  delay_ms_ = sum.find_limiting_delay_ms();
  // A member is ignored in place of the worst rack. Without both, a small fleet would show its overload late.
  std::optional<uint32_t> member_id;
  for (const auto& [source_id, report] : reports_) {
    if (delay_ms_ == 0 || std::exchange(member_id, source_id.first) == source_id.first) continue;
    const DaemonDelaySum rest = sum_reports(member_id);
    if (kConnectionsPerRemainingOne * rest.count_connections() >= sum.count_connections())
      delay_ms_ = std::min(delay_ms_, rest.find_limiting_delay_ms(/*ignores_worst_rack=*/false));
  }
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
    factor = is_slow_start_ ? kSlowStartFactor : 1 / std::max(kSlowStartOvershoot, delay_ratio);
  }
  // A long delay has also cut the steady rates, so their flows need this rate until they have been learned again.
  is_recovering_ = delay_ms_ > kMaxSteadyDelayMs || (is_recovering_ && rate_ < kInitialRate);
  if (is_recovering_ && delay_ratio < kSlowStartEndRatio) factor = std::max(factor, kSlowStartFactor);
  if (delay_ms_ > kOverloadDelayMs && rate_ > kGuaranteedRate) factor = std::min(factor, kOverloadFactor);
  // A rate that is not used up is not tested, so it does not grow.
  if (error >= 0 && exhaustion_time_ < update_time_) return;
  rate_ = std::clamp(rate_ * factor, kMinRate, kMaxRate);
}

// While the loop limits small commands, the means neither rise nor fall, unless the delay is long.
void PublicationLimiter::update_decay() {
  const Seconds elapsed_time = std::min<Duration>(now_ - update_time_, kLearningDelay);
  is_learning_ = previous_error_ >= 0 && now_ >= small_exhaustion_time_ + kLearningDelay;
  if (is_learning_) decay_ += elapsed_time / kMeanDuration;
  decay_ += elapsed_time.count() * std::max(delay_ms_ - kMaxSteadyDelayMs, 0.0) / kDecayDelayMs;
}

double PublicationLimiter::get_mean_rate(const Flow& flow) const {
  return flow.mean_rate_ * std::exp(flow.decay_ - decay_);
}

bool PublicationLimiter::is_guaranteed(const Flow& flow, uint64_t published_bytes) const {
  // A flow that has used up its tokens gets the next ones with a batch.
  const TokenBucket::Clock::time_point time(batch_time_);
  return published_bytes <= kMaxSmallBytes && flow.guaranteed_bucket_.get_ready_time(0) <= time &&
         guaranteed_bucket_.get_ready_time(0) <= time;
}

bool PublicationLimiter::is_steady(const Flow& flow, uint64_t published_bytes) const {
  const double max_bytes = kSteadyHeadroom * get_mean_rate(flow) * Seconds(kSteadyBurstDuration).count();
  return published_bytes <= kMaxSmallBytes && flow.steady_time_ <= batch_time_ &&
         static_cast<double>(published_bytes) <= max_bytes;
}

bool PublicationLimiter::can_admit(const Flow& flow, uint64_t published_bytes, Duration arrival_time) const {
  if (!has_daemons_ || is_guaranteed(flow, published_bytes)) return true;
  const double balance = published_bytes <= kMaxSmallBytes ? small_balance_ : large_balance_;
  return arrival_time <= batch_time_ && (balance >= 0 || is_steady(flow, published_bytes));
}

void PublicationLimiter::charge_command(Flow& flow, uint64_t published_bytes) {
  if (!has_daemons_) return;
  const auto byte_count = static_cast<double>(published_bytes);
  const bool is_small = published_bytes <= kMaxSmallBytes;
  flow.mean_rate_ = get_mean_rate(flow);
  flow.decay_ = decay_;
  if (is_guaranteed(flow, published_bytes)) {
    flow.guaranteed_bucket_.take_tokens(byte_count, TokenBucket::Clock::time_point(batch_time_));
    guaranteed_bucket_.take_tokens(byte_count, TokenBucket::Clock::time_point(batch_time_));
    return;
  }
  batch_bytes_ += byte_count;
  if (is_steady(flow, published_bytes)) {
    flow.steady_time_ = std::max(flow.steady_time_, batch_time_ - kSteadyBurstDuration) +
                        duration_cast<Duration>(Seconds(byte_count / (kSteadyHeadroom * flow.mean_rate_)));
  } else {
    (is_small ? small_balance_ : large_balance_) -= byte_count;
    bulk_time_ = now_;
  }
  if (is_small && is_learning_) flow.mean_rate_ += byte_count / kMeanDuration.count();
}

}  // namespace clustermap::replica

#include "feed/publisher/round_controller.h"

#include <algorithm>
#include <cmath>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

// A write may wait for `base_delay`, and for as long as `write_count` writes take at the present rate.
struct QueueLimit {
  double write_count;
  Seconds base_delay;
  // Beyond `client_interval`, a round grows only while the queueing delay exceeds this part of it.
  double round_fraction;
};

constexpr QueueLimit kRemoteQueueLimit{.write_count = 32, .base_delay = 0ms, .round_fraction = 0.25};
// A member's Paxos messages wait in the same queue as its writes to other machines. The relays of a few racks do not
// fill it, and pacing them would delay every subscriber.
constexpr int64_t kMaxSmallFanOut = 32;
constexpr QueueLimit kMemberLinkQueueLimit{.write_count = 8, .base_delay = 0ms, .round_fraction = 0.1};
// A process waits for about one time slice even on a machine with spare CPU.
constexpr QueueLimit kLocalQueueLimit{.write_count = 16, .base_delay = 3ms, .round_fraction = 0.5};
// A queue in the network delays every write, and the median ignores slow or distant machines. A machine that is short
// of CPU still runs most woken processes at once, so for local receivers the shortage shows only in the tail.
constexpr double kRemoteQuantile = 0.5;
constexpr double kLocalQuantile = 0.9;
constexpr size_t kMinSampleCount = 5;
// The logarithm of the round changes by this times the error. The error is bounded above, because a large epoch delays
// a few rounds whatever their length, and the last subscriber would pay for a longer one afterwards.
constexpr double kGain = 0.08;
constexpr double kMaxError = 0.7;
constexpr double kMinError = -4;
// Less than a write takes, so the round goes out at once.
constexpr double kMinWriteSpacing = 5e-6;
// A few slow receivers cannot be slow because of the write rate.
constexpr double kMaxWriteSpacing = 2e-3;
// Local receivers also wait for work that no round shortens, such as handshakes and snapshots, so their delay raises
// the spacing at once only to about the cost of a wakeup.
constexpr double kMaxLocalJumpSpacing = 100e-6;
// Confirmations go with the rounds, and a subscriber whose confirmation is late turns stale.
constexpr Duration kMaxRoundTime = 800ms;
// Without reports, a rate that the slowest links carry.
constexpr Duration kUnmeasuredWriteSpacing = 200us;
constexpr Seconds kWriteRateTimeConstant = 200ms;

}  // namespace

void RoundController::count_downstream(const Downstream& downstream, int change) {
  downstream_count_ += change;
  if (!downstream.delivery.is_reported) unmeasured_count_ += change;
}

void RoundController::update_round_time(TimePoint now) {
  const Seconds elapsed_time = now - std::exchange(count_time_, now);
  const uint64_t write_count = context_.counters.write_count;
  const auto added_count = static_cast<double>(write_count - std::exchange(counted_write_count_, write_count));
  write_rate_ =
      (write_rate_ * kWriteRateTimeConstant.count() + added_count) / (kWriteRateTimeConstant + elapsed_time).count();

  if (samples_.size() < kMinSampleCount) return;
  const bool is_mostly_local = 2 * std::ranges::count_if(samples_, &Sample::is_local) > std::ssize(samples_);
  const double rank = (is_mostly_local ? kLocalQuantile : kRemoteQuantile) * static_cast<double>(samples_.size());
  const auto sample = samples_.begin() + static_cast<ptrdiff_t>(rank);
  std::ranges::nth_element(samples_, sample, {}, &Sample::error);
  const Sample previous = std::exchange(previous_sample_, *sample);
  const auto count = static_cast<double>(std::max<int64_t>(downstream_count_, 1));
  write_spacing_ *= std::exp(kGain * std::clamp(sample->error, kMinError, kMaxError));
  // The gain is too low for a sudden overload. A round that is shorter than a lasting queue only adds to it.
  if (sample->error > 0 && previous.error > 0) {
    const double queue_spacing = std::min(sample->delay_seconds, previous.delay_seconds) / count;
    const double max_jump_spacing = is_mostly_local ? kMaxLocalJumpSpacing : kMaxWriteSpacing;
    write_spacing_ = std::max(write_spacing_, std::min(queue_spacing, max_jump_spacing));
  }
  const double max_spacing = std::clamp(Seconds(kMaxRoundTime).count() / count, kMinWriteSpacing, kMaxWriteSpacing);
  write_spacing_ = std::clamp(write_spacing_, kMinWriteSpacing, max_spacing);
  samples_.clear();
}

void RoundController::add_sample(const Downstream& downstream, Duration queueing_delay) {
  const bool protects_paxos = context_.settings.relay_name.empty() && downstream_count_ > kMaxSmallFanOut;
  const QueueLimit& remote_limit = protects_paxos ? kMemberLinkQueueLimit : kRemoteQueueLimit;
  const QueueLimit& limit = downstream.is_local ? kLocalQueueLimit : remote_limit;
  const auto count = static_cast<double>(std::max<int64_t>(downstream_count_, 1));
  const double round_time = write_spacing_ * count;
  const double interval = Seconds(context_.settings.client_interval).count();
  // A rare epoch is still a burst of `count` writes, so it is judged as one round in each interval. Writes beyond the
  // rounds, such as those to standbys, are left out, or a small change of the delay would change the round by much.
  const double write_rate = std::clamp(write_rate_, count / std::max(interval, round_time), count / round_time);
  const double max_delay = std::max(limit.base_delay.count() + limit.write_count / write_rate,
                                    round_time >= interval ? limit.round_fraction * round_time : 0);
  const double delay_seconds = Seconds(std::max<Duration>(queueing_delay, 1us)).count();
  samples_.push_back({std::log(delay_seconds / max_delay), delay_seconds, downstream.is_local});
}

Duration RoundController::get_round_time() const {
  const Seconds round_time(write_spacing_ * static_cast<double>(downstream_count_));
  return std::max(std::chrono::duration_cast<Duration>(round_time),
                  std::min<Duration>(kUnmeasuredWriteSpacing * unmeasured_count_, context_.settings.client_interval));
}

}  // namespace clustermap::feed

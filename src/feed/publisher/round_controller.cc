#include "feed/publisher/round_controller.h"

#include <algorithm>
#include <cmath>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

// The relays of a few racks do not fill a member's link, and pacing them would delay every subscriber.
constexpr int64_t kMaxSmallFanOut = 32;
constexpr size_t kMinSampleCount = 5;
// After this many updates without samples the round decays, so that the next epoch does not pay for a past overload.
// The pause between two rounds is shorter.
constexpr int64_t kMaxIdleUpdateCount = 8;
// The logarithm of the round changes by this times the error, which is the logarithm of the delay over its limit.
constexpr double kGain = 0.08;
// A large epoch delays a few rounds whatever their length, and the last subscriber would pay for a longer one
// afterwards.
constexpr double kMaxError = 0.7;
// The delay is small until just below saturation, so its size does not tell the reserve. The lower bound of the error
// therefore falls by this step with each consecutive update within the limit, down to kMinError.
constexpr double kErrorStep = -0.3;
constexpr double kMinError = -4;
// Less than a write takes, so the round goes out at once.
constexpr Duration kMinWriteSpacing = 5us;
// About the CPU time that a write costs an agent. Agents on this machine get at most one core's work from each relay
// process, because their delay stays small while they take the time of busier processes.
constexpr Duration kMinLocalAgentSpacing = 180us;
// A few slow receivers cannot be slow because of the write rate.
constexpr Duration kMaxWriteSpacing = 2ms;
// Confirmations go with the rounds, and a subscriber whose confirmation is late turns stale.
constexpr Duration kMaxRoundTime = 800ms;
// Without reports, a rate that the slowest links carry.
constexpr Duration kUnmeasuredWriteSpacing = 200us;

}  // namespace

// A write may wait for `base_delay`, and for the shorter of `write_count` writes and `round_fraction` of a round.
// Without that fraction, many small relays that share a bottleneck would each permit themselves a whole round.
struct RoundController::QueueLimit {
  // A queue in the network delays every write, and the median ignores slow or distant machines.
  double quantile = 0.5;
  Seconds base_delay;
  double write_count;
  double round_fraction = 0.25;
  // Beyond `client_interval`, a round grows only while the queueing delay also exceeds this part of it.
  double stretch_fraction;
  // A lasting delay raises the spacing at once, to at most this.
  Seconds max_jump_spacing = kMaxWriteSpacing;
};

void RoundController::count_downstream(const Downstream& downstream, int change) {
  downstream_count_ += change;
  if (downstream.is_local) local_count_ += change;
  if (downstream.is_local && downstream.identity.kind == Identity::Kind::kAgent) local_agent_count_ += change;
  if (!downstream.delivery.is_reported) unmeasured_count_ += change;
}

RoundController::QueueLimit RoundController::get_queue_limit() const {
  // A machine that is short of CPU still runs most woken processes at once, so the shortage shows only in the tail.
  // Local receivers also wait for work that no round shortens, so the jump ends at about the cost of a wakeup.
  if (2 * local_count_ > downstream_count_) {
    return {.quantile = 0.9,
            .base_delay = 2ms,
            .write_count = 8,
            .round_fraction = 0.15,
            .stretch_fraction = 0.5,
            .max_jump_spacing = 100us};
  }
  // A member's Paxos messages wait in the same queue as its writes to other machines.
  if (settings_.relay_name.empty() && downstream_count_ > kMaxSmallFanOut) {
    return {.base_delay = 500us, .write_count = 16, .stretch_fraction = 0.1};
  }
  // An ordinary host delays a process by several milliseconds at any write rate.
  return {.base_delay = 16ms, .write_count = 32, .stretch_fraction = 0.25};
}

void RoundController::update_round_time() {
  if (delays_.size() < kMinSampleCount) {
    if (++idle_update_count_ > kMaxIdleUpdateCount && write_spacing_ > kInitialWriteSpacing) {
      write_spacing_ = std::max(write_spacing_ * std::exp(kGain * kMinError), kInitialWriteSpacing);
    }
    return;
  }
  idle_update_count_ = 0;
  const QueueLimit limit = get_queue_limit();
  const auto sample = delays_.begin() + static_cast<ptrdiff_t>(limit.quantile * static_cast<double>(delays_.size()));
  std::ranges::nth_element(delays_, sample);
  const Seconds delay = std::max<Duration>(*sample, 1us);
  const Seconds lasting_delay = std::min(delay, std::exchange(previous_delay_, delay));
  delays_.clear();

  const auto count = static_cast<double>(std::max<int64_t>(downstream_count_, 1));
  const Seconds round_time = write_spacing_ * count;
  const Seconds max_delay = limit.base_delay + round_time * std::min(limit.write_count / count, limit.round_fraction);
  uncongested_update_count_ = delay > max_delay ? 0 : uncongested_update_count_ + 1;
  const auto compute_round_time = [&](Seconds target_delay, double min_error) {
    const Seconds time =
        round_time * std::exp(kGain * std::clamp(std::log(delay / target_delay), min_error, kMaxError));
    // The gain is too low for a sudden overload. A round that is shorter than a lasting queue only adds to it.
    return lasting_delay > target_delay ? std::max(time, std::min(lasting_delay, limit.max_jump_spacing * count))
                                        : time;
  };
  const Seconds paced_time =
      compute_round_time(max_delay, std::max(kMinError, kErrorStep * static_cast<double>(uncongested_update_count_)));
  const Seconds stretched_time =
      compute_round_time(std::max(max_delay, limit.stretch_fraction * round_time), kMinError);
  // A delay between the two limits holds the round at the interval.
  Seconds next_time = std::max(std::min<Seconds>(paced_time, settings_.client_interval), stretched_time);
  // While downstreams join, probes wait behind handshakes and snapshots, which no round shortens.
  const bool has_grown = std::exchange(previous_downstream_count_, downstream_count_) < downstream_count_;
  next_time = std::min(next_time, has_grown ? std::min<Seconds>(round_time, kMaxRoundTime) : kMaxRoundTime);
  next_time = std::max<Seconds>(
      next_time, std::min<Seconds>(kMinLocalAgentSpacing * local_agent_count_, settings_.client_interval));
  // A rack's relay feeds only half of the rack's agents.
  const Duration max_spacing = settings_.relay_name.empty() ? kMaxWriteSpacing : 2 * kMaxWriteSpacing;
  write_spacing_ = std::clamp<Seconds>(next_time / count, kMinWriteSpacing, max_spacing);
}

Duration RoundController::get_round_time() const {
  return std::max(std::min(std::chrono::duration_cast<Duration>(write_spacing_ * downstream_count_), kMaxRoundTime),
                  std::min<Duration>(kUnmeasuredWriteSpacing * unmeasured_count_, settings_.client_interval));
}

}  // namespace clustermap::feed

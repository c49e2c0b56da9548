#include "feed/publisher/round_controller.h"

#include <algorithm>
#include <cmath>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

struct QueueLimit {
  double write_count;
  // Beyond `client_interval`, a round grows only while the queueing delay exceeds this part of it.
  double round_fraction;
};

constexpr QueueLimit kQueueLimit{.write_count = 32, .round_fraction = 0.25};
// A member's Paxos messages wait in the same queue as its writes to other machines.
constexpr QueueLimit kMemberLinkQueueLimit{.write_count = 8, .round_fraction = 0.05};
// The median of this many samples ignores a few stalled or distant receivers.
constexpr size_t kMinSampleCount = 5;
constexpr double kMaxError = 4;
// The logarithm of the round changes by this times the error. The part of the error that is above 1 in two consecutive
// updates is no noise, and has the larger gain: a queue grows by several times the time that the loop takes to react.
constexpr double kGain = 0.08;
constexpr double kPersistentErrorGain = 0.25;
// Less than a write takes, so the round goes out at once.
constexpr double kMinWriteSpacing = 5e-6;
// A few slow receivers cannot be slow because of the write rate.
constexpr double kMaxWriteSpacing = 2e-3;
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

  if (errors_.size() < kMinSampleCount) return;
  const auto median = errors_.begin() + std::ssize(errors_) / 2;
  std::ranges::nth_element(errors_, median);
  const double error = std::clamp(*median, -kMaxError, kMaxError);
  errors_.clear();
  const auto [low_error, high_error] = std::minmax({error, std::exchange(previous_error_, error)});
  const double persistent_error = std::max(low_error - 1, 0.0) + std::min(high_error + 1, 0.0);
  const double factor = std::exp(kGain * error + kPersistentErrorGain * persistent_error);
  const double max_spacing =
      Seconds(kMaxRoundTime).count() / static_cast<double>(std::max<int64_t>(downstream_count_, 1));
  write_spacing_ = std::clamp(write_spacing_ * factor, kMinWriteSpacing,
                              std::clamp(max_spacing, kMinWriteSpacing, kMaxWriteSpacing));
}

void RoundController::add_sample(const Downstream& downstream, Duration queueing_delay) {
  const bool shares_member_link = context_.settings.relay_name.empty() && !downstream.is_local;
  const QueueLimit& limit = shares_member_link ? kMemberLinkQueueLimit : kQueueLimit;
  const auto count = static_cast<double>(std::max<int64_t>(downstream_count_, 1));
  const double round_time = write_spacing_ * count;
  const double interval = Seconds(context_.settings.client_interval).count();
  // A rare epoch is still a burst of `count` writes, so it is judged as one round in each interval.
  const double write_rate = std::max(write_rate_, count / std::max(interval, round_time));
  const double max_delay =
      std::max(limit.write_count / write_rate, round_time >= interval ? limit.round_fraction * round_time : 0);
  errors_.push_back(std::log(Seconds(std::max<Duration>(queueing_delay, 1us)).count() / max_delay));
}

Duration RoundController::get_round_time() const {
  const Seconds round_time(write_spacing_ * static_cast<double>(downstream_count_));
  return std::max(std::chrono::duration_cast<Duration>(round_time),
                  std::min<Duration>(kUnmeasuredWriteSpacing * unmeasured_count_, context_.settings.client_interval));
}

}  // namespace clustermap::feed

#include "feed/publisher/write_budget.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

// How much unused budget accumulates, so that a cluster of commands in a light load goes out without waiting.
constexpr Duration kMaxCredit = 30ms;
// One long preemption must not suspend early writes for longer than this.
constexpr Duration kMaxDebt = 20ms;
constexpr double kAveragedWriteCount = 4096;
// The range of the minimum round time.
constexpr Duration kShortestLimitedRound = 5ms;
constexpr Duration kLongestLimitedRound = 100ms;
// A few local receivers cannot be the cause of the load, and remote ones never are.
constexpr Duration kMaxLimitedTimePerWrite = 1ms;
// A saturated machine starts from this, which spares it the steps up from kShortestLimitedRound.
constexpr Duration kSaturatedTimePerWrite = 100us;
// The relative change of that time for each unit of idle fraction below the minimum. Above 1 it overshoots.
constexpr double kIdleGain = 0.7;
// A machine with less than this part of its minimum idle time does not show its whole deficit, so up to
// kSaturationStep is added to the change.
constexpr double kSaturatedIdlePart = 0.3;
constexpr double kSaturationStep = 0.3;

Duration scale_duration(Duration duration, double factor) {
  return std::chrono::duration_cast<Duration>(duration * factor);
}

}  // namespace

void WriteBudget::record_idle_fraction(double idle_fraction) {
  if (share_ == 0 || min_idle_fraction_ == 0) return;
  const double saturation = std::max(0.0, 1 - idle_fraction / (kSaturatedIdlePart * min_idle_fraction_));
  // One large epoch saturates the machine for one sample. A longer round would outlast it by a second.
  if (!std::exchange(was_saturated_, saturation > 0) && saturation > 0 && min_round_time_ > Duration()) return;
  const double factor = std::exp(kIdleGain * (min_idle_fraction_ - idle_fraction) + kSaturationStep * saturation);
  const Duration saturated_time = scale_duration(kSaturatedTimePerWrite * local_receiver_count_, saturation);
  const Duration round_time =
      scale_duration(std::max({min_round_time_, saturated_time, kShortestLimitedRound}), factor);
  min_round_time_ = round_time < kShortestLimitedRound ? Duration() : std::min(round_time, kLongestLimitedRound);
}

Duration WriteBudget::get_min_round_time() const {
  return std::min(min_round_time_, kMaxLimitedTimePerWrite * local_receiver_count_);
}

void WriteBudget::charge_slice(const Slice& slice, TimePoint end_time) {
  if (share_ == 0) return;
  const Duration own_cost = scale_duration(slice.elapsed_time, slice.cost_factor / share_);
  const double round_fraction =
      static_cast<double>(slice.round_write_count) / static_cast<double>(std::max<size_t>(slice.round_size, 1));
  const Duration cost = std::max(own_cost, scale_duration(get_min_round_time(), round_fraction));
  empty_time_ = std::min(std::max(empty_time_, end_time - slice.elapsed_time - kMaxCredit) + cost,
                         end_time + scale_duration(kMaxDebt, slice.cost_factor));
  recent_cost_ += own_cost;
  recent_write_count_ += static_cast<double>(slice.write_count);
  if (recent_write_count_ < kAveragedWriteCount) return;
  recent_cost_ /= 2;
  recent_write_count_ /= 2;
}

Duration WriteBudget::estimate_own_round_time(size_t write_count) const {
  if (share_ == 0) return Duration::max();
  // One preemption among the first few writes must not count as their usual cost.
  const double averaged_count = std::max(recent_write_count_, kAveragedWriteCount / 2);
  return scale_duration(recent_cost_, static_cast<double>(write_count) / averaged_count);
}

}  // namespace clustermap::feed

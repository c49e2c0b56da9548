#include "feed/publisher/write_budget.h"

#include <algorithm>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

// How much unused budget accumulates, so that a cluster of commands in a light load goes out without waiting.
constexpr Duration kMaxCredit = 30ms;
// One long preemption must not suspend early writes for longer than this.
constexpr Duration kMaxDebt = 10ms;
constexpr double kAveragedWriteCount = 4096;
// The relative change of the share for each unit of idle fraction above the minimum. Above 1 it overshoots.
constexpr double kIdleGain = 0.7;
// A machine with less than this part of its minimum idle time is saturated, and does not show by how much.
constexpr double kSaturatedIdlePart = 0.2;
constexpr double kSaturatedFactor = 0.7;
// The load may be someone else's, in which case giving up the whole budget would gain nothing.
constexpr double kMinShareFraction = 0.3;

}  // namespace

void WriteBudget::record_idle_fraction(double idle_fraction) {
  const bool is_saturated = idle_fraction < kSaturatedIdlePart * min_idle_fraction_;
  const double factor = is_saturated ? kSaturatedFactor : 1 + kIdleGain * (idle_fraction - min_idle_fraction_);
  share_ = std::clamp(share_ * factor, kMinShareFraction * max_share_, max_share_);
}

void WriteBudget::charge_writes(size_t write_count, TimePoint start_time, TimePoint end_time, double cost_factor) {
  if (share_ == 0) return;
  const auto cost = std::chrono::duration_cast<Duration>((end_time - start_time) * cost_factor / share_);
  const auto max_debt = std::chrono::duration_cast<Duration>(kMaxDebt * cost_factor);
  empty_time_ = std::min(std::max(empty_time_, start_time - kMaxCredit) + cost, end_time + max_debt);
  recent_cost_ += cost;
  recent_write_count_ += static_cast<double>(write_count);
  if (recent_write_count_ < kAveragedWriteCount) return;
  recent_cost_ /= 2;
  recent_write_count_ /= 2;
}

Duration WriteBudget::estimate_round_time(size_t write_count) const {
  if (share_ == 0) return Duration::max();
  return std::chrono::duration_cast<Duration>(recent_cost_ *
                                              (static_cast<double>(write_count) / std::max(recent_write_count_, 1.0)));
}

}  // namespace clustermap::feed

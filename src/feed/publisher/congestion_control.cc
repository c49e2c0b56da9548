#include "feed/publisher/congestion_control.h"

#include <algorithm>
#include <cmath>

namespace clustermap::feed {
namespace {

// Longer than TCP's minimum retransmission timeout, so that a window shows the effect of the previous one.
constexpr std::chrono::milliseconds kWindowDuration(300);
constexpr size_t kMinLossCount = 3;
constexpr size_t kMaxSamplesPerLoss = 100;
constexpr double kIncreaseFactor = 1.25;
constexpr double kDecayPerSecond = 0.95;
constexpr double kMaxSlowdown = 8;
constexpr double kCostIncreaseFactor = 3;
constexpr double kMaxCostFactor = 27;

}  // namespace

void CongestionControl::add_sample(bool was_lost, TimePoint now) {
  ++sample_count_;
  if (was_lost) ++loss_count_;
  const std::chrono::duration<double> elapsed = now - window_start_time_;
  if (elapsed < kWindowDuration) return;
  const bool is_congested = loss_count_ >= kMinLossCount && loss_count_ * kMaxSamplesPerLoss >= sample_count_;
  const double decay = std::pow(kDecayPerSecond, elapsed.count());
  if (is_congested ? cost_factor_ < kMaxCostFactor : slowdown_ == 1) {
    cost_factor_ = std::clamp(cost_factor_ * (is_congested ? kCostIncreaseFactor : decay), 1.0, kMaxCostFactor);
  } else {
    slowdown_ = std::clamp(slowdown_ * (is_congested ? kIncreaseFactor : decay), 1.0, kMaxSlowdown);
  }
  sample_count_ = loss_count_ = 0;
  window_start_time_ = now;
}

}  // namespace clustermap::feed

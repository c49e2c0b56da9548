#include "feed/publisher/queue_pacer.h"

#include <algorithm>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

// See journal/separate-machines.md.
constexpr int kDelaysPerRound = 5;
// Each sample moves the median by this part of itself, plus kMinMedianStep.
constexpr int kMedianStepDivisor = 64;
constexpr Duration kMinMedianStep = 5us;
// Writes that are permitted within this time share one wakeup.
constexpr Duration kMaxCredit = 1ms;
// Bounds the pause that a pacer with few downstreams and a long delay can cause.
constexpr Duration kMaxMedianDelay = 100ms;

}  // namespace

void QueuePacer::add_sample(Duration delay) {
  const Duration step = median_delay_ / kMedianStepDivisor + kMinMedianStep;
  median_delay_ = std::min(std::clamp(delay, median_delay_ - step, median_delay_ + step), kMaxMedianDelay);
}

Duration QueuePacer::get_round_time() const { return kDelaysPerRound * median_delay_; }

void QueuePacer::charge_writes(size_t write_count, size_t round_size, TimePoint now) {
  if (write_count == 0) return;
  const Duration round_time = get_round_time();
  ready_time_ = std::max(ready_time_, now - kMaxCredit) + round_time * static_cast<int64_t>(write_count) /
                                                              static_cast<int64_t>(std::max(round_size, write_count));
}

}  // namespace clustermap::feed

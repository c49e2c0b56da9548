#pragma once

#include "feed/freshness.h"

namespace clustermap::feed {

// The time that a publisher may spend on writes before their intervals have passed: a token bucket that is charged
// with elapsed time. It shrinks while the machine is short of CPU, because a write may cost its receiver more than the
// publisher, and a saturated machine delays commits by more than early writes gain.
class WriteBudget {
 public:
  // Writes may take up to `max_share` of the time; with 0 there is no budget.
  WriteBudget(double max_share, double min_idle_fraction)
      : max_share_(max_share), min_idle_fraction_(min_idle_fraction), share_(max_share) {}

  // Call about every 100 ms with the fraction of the machine's CPU time that was spare.
  void record_idle_fraction(double idle_fraction);
  // The time from which an early write is permitted.
  TimePoint get_ready_time() const { return share_ > 0 ? empty_time_ : TimePoint::max(); }
  // Charges writes, early or not. `cost_factor` is at least 1.
  void charge_writes(size_t write_count, TimePoint start_time, TimePoint end_time, double cost_factor);
  // The time in which the budget permits `write_count` writes, by their recent cost.
  Duration estimate_round_time(size_t write_count) const;

 private:
  double max_share_;
  double min_idle_fraction_;
  double share_;
  TimePoint empty_time_ = TimePoint::min();
  // Sums over the recent writes, with exponentially decaying weights.
  Duration recent_cost_{};
  double recent_write_count_ = 0;
};

}  // namespace clustermap::feed

#pragma once

#include "feed/freshness.h"

namespace clustermap::feed {

// The time that a publisher may spend on writes before their intervals have passed: a token bucket that is charged
// with elapsed time. Preemption is charged too, so the budget shrinks when the machine as a whole is short of CPU.
class WriteBudget {
 public:
  // `share` is the fraction of the time that writes may take. With 0 there is no budget.
  explicit WriteBudget(double share) : share_(share) {}

  // The time from which an early write is permitted.
  TimePoint get_ready_time() const { return share_ > 0 ? empty_time_ : TimePoint::max(); }
  // Charges writes, early or not. `cost_factor` is at least 1.
  void charge_writes(size_t write_count, TimePoint start_time, TimePoint end_time, double cost_factor);
  // The time in which the budget permits `write_count` writes, by their recent cost.
  Duration estimate_round_time(size_t write_count) const;

 private:
  double share_;
  TimePoint empty_time_ = TimePoint::min();
  // Sums over the recent writes, with exponentially decaying weights.
  Duration recent_cost_{};
  double recent_write_count_ = 0;
};

}  // namespace clustermap::feed

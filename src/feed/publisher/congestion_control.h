#pragma once

#include <cstddef>

#include "feed/freshness.h"

namespace clustermap::feed {

// Slows all subscribers of a process when many of them lose packets. TCP cannot: a connection that sends one packet
// per round is always within its congestion window. See journal/fan-out-pacing.md.
class CongestionControl {
 public:
  // One sample is one write. `was_lost` must not count a peer that has stopped answering.
  void add_sample(bool was_lost, TimePoint now);
  // The factor, at least 1, by which to stretch the intervals between writes.
  double get_slowdown() const { return slowdown_; }
  // The factor, at least 1, by which to shrink the budget for early writes. Loss raises it before the slowdown.
  double get_cost_factor() const { return cost_factor_; }

 private:
  double slowdown_ = 1;
  double cost_factor_ = 1;
  size_t sample_count_ = 0;
  size_t loss_count_ = 0;
  TimePoint window_start_time_;
};

}  // namespace clustermap::feed

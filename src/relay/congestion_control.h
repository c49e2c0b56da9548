#pragma once

#include <cstddef>

#include "net/event_loop.h"

namespace clustermap::relay {

// Slows all subscribers of a process when many of them lose packets. TCP cannot: a connection that sends one packet
// per round is always within its congestion window. See journal/fan-out-pacing.md.
class CongestionControl {
 public:
  // One sample is one write. `was_lost` must not count a peer that has stopped answering.
  void add_sample(bool was_lost, net::Clock::time_point now);
  // The factor, at least 1, by which to stretch the intervals between writes.
  double get_slowdown() const { return slowdown_; }

 private:
  double slowdown_ = 1;
  size_t sample_count_ = 0;
  size_t loss_count_ = 0;
  net::Clock::time_point window_start_time_;
};

}  // namespace clustermap::relay

#pragma once

#include "feed/freshness.h"

namespace clustermap::feed {

// Limits the writes that a publisher makes before their intervals have passed: a token bucket of time, with two limits.
// - Writes may take a share of the publisher's own time, waits for a CPU included.
// - While the machine is short of CPU, a round of writes has a minimum duration. A write may cost a local receiver more
//   than the publisher, and a saturated machine delays commits by more than early writes gain. The publishers of a
//   machine see the same idle time and so reach the same duration, whatever their sizes: only the slowest counts.
class WriteBudget {
 public:
  struct Slice {
    Duration elapsed_time;
    size_t write_count;
    size_t round_write_count;  // The writes to the `round_size` downstreams that take part in rounds.
    size_t round_size;
    double cost_factor;  // At least 1.
  };

  // With a `share` of 0 there is no budget.
  WriteBudget(double share, double min_idle_fraction) : share_(share), min_idle_fraction_(min_idle_fraction) {}

  // Call about every 100 ms with the fraction of the machine's CPU time that was spare.
  void record_idle_fraction(double idle_fraction);
  // `change` is 1 or -1, for a receiver on this machine that joins or leaves the rounds.
  void count_local_receivers(int change) { local_receiver_count_ += change; }
  Duration get_min_round_time() const;
  // The time from which an early write is permitted.
  TimePoint get_ready_time() const { return share_ > 0 ? empty_time_ : TimePoint::max(); }
  // Charges writes, early or not.
  void charge_slice(const Slice& slice, TimePoint end_time);
  // The time in which the share permits a round of `write_count` writes, by their recent cost.
  Duration estimate_own_round_time(size_t write_count) const;

 private:
  double share_;
  double min_idle_fraction_;
  int64_t local_receiver_count_ = 0;
  Duration min_round_time_{};
  bool was_saturated_ = false;  // In the last sample.
  TimePoint empty_time_ = TimePoint::min();
  // Sums over the recent writes, with exponentially decaying weights.
  Duration recent_cost_{};
  double recent_write_count_ = 0;
};

}  // namespace clustermap::feed

#pragma once

#include "feed/freshness.h"

namespace clustermap::feed {

// Spreads a round of early writes over a multiple of the network's queueing delay. Where packets are the limit, the
// downstreams then wait in the publisher, whose write has the newest epochs, and not in a queue that also delays the
// publisher's own feed.
class QueuePacer {
 public:
  // `delay` is the smoothed round-trip time of one connection, less its minimum.
  void add_sample(Duration delay);
  Duration get_round_time() const;
  void charge_writes(size_t write_count, size_t round_size, TimePoint now);
  // The time from which an early write is permitted.
  TimePoint get_ready_time() const { return ready_time_; }

 private:
  Duration median_delay_{};  // A few slow or distant machines do not move it.
  TimePoint ready_time_ = TimePoint::min();
};

}  // namespace clustermap::feed

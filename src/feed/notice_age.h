#pragma once

#include "feed/freshness.h"

// A notice can wait for any time in a socket or in a paused process. Each receiver therefore converts its
// `origin_time_ns` to the local clock, and the controller ignores an old notice.
namespace clustermap::feed {

inline constexpr Duration kMaxNoticeAge = std::chrono::seconds(3);

// Never returns 0, which denotes an absent reading.
uint64_t encode_clock_reading(TimePoint time);
// Limits the reading, so that no sum of a reading and an offset overflows.
TimePoint decode_clock_reading(uint64_t clock_ns);

// The `origin_time_ns` of a notice that is older than kMaxNoticeAge. It needs no conversion, so it keeps its meaning
// behind a relay of release 0.4.
inline constexpr uint64_t kExpiredOriginTimeNs = 1;
uint64_t encode_origin_time(TimePoint origin_time, TimePoint now);

// Converts the times of one sender to the earliest local times that its round trips permit. One-way readings could not
// distinguish a lasting latency from a clock that has stopped, as in a frozen virtual machine.
class SenderClock {
 public:
  // The sender read `clock_ns` at a local time between `earliest_time` and `now`.
  void add_reading(uint64_t clock_ns, TimePoint earliest_time, TimePoint now);
  bool has_reading() const { return offset_ != Duration::max(); }
  // Requires has_reading(). The result is at most `now`.
  TimePoint convert_time(uint64_t clock_ns, TimePoint now) const;

 private:
  Duration offset_ = Duration::max();  // A lower bound of the local time minus the sender's, at `reading_time_`.
  TimePoint reading_time_;
};

// Dates the notices of senders without clock readings, such as those of release 0.4.
class StallDetector {
 public:
  // A gap of 2 s between two calls is a stall.
  void record_activity(TimePoint now);
  // Returns the start of a stall until 1 s after its end, while the queued input is read, and otherwise `now`.
  TimePoint get_earliest_send_time(TimePoint now) const;

 private:
  bool is_stalled(TimePoint now) const;

  TimePoint activity_time_ = TimePoint::max();
  TimePoint stall_start_time_;
  TimePoint backlog_end_time_ = TimePoint::min();
};

}  // namespace clustermap::feed

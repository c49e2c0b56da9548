#include "feed/notice_age.h"

#include <algorithm>
#include <utility>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWindowDuration = 5s;
constexpr Duration kMaxCountedGap = 1s;
// An agent requests a confirmation at least every 1.7 s.
constexpr Duration kMinStallDuration = 2s;
constexpr Duration kBacklogDuration = 1s;

// Limits the reading, so that no sum of a reading and an offset overflows.
TimePoint decode_clock_reading(uint64_t clock_ns) { return TimePoint(Duration(std::min(clock_ns, uint64_t{1} << 62))); }

}  // namespace

uint64_t encode_clock_reading(TimePoint time) { return std::max<int64_t>(time.time_since_epoch().count(), 1); }

void SenderClock::add_reading(uint64_t clock_ns, TimePoint now) {
  window_duration_ += std::min(now - std::exchange(reading_time_, now), kMaxCountedGap);
  if (window_duration_ >= kWindowDuration) {
    window_duration_ = {};
    previous_offset_ = std::exchange(offset_, Duration::max());
  }
  offset_ = std::min(offset_, now - decode_clock_reading(clock_ns));
}

TimePoint SenderClock::convert_time(uint64_t clock_ns, TimePoint now) const {
  return std::min(now, decode_clock_reading(clock_ns) + std::min(offset_, previous_offset_));
}

void StallDetector::record_activity(TimePoint now) {
  if (is_stalled(now)) {
    stall_start_time_ = get_earliest_send_time(now);
    backlog_end_time_ = now + kBacklogDuration;
  }
  activity_time_ = now;
}

TimePoint StallDetector::get_earliest_send_time(TimePoint now) const {
  const TimePoint time = is_stalled(now) ? activity_time_ : now;
  return time < backlog_end_time_ ? stall_start_time_ : time;
}

bool StallDetector::is_stalled(TimePoint now) const { return activity_time_ <= now - kMinStallDuration; }

}  // namespace clustermap::feed

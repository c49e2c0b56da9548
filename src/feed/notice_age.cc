#include "feed/notice_age.h"

#include <algorithm>
#include <utility>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

// Two clocks drift apart by at most 500 ppm between two readings.
constexpr int kDriftDivisor = 2000;
// An agent requests a confirmation at least every 1.7 s.
constexpr Duration kMinStallDuration = 2s;
constexpr Duration kBacklogDuration = 1s;

}  // namespace

uint64_t encode_clock_reading(TimePoint time) { return std::max<int64_t>(time.time_since_epoch().count(), 1); }

TimePoint decode_clock_reading(uint64_t clock_ns) { return TimePoint(Duration(std::min(clock_ns, uint64_t{1} << 62))); }

uint64_t encode_origin_time(TimePoint origin_time, TimePoint now) {
  return origin_time < now - kMaxNoticeAge ? kExpiredOriginTimeNs : encode_clock_reading(origin_time);
}

void SenderClock::add_reading(uint64_t clock_ns, TimePoint earliest_time, TimePoint now) {
  const TimePoint time = has_reading() ? std::max(earliest_time, convert_time(clock_ns, now)) : earliest_time;
  offset_ = std::min(time, now) - decode_clock_reading(clock_ns);
  reading_time_ = now;
}

TimePoint SenderClock::convert_time(uint64_t clock_ns, TimePoint now) const {
  return std::min(now, decode_clock_reading(clock_ns) + offset_ - (now - reading_time_) / kDriftDivisor);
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

#include "feed/notice_age.h"

#include <gtest/gtest.h>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{1h};

uint64_t make_reading(Duration elapsed) { return encode_clock_reading(TimePoint(100h) + elapsed); }

// Returns the age of a notice of the sender's time `elapsed`, in whole seconds.
Duration get_age(const SenderClock& clock, Duration elapsed, TimePoint now) {
  return std::chrono::floor<std::chrono::seconds>(now - clock.convert_time(make_reading(elapsed), now));
}

TEST(SenderClock, DatesABacklogByTheReadingsBeforeIt) {
  SenderClock clock;
  clock.add_reading(make_reading(0s), kStartTime, kStartTime);
  const TimePoint now = kStartTime + 10min;
  for (Duration time = 1s; time < 1min; time += 1s) {
    clock.add_reading(make_reading(time), kStartTime, now);
    EXPECT_EQ(get_age(clock, time, now), 10min - time);
  }
  EXPECT_EQ(clock.convert_time(UINT64_MAX, now), now);
}

TEST(SenderClock, FollowsAClockThatHasStoppedForAMinute) {
  SenderClock clock;
  clock.add_reading(make_reading(0s), kStartTime, kStartTime);
  EXPECT_EQ(get_age(clock, 1s, kStartTime + 61s), 1min);
  clock.add_reading(make_reading(2s), kStartTime + 62s, kStartTime + 62s);
  EXPECT_EQ(clock.convert_time(make_reading(2s), kStartTime + 62s), kStartTime + 62s);
}

TEST(SenderClock, CountsOnlyALastingLatencyFromTheSender) {
  for (const auto& [request_latency, answer_latency] : {std::pair(6s, 0s), {0s, 6s}, {6s, 6s}}) {
    SenderClock clock;
    clock.add_reading(make_reading(0s), kStartTime, kStartTime);
    for (Duration time = 10s; time < 10min; time += 1s) {
      const TimePoint now = kStartTime + time + request_latency;
      clock.add_reading(make_reading(time), kStartTime + time - answer_latency, now);
      ASSERT_EQ(get_age(clock, time, now), request_latency);
    }
  }
}

TEST(StallDetector, DatesInputToTheStartOfConsecutiveStallsUntilTheBacklogIsRead) {
  StallDetector detector;
  EXPECT_EQ(detector.get_earliest_send_time(kStartTime), kStartTime);
  detector.record_activity(kStartTime);
  EXPECT_EQ(detector.get_earliest_send_time(kStartTime + 1900ms), kStartTime + 1900ms);
  for (const TimePoint now : {kStartTime + 10s, kStartTime + 20s, kStartTime + 20500ms}) {
    EXPECT_EQ(detector.get_earliest_send_time(now), kStartTime);
    detector.record_activity(now);
    EXPECT_EQ(detector.get_earliest_send_time(now), kStartTime);
  }
  EXPECT_EQ(detector.get_earliest_send_time(kStartTime + 21s), kStartTime + 21s);
}

}  // namespace
}  // namespace clustermap::feed

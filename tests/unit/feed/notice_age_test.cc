#include "feed/notice_age.h"

#include <gtest/gtest.h>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kStartTime{1h};

uint64_t make_reading(Duration elapsed) { return encode_clock_reading(TimePoint(100h) + elapsed); }

TEST(SenderClock, DatesABacklogByTheReadingsBeforeIt) {
  for (Duration pause_start = 1s; pause_start <= 12s; pause_start += 1s) {
    SenderClock clock;
    for (Duration time{}; time < pause_start; time += 1s) clock.add_reading(make_reading(time), kStartTime + time);
    const TimePoint now = kStartTime + 10min;
    for (Duration time = pause_start; time < 1min; time += 1s) {
      clock.add_reading(make_reading(time), now);
      EXPECT_EQ(clock.convert_time(make_reading(time), now), kStartTime + time);
    }
    EXPECT_EQ(clock.convert_time(UINT64_MAX, now), now);
  }
}

TEST(SenderClock, FollowsAClockThatHasStoppedForAMinute) {
  SenderClock clock;
  clock.add_reading(make_reading(0s), kStartTime);
  for (Duration time = 1s; time <= 10s; time += 1s) clock.add_reading(make_reading(time), kStartTime + 1min + time);
  EXPECT_EQ(clock.convert_time(make_reading(10s), kStartTime + 70s), kStartTime + 70s);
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

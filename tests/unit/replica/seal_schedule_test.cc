#include "replica/seal_schedule.h"

#include <gtest/gtest.h>

namespace clustermap::replica {
namespace {

using namespace std::chrono_literals;
using paxos::Duration;

// Returns the number of epochs that one second of evenly spaced commands makes.
int count_seals(SealSchedule schedule, int commands_per_second, Duration requested_interval = {}) {
  int seal_count = 0;
  int64_t sealed_count = 0;
  for (Duration now = 1s; now < 2s; now += 10us) {
    const int64_t arrived_count = (now - 1s) * commands_per_second / 1s + 1;
    if (arrived_count == sealed_count || now < schedule.get_next_seal_time()) continue;
    schedule.record_seal(now, arrived_count - std::exchange(sealed_count, arrived_count), requested_interval);
    ++seal_count;
  }
  return seal_count;
}

TEST(SealScheduleTest, SealsEachCommandOfALightLoadAtOnce) {
  SealSchedule schedule({});
  EXPECT_EQ(count_seals(schedule, 400), 400);
  for (int index = 0; index < 4; ++index) {
    schedule.record_seal(1s, 1, 1ms);
    EXPECT_LE(schedule.get_next_seal_time(), 1s);
  }
}

TEST(SealScheduleTest, CoalescesFrequentCommands) {
  EXPECT_NEAR(count_seals(SealSchedule({}), 3000), 105, 5);
  EXPECT_NEAR(count_seals(SealSchedule({}), 20'000), 25, 5);
}

TEST(SealScheduleTest, FollowsTheSlowestRelayUpToALimit) {
  EXPECT_NEAR(count_seals(SealSchedule({}), 400, 5ms), 200, 5);
  EXPECT_NEAR(count_seals(SealSchedule({}), 400, 1s), 40, 5);
}

TEST(SealScheduleTest, FixedIntervalIgnoresTheRelays) {
  EXPECT_EQ(count_seals(SealSchedule(20ms), 400), 50);
  EXPECT_EQ(count_seals(SealSchedule(1ms), 400, 1s), 400);
}

}  // namespace
}  // namespace clustermap::replica

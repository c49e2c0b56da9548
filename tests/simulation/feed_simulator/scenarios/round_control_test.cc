// The relay's control loop, with a packet limit for each machine and a CPU cost for each receiver.
#include <gtest/gtest.h>

#include <algorithm>

#include "feed_simulator/fleet.h"

namespace clustermap::simulation::feeds {
namespace {

class RoundControlTest : public testing::Test {
 protected:
  RoundControlTest() { spdlog::set_level(spdlog::level::off); }

  // One member feeds every agent, with 100 epochs per second.
  void start_fleet(size_t agent_count) {
    start_fleet({.member_count = 1, .agent_count = agent_count, .epochs_per_second = 100});
  }

  void start_fleet(const FleetOptions& options) {
    fleet.emplace(1, options);
    fleet->scheduler.run_for(1s);
  }

  MemberHost& get_member() { return fleet->member_hosts.front(); }

  void share_processor(Duration read_time) {
    for (Host& host : fleet->subscriber_hosts) {
      host.processor = &processor;
      host.read_time = read_time;
    }
  }

  // What a Paxos message would wait for on the member's link.
  Duration measure_median_link_delay() { return measure_median_delay(get_member().link); }

  Duration measure_median_delay(const Resource& resource) {
    std::vector<Duration> delays;
    while (delays.size() < 500) {
      fleet->scheduler.run_for(1003us);
      delays.push_back(resource.get_queueing_delay(fleet->scheduler.get_time()));
    }
    std::ranges::sort(delays);
    RecordProperty("median_delay_us", static_cast<int>(delays[delays.size() / 2] / 1us));
    return delays[delays.size() / 2];
  }

  int64_t measure_max_lag_ms() {
    const int64_t lag_ms = fleet->measure_max_lag(1s) / 1ms;
    RecordProperty("max_lag_ms", static_cast<int>(lag_ms));
    return lag_ms;
  }

  Resource processor;
  std::optional<Fleet> fleet;
};

TEST_F(RoundControlTest, WritesAtOnceWithSpareCapacity) {
  start_fleet(100);
  get_member().packet_time = 5us;
  fleet->scheduler.run_for(1s);
  EXPECT_LE(measure_max_lag_ms(), 4);
}

// A write for each epoch would need twice the packets that the link carries.
TEST_F(RoundControlTest, KeepsTheQueueOfASlowLinkShort) {
  start_fleet(200);
  get_member().packet_time = 100us;
  fleet->scheduler.run_for(2s);
  EXPECT_LT(measure_median_link_delay(), 2300us);  // The loop permits 0.5 ms and 16 writes.
  EXPECT_LT(measure_max_lag_ms(), 200 * 0.1 * 1.5);
}

TEST_F(RoundControlTest, ExceedsTheIntervalIfTheLinkCannotCarryIt) {
  start_fleet(200);
  fleet->service.epochs_per_second = 25;  // So that a round still fits into one packet.
  get_member().packet_time = 700us;
  fleet->scheduler.run_for(5s);
  EXPECT_LT(measure_median_link_delay(), 20ms);
  EXPECT_LT(measure_max_lag_ms(), 200 * 0.7 * 1.6);
  EXPECT_EQ(std::ranges::count_if(fleet->subscriber_hosts, [](auto& host) { return host.get_process().is_stale(); }),
            0);
}

TEST_F(RoundControlTest, KeepsTheQueueOfASharedProcessorShort) {
  start_fleet(100);
  share_processor(300us);
  fleet->scheduler.run_for(2s);
  EXPECT_LT(measure_max_lag_ms(), 100 * 0.3 * 1.75);
  EXPECT_LT(processor.get_queueing_delay(fleet->scheduler.get_time()), 10ms);
}

TEST_F(RoundControlTest, ReturnsToImmediateWritesAfterCongestion) {
  start_fleet(100);
  get_member().packet_time = 500us;
  fleet->scheduler.run_for(2s);
  get_member().packet_time = 5us;
  fleet->scheduler.run_for(3s);
  EXPECT_LE(measure_max_lag_ms(), 4);
}

// Two copies of each epoch would need four times the processor.
TEST_F(RoundControlTest, RackRelaysKeepTheQueueOfASharedProcessorShort) {
  start_fleet({.rack_count = 6, .agent_count = 96, .epochs_per_second = 100});
  share_processor(200us);
  fleet->scheduler.run_for(3s);
  EXPECT_LT(measure_median_delay(processor), 16ms);
  EXPECT_LT(measure_max_lag_ms(), 96 * 0.2 * 4);
}

TEST_F(RoundControlTest, RackRelaysWriteAtOnceToAgentsThatEachTakeSomeMilliseconds) {
  start_fleet({.rack_count = 1, .agent_count = 40, .epochs_per_second = 50});
  std::vector<Resource> processors(40);
  for (size_t index = 0; Host & host : fleet->subscriber_hosts) {
    host.processor = &processors[index++];
    host.read_time = 5ms;
  }
  fleet->scheduler.run_for(3s);
  EXPECT_LT(measure_max_lag_ms(), 16);
}

TEST_F(RoundControlTest, StalledAgentsDoNotDelayTheOthers) {
  start_fleet(100);
  fleet->scheduler.run_for(1s);
  for (size_t index = 0; index < 20; ++index) fleet->subscriber_hosts[index].pause();
  for (int step = 0; step < 100; ++step) {
    const EpochNumber epoch = fleet->service.get_head()->state.epoch;
    fleet->scheduler.run_for(7ms);
    for (size_t index = 20; index < 100; ++index)
      ASSERT_GE(fleet->subscriber_hosts[index].cached_epoch->state.epoch, epoch);
  }
}

}  // namespace
}  // namespace clustermap::simulation::feeds

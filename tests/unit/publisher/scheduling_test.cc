// The rounds of downstreams that send no delivery reports, as those of release 0.2.
#include "unit/publisher/publisher_fixture.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

class SchedulingTest : public PublisherFixture {
 protected:
  // Publishes 200 epochs per second for 2 s. Returns the longest time from an epoch's arrival to its last write.
  Duration measure_max_latency(int client_count) {
    start_publisher();
    records_events = false;
    connect_clients(client_count);
    run_until(now + 1s);
    write_cost = 13us;
    write_count = 0;
    std::map<EpochNumber, TimePoint> arrival_times;
    for (const TimePoint end_time = now + 2s; now < end_time; run_until(now + 5ms)) {
      publish_epoch();
      arrival_times[state.epoch] = now;
    }
    run_until(now + 1s);
    for (const Connection& connection : connections) EXPECT_EQ(connection.held_epoch, state.epoch);
    Duration latency{};
    for (const auto& [epoch, time] : arrival_times) latency = std::max(latency, delivery_times[epoch] - time);
    return latency;
  }
};

TEST_F(SchedulingTest, FewDownstreamsGetEachEpochAtOnce) {
  EXPECT_LT(measure_max_latency(5), 1ms);
  EXPECT_EQ(write_count, 5 * (state.epoch - 1));
}

TEST_F(SchedulingTest, MoreDownstreamsShareAFixedWriteRate) {
  EXPECT_LT(measure_max_latency(110), 23ms);
  EXPECT_LT(write_count, 2 * 5300);
}

TEST_F(SchedulingTest, IntervalBoundsTheWaitOfALargeFleet) {
  EXPECT_LT(measure_max_latency(3200), 105ms);
  EXPECT_LT(write_count, 3200 * 22);
}

TEST_F(SchedulingTest, SendsNoProbeThatTheHelloDidNotPermit) {
  start_publisher();
  connect_clients(1);
  publish_epoch();
  run_until(now + 5s);
  EXPECT_EQ(std::ranges::count_if(connections.front().events, &pb::RelayEvent::has_report_delivery), 0);
}

}  // namespace
}  // namespace clustermap::feed

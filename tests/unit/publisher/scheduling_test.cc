#include <random>

#include "unit/publisher/publisher_fixture.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;
using Milliseconds = std::chrono::duration<double, std::milli>;

class SchedulingTest : public PublisherFixture {
 protected:
  struct Figures {
    double p99_ms;  // From an epoch's arrival to its last write.
    double write_time_share;
  };

  // Publishes epochs with Poisson arrivals, and measures after a warm-up of 3 s.
  Figures run_load(int client_count, Duration cost, PublisherSettings settings = {}, double epochs_per_second = 200) {
    start_publisher(std::move(settings));
    records_events = false;
    connect_clients(client_count);
    write_cost = cost;
    const TimePoint start_time = now + 3s;
    constexpr Duration kDuration = 10s;
    std::mt19937 random_engine;
    std::map<EpochNumber, TimePoint> arrival_times;
    uint64_t warm_up_write_count = 0;
    for (TimePoint time = now; time < start_time + kDuration;) {
      run_until(time);
      publish_epoch();
      if (time < start_time) warm_up_write_count = write_count;
      if (time >= start_time) arrival_times[state.epoch] = time;
      time +=
          std::chrono::duration_cast<Duration>(1s * std::exponential_distribution(epochs_per_second)(random_engine));
    }
    const double share = static_cast<double>(write_count - warm_up_write_count) * cost / kDuration;
    run_until(now + 1s);
    for (const Connection& connection : connections) EXPECT_EQ(connection.held_epoch, state.epoch);
    std::vector<Duration> latencies;
    latencies.reserve(arrival_times.size());
    for (const auto& [epoch, time] : arrival_times) latencies.push_back(delivery_times[epoch] - time);
    std::ranges::sort(latencies);
    const Figures figures{Milliseconds(latencies[latencies.size() * 99 / 100]).count(), share};
    RecordProperty("p99_ms", std::to_string(figures.p99_ms));
    RecordProperty("write_time_share", std::to_string(share));
    return figures;
  }
};

TEST_F(SchedulingTest, EpochGoesOutAtOnceWithSpareCapacity) { EXPECT_LT(run_load(110, 13us).p99_ms, 2 * 110 * 0.013); }

TEST_F(SchedulingTest, FixedIntervalsIgnoreSpareCapacity) {
  const Figures figures = run_load(110, 13us, {.cluster_id = "", .relay_name = "", .write_time_percent = 0});
  EXPECT_NEAR(figures.p99_ms, 22, 2);
  EXPECT_LT(figures.write_time_share, 0.08);
}

TEST_F(SchedulingTest, OverloadCoalescesAtTheShareOfTheTime) {
  const Figures figures = run_load(1000, 13us, {}, 1000);
  EXPECT_NEAR(figures.write_time_share, 0.45, 0.01);
  EXPECT_NEAR(figures.p99_ms, 13 / 0.45, 1.5);
  EXPECT_NEAR(Milliseconds(publisher->choose_seal_interval()).count(), 13 / 0.45 / 4, 0.4);
}

TEST_F(SchedulingTest, IntervalBoundsTheWaitBeyondTheBudget) {
  const Figures figures = run_load(1000, 60us);
  EXPECT_LT(figures.p99_ms, 105);  // One interval and one slice of 64 writes.
  EXPECT_NEAR(figures.write_time_share, 0.6, 0.02);
}

TEST_F(SchedulingTest, Leaves35PercentOfTheMachineIdleByDefault) {
  machine_cost = 90us;
  const Figures figures = run_load(110, 25us);
  EXPECT_NEAR(figures.write_time_share * 90 / 25, 0.65, 0.03);
  EXPECT_LT(figures.p99_ms, 20 * 0.75 / 0.65);  // The limit at min_idle_percent = 25, scaled to the longer round.
}

TEST_F(SchedulingTest, LeavesTheConfiguredPartOfTheMachineIdle) {
  machine_cost = 90us;
  const Figures figures = run_load(110, 25us, {.cluster_id = "", .relay_name = "", .min_idle_percent = 25});
  EXPECT_NEAR(figures.write_time_share * 90 / 25, 0.75, 0.03);
  EXPECT_LT(figures.p99_ms, 20);
}

TEST_F(SchedulingTest, ExpensiveReceiversStretchTheRoundBeyondTheShortenedInterval) {
  machine_cost = 300us;
  const Figures figures = run_load(110, 25us, {.cluster_id = "", .relay_name = "", .min_idle_percent = 25});
  EXPECT_NEAR(figures.write_time_share * 300 / 25, 0.75, 0.03);
  EXPECT_LT(figures.p99_ms, 55);
  for (int index = 0; index < 20; ++index) publisher->record_idle_fraction(0);
  EXPECT_EQ(publisher->choose_seal_interval(), 25ms);
}

TEST_F(SchedulingTest, OneSaturatedSampleLeavesTheRoundUnchanged) {
  start_publisher({});
  connect_clients(110);
  publisher->record_idle_fraction(0);
  const Duration interval = publisher->choose_seal_interval();
  EXPECT_GT(interval, 4ms);
  publisher->record_idle_fraction(static_cast<double>(PublisherSettings().min_idle_percent) / 100);
  publisher->record_idle_fraction(0);
  EXPECT_EQ(publisher->choose_seal_interval(), interval);
  publisher->record_idle_fraction(0);
  EXPECT_GT(publisher->choose_seal_interval(), interval);
}

TEST_F(SchedulingTest, BusyMachineDoesNotDelayRemoteReceivers) {
  has_local_clients = false;
  machine_cost = 1s;
  EXPECT_LT(run_load(110, 13us).p99_ms, 2 * 110 * 0.013);
}

TEST_F(SchedulingTest, LargeFleetKeepsItsReserve) {
  EXPECT_NEAR(run_load(1000, 35us).write_time_share, 0.35, 0.01);
  for (int index = 0; index < 20; ++index) publisher->record_idle_fraction(0);
  EXPECT_EQ(publisher->choose_seal_interval(), 10ms);
}

TEST_F(SchedulingTest, PacketLossEndsEarlyWritesAndThenStretchesTheIntervals) {
  loses_packets = true;
  EXPECT_LT(run_load(500, 13us).write_time_share, 0.02);
}

}  // namespace
}  // namespace clustermap::feed

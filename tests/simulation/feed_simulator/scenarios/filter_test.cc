// Agents that take filtered maps, on simulated time. SubscriberProcess compares each of their epochs with the full map.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "feed_simulator/fleet.h"

namespace clustermap::simulation::feeds {
namespace {

// The parameter is the seed.
class FilterTest : public testing::TestWithParam<uint64_t> {
 protected:
  FilterTest() { spdlog::set_level(spdlog::level::off); }

  // Agent N takes the client vmN.
  void start_fleet(FleetOptions options) {
    options.vm_count = options.agent_count = 4;
    fleet.emplace(GetParam(), options);
    for (size_t index = 0; index < options.agent_count; ++index) {
      fleet->subscriber_hosts[index].request_interest(
          std::make_shared<const Interest>(std::vector{fmt::format("vm{}", index)}));
    }
    fleet->scheduler.run_for(6s);
    for (const SubscriberHost& host : fleet->subscriber_hosts) ASSERT_TRUE(host.cached_epoch->state.interest);
  }

  // Returns the time until the first agent holds a new epoch that writes `key`.
  Duration measure_delivery(const std::string& key) {
    fleet->service.put_record(key, std::to_string(fleet->scheduler.draw_number()));
    fleet->service.seal_epoch();
    const EpochNumber epoch = fleet->service.get_head()->state.epoch;
    const Duration start_time = fleet->scheduler.get_time();
    EXPECT_TRUE(fleet->scheduler.run_until([&] { return get_agent().cached_epoch->state.epoch >= epoch; }, 10s));
    return fleet->scheduler.get_time() - start_time;
  }

  Duration measure_max_delivery(const std::string& key) {
    Duration max_delay{};
    for (int count = 0; count < 50; ++count) {
      fleet->scheduler.run_for(fleet->scheduler.draw_duration(20ms));
      max_delay = std::max(max_delay, measure_delivery(key));
    }
    return max_delay;
  }

  SubscriberHost& get_agent() { return fleet->subscriber_hosts.front(); }

  std::optional<Fleet> fleet;
};

INSTANTIATE_TEST_SUITE_P(Seeds, FilterTest, testing::Range<uint64_t>(1, 4));

TEST_P(FilterTest, TwoRelaysOfARackAlternateTheirRounds) {
  start_fleet({.rack_count = 1, .epochs_per_second = 0});
  const uint64_t range_count = fleet->count_events("range");
  for (int index = 0; index < 1000; ++index) {
    fleet->scheduler.schedule_event(index * 2ms, [this, index] {
      fleet->service.put_record(map::make_client_key("other"), std::to_string(index));
      fleet->service.seal_epoch();
    });
  }
  EXPECT_LT(fleet->measure_max_lag(2s) / 1ms, 35);
  EXPECT_LE(fleet->count_events("range") - range_count, fleet->subscriber_hosts.size() * (2s / 25ms + 2));
}

TEST_P(FilterTest, AFenceOfTheHostWaitsForNoRound) {
  start_fleet({.rack_count = 1, .epochs_per_second = 100});
  for (const std::string& key : {map::make_instance_blocklist_key("vm0", "boot"), map::make_client_key("vm0"),
                                 map::make_address_blocklist_key("0.0.0.0/24"), std::string("a/fence/host:agent0")}) {
    EXPECT_LT(measure_max_delivery(key), 10ms) << key;
  }
}

TEST_P(FilterTest, AnAgentStaysFreshAndOnItsRelayWhileItsInterestChanges) {
  start_fleet({.rack_count = 1, .epochs_per_second = 100});
  fleet->scheduler.run_for(45s);
  const auto counts =
      std::tuple(fleet->count_events("stale"), fleet->count_events("switch"), fleet->count_events("snapshot"));
  for (int index = 0; index < 2000; ++index) {
    get_agent().request_interest(std::make_shared<const Interest>(std::vector{fmt::format("vm{}", index % 5)}));
    fleet->scheduler.run_for(fleet->scheduler.draw_duration(index % 100 < 90 ? 1ms : 100ms));
  }
  EXPECT_TRUE(fleet->scheduler.run_until([&] { return get_agent().has_requested_interest(); }, 100ms));
  EXPECT_EQ(std::tuple(fleet->count_events("stale"), fleet->count_events("switch"), fleet->count_events("snapshot")),
            counts);
}

TEST_P(FilterTest, AnAgentResumesWithoutASnapshotAfterTheDeltasHaveLeftTheHistory) {
  start_fleet({.member_count = 3, .history_bytes = 400'000});
  const uint64_t snapshot_count = fleet->count_events("snapshot");
  get_agent().stop();
  fleet->scheduler.run_for(30s);
  get_agent().start();
  fleet->service.epochs_per_second = 0;
  fleet->wait_until_current(1s);
  EXPECT_EQ(fleet->count_events("snapshot"), snapshot_count);

  // The same outage costs an agent of the whole map a snapshot.
  get_agent().request_interest(nullptr);
  fleet->scheduler.run_for(1s);
  get_agent().stop();
  fleet->service.epochs_per_second = 50;
  fleet->scheduler.run_for(30s);
  get_agent().start();
  fleet->service.epochs_per_second = 0;
  fleet->wait_until_current(5s);
  EXPECT_EQ(fleet->count_events("snapshot"), snapshot_count + 2);
}

TEST_P(FilterTest, AnAgentTakesTheWholeMapOnlyWhileItsRelayCannotFilter) {
  start_fleet({.member_count = 3});
  const auto restart_members = [&](bool are_old) {
    fleet->old_relay_names.clear();
    for (Host& member : fleet->member_hosts) {
      if (are_old) fleet->old_relay_names.insert(member.get_name());
      member.stop();
      member.start();
    }
    fleet->scheduler.run_for(10s);
  };
  restart_members(true);
  EXPECT_FALSE(get_agent().cached_epoch->state.interest);
  EXPECT_FALSE(get_agent().get_process().is_stale());
  restart_members(false);
  EXPECT_TRUE(get_agent().cached_epoch->state.interest);
  EXPECT_FALSE(get_agent().get_process().is_stale());
}

// Known issue K66: the snapshot replaces the ranges on the agent's connection.
TEST_P(FilterTest, AnAgentGetsEpochsWhileItFetchesTheWholeMap) {
  start_fleet({.rack_count = 1, .epochs_per_second = 0});
  for (int index = 0; index < 2000; ++index) {
    std::string value(200, '\0');
    for (char& byte : value) byte = static_cast<char>(fleet->scheduler.draw_number(256));
    fleet->service.put_record(map::make_client_key(fmt::format("other{}", index)), value);
  }
  fleet->service.seal_epoch();
  fleet->wait_until_current(5s);
  get_agent().bytes_per_second = 100'000;
  ASSERT_LT(measure_delivery(map::make_client_key("vm0")), 1s);

  get_agent().request_interest(nullptr);
  fleet->scheduler.run_for(200ms);
  const Duration delay = measure_delivery(map::make_client_key("vm0"));
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay, 1s), "delay");
}

}  // namespace
}  // namespace clustermap::simulation::feeds

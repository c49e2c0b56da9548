// The tree of members, relays and racks after each kind of failure, on simulated time.
#include <gtest/gtest.h>

#include "feed_simulator/fleet.h"

namespace clustermap::simulation::feeds {
namespace {

constexpr FleetOptions kRacks{.rack_count = 3, .agent_count = 24};
// Every rebalance has happened by then.
constexpr Duration kSettlingTime = 45s;

// The parameter is the seed.
class RackTest : public testing::TestWithParam<uint64_t> {
 protected:
  RackTest() { spdlog::set_level(spdlog::level::off); }

  void start_fleet(const FleetOptions& options, Duration duration = 6s) {
    fleet.emplace(GetParam(), options);
    fleet->wait_until_current(10s);
    fleet->scheduler.run_for(duration);
  }

  size_t count_agents_fed_by(std::string_view name_prefix) {
    return std::ranges::count_if(fleet->subscriber_hosts, [&](SubscriberHost& host) {
      return host.get_process().get_relay_name().starts_with(name_prefix);
    });
  }

  MemberHost& find_member(std::string_view name) {
    return *std::ranges::find(fleet->member_hosts, name, &Host::get_name);
  }
  int64_t measure_max_lag_ms(Duration duration = 3s) { return fleet->measure_max_lag(duration) / 1ms; }

  // Seals an epoch that reaches only `holder`, and leaves no quorum. Returns the time until every agent has it.
  int64_t measure_last_epoch_ms(MemberHost& holder, const std::function<void(MemberHost&)>& fail_member) {
    for (MemberHost& member : fleet->member_hosts) member.peer_link.is_isolated = &member != &holder;
    fleet->service.put_record("p/last", "");
    fleet->service.seal_epoch();
    const EpochNumber epoch = fleet->service.get_head()->state.epoch;
    for (MemberHost& member : fleet->member_hosts) {
      if (&member != &holder) fail_member(member);
    }
    const Duration start_time = fleet->scheduler.get_time();
    const auto has_epoch = [&](const SubscriberHost& host) { return host.cached_epoch->state.epoch >= epoch; };
    fleet->scheduler.run_until([&] { return std::ranges::all_of(fleet->subscriber_hosts, has_epoch); }, 30s);
    return (fleet->scheduler.get_time() - start_time) / 1ms;
  }

  const std::array<std::function<void(Host&)>, 4> faults{
      [](Host& host) { host.stop(); }, [](Host& host) { host.stop(true); }, [](Host& host) { host.pause(); },
      [](Host& host) { host.bytes_per_second = 2000; }};
  std::optional<Fleet> fleet;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RackTest, testing::Range<uint64_t>(1, 3));

TEST_P(RackTest, EachAgentStaysInItsRackAndTheRelaysOfARackHaveDifferentUpstreams) {
  for (const size_t level_count : {0, 1}) {
    start_fleet({.relay_level_count = level_count, .rack_count = 3, .agent_count = 24}, kSettlingTime);
    for (size_t index = 0; SubscriberHost & host : fleet->subscriber_hosts) {
      EXPECT_TRUE(host.get_process().get_relay_name().starts_with(fmt::format("rack{}", index++ % 3)));
    }
    for (size_t index = 2 * level_count; index < fleet->relay_hosts.size(); index += 2) {
      const std::string& upstream = fleet->relay_hosts[index].get_upstream_name();
      EXPECT_TRUE(upstream.starts_with(level_count == 0 ? "member" : "relay"));
      EXPECT_NE(upstream, fleet->relay_hosts[index + 1].get_upstream_name());
    }
    const uint64_t attempt_count = fleet->count_events("attempt");
    fleet->scheduler.run_for(kSettlingTime);
    EXPECT_EQ(fleet->count_events("attempt"), attempt_count);
  }
}

TEST_P(RackTest, AFailedRelayOfARackDelaysNoEpoch) {
  for (const auto& inject_fault : faults) {
    start_fleet(kRacks);
    inject_fault(fleet->relay_hosts[0]);
    EXPECT_LT(measure_max_lag_ms(), 20);
    EXPECT_EQ(count_agents_fed_by("rack0a"), 0);
  }
}

TEST_P(RackTest, ARelayThatStallsRepeatedlyDelaysNoEpoch) {
  start_fleet(kRacks);
  for (int count = 0; count < 50; ++count) {
    fleet->relay_hosts[0].pause();
    EXPECT_LT(measure_max_lag_ms(80ms), 20);
    fleet->relay_hosts[0].resume();
    EXPECT_LT(measure_max_lag_ms(40ms), 20);
  }
}

TEST_P(RackTest, AFailedFollowerDelaysNoEpoch) {
  for (const auto& inject_fault : faults) {
    start_fleet(kRacks, kSettlingTime);
    MemberHost& member = find_member(fleet->relay_hosts[0].get_upstream_name());
    inject_fault(&member == fleet->service.get_leader() ? find_member(fleet->relay_hosts[1].get_upstream_name())
                                                        : member);
    EXPECT_LT(measure_max_lag_ms(), 20);
  }
}

TEST_P(RackTest, AgentsOutliveEveryRelayAndReturnToTheirRacks) {
  for (const auto& [loses_power, max_lag_ms] : {std::pair{false, 400}, {true, 1000}}) {
    start_fleet(kRacks);
    for (Host& relay : fleet->relay_hosts) relay.stop(loses_power);
    EXPECT_LT(measure_max_lag_ms(6s), max_lag_ms);
    EXPECT_EQ(count_agents_fed_by("member"), 24);
    for (Host& relay : fleet->relay_hosts) relay.start();
    fleet->scheduler.run_for(12s);
    EXPECT_EQ(count_agents_fed_by("rack"), 24);
    // The standbys have returned too.
    fleet->relay_hosts[0].pause();
    EXPECT_LT(measure_max_lag_ms(), 20);
  }
}

TEST_P(RackTest, AgentsLeaveTwoSilentRelaysWithoutTurningStale) {
  for (const double epochs_per_second : {0, 50}) {
    for (const auto& inject_fault : {faults[1], faults[2]}) {
      start_fleet({.rack_count = 3, .agent_count = 24, .epochs_per_second = epochs_per_second}, kSettlingTime);
      const uint64_t stale_count = fleet->count_events("stale");
      for (Host& relay : fleet->relay_hosts) inject_fault(relay);
      EXPECT_LT(measure_max_lag_ms(2s), 1000);
      EXPECT_EQ(count_agents_fed_by("member"), 24);
      fleet->scheduler.run_for(4s);
      EXPECT_EQ(fleet->count_events("stale"), stale_count);
    }
  }
}

TEST_P(RackTest, AnAgentSendsEachRelayAboutOneConfirmationRequestPerSecond) {
  for (const double epochs_per_second : {0, 50}) {
    start_fleet({.rack_count = 3, .agent_count = 24, .epochs_per_second = epochs_per_second});
    const uint64_t request_count = fleet->count_events("agent_confirmation_request");
    fleet->scheduler.run_for(60s);
    EXPECT_LT(fleet->count_events("agent_confirmation_request") - request_count, 24 * 2 * 63);
  }
}

TEST_P(RackTest, AnAgentWithoutAMapDownloadsItFromItsRackUnlessThatIsSilent) {
  start_fleet(kRacks);
  const auto restart_without_caches = [&] {
    for (SubscriberHost& host : fleet->subscriber_hosts) {
      host.stop();
      host.cached_epoch = nullptr;
      host.start();
    }
  };
  const uint64_t feed_start_count = fleet->count_events("feed_start");
  restart_without_caches();
  fleet->wait_until_current(1s);
  EXPECT_EQ(count_agents_fed_by("rack"), 24);
  EXPECT_EQ(fleet->count_events("feed_start"), feed_start_count + 24);
  for (Host& relay : fleet->relay_hosts) relay.stop(true);
  restart_without_caches();
  fleet->wait_until_current(4s);
}

TEST_P(RackTest, AnEpochThatOnlyTheStandbyHoldsArrivesWithoutQuorum) {
  for (const size_t rack_count : {0, 1}) {
    for (const auto& inject_fault : {faults[1], faults[2]}) {
      start_fleet({.member_count = 2, .rack_count = rack_count, .agent_count = 8, .epochs_per_second = 0});
      EXPECT_LT(measure_last_epoch_ms(fleet->member_hosts[0], inject_fault), 400);
    }
  }
}

TEST_P(RackTest, AnEpochThatOnlyOneOfFiveMembersHoldsArrivesWithoutQuorum) {
  for (const size_t rack_count : {0, 3}) {
    for (const auto& inject_fault : {faults[0], faults[1], faults[2], std::function<void(Host&)>([](Host&) {})}) {
      start_fleet({.rack_count = rack_count, .agent_count = 24, .epochs_per_second = 0});
      EXPECT_LT(measure_last_epoch_ms(fleet->member_hosts[0], inject_fault), 1000);
    }
  }
}

TEST_P(RackTest, AnEpochArrivesAfterTheStandbyThatAnnouncedItFallsSilent) {
  for (const double epochs_per_second : {0, 50}) {
    for (const Duration phase : {0ms, 400ms, 800ms}) {
      start_fleet({.agent_count = 40, .epochs_per_second = epochs_per_second}, 6s + phase);
      for (size_t index = 0; index < 2; ++index) fleet->member_hosts[index].pause();
      fleet->service.put_record("p/last", "");
      fleet->service.seal_epoch();
      fleet->scheduler.run_for(20ms);
      for (size_t index = 2; index < 4; ++index) fleet->member_hosts[index].pause();
      EXPECT_LT(20 + measure_max_lag_ms(), 1000) << epochs_per_second;
    }
  }
}

TEST_P(RackTest, SlowAnswersOfAnOverloadedFleetCostFewHandshakes) {
  for (const size_t rack_count : {0, 3}) {
    // The agents lag by about 300 and 700 ms.
    for (const auto& [read_time, max_count] : {std::pair{3ms, 24U / 2}, {6ms, 24U * 3}}) {
      start_fleet({.rack_count = rack_count, .agent_count = 24});
      const uint64_t handshake_count = fleet->count_events("handshake");
      Resource processor;
      for (Host& host : fleet->subscriber_hosts) {
        host.processor = &processor;
        host.read_time = read_time;
      }
      fleet->scheduler.run_for(20s);
      EXPECT_LE(fleet->count_events("handshake") - handshake_count, max_count);
      fleet.reset();
    }
  }
}

TEST_P(RackTest, ThreeSlowElectionsCostFewHandshakes) {
  for (const size_t rack_count : {0, 3}) {
    start_fleet({.rack_count = rack_count, .agent_count = 24}, kSettlingTime);
    const uint64_t handshake_count = fleet->count_events("handshake");
    for (const Duration duration : {450ms, 550ms, 650ms}) {
      for (MemberHost& member : fleet->member_hosts) member.peer_link.is_isolated = true;
      fleet->scheduler.run_for(duration);
      for (MemberHost& member : fleet->member_hosts) member.peer_link.is_isolated = false;
      fleet->scheduler.run_for(6s);
    }
    // Only a subscriber whose confirmations reach `suspect_age` compares its relay with another.
    EXPECT_LE(fleet->count_events("handshake"), handshake_count + 4 + 3 * fleet->relay_hosts.size());
  }
}

}  // namespace
}  // namespace clustermap::simulation::feeds

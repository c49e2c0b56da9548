// What subscribers do after each kind of failure, on simulated time, so the limits hold on any machine.
#include <gtest/gtest.h>

#include "feed_simulator/fleet.h"

namespace clustermap::simulation::feeds {
namespace {

constexpr FleetOptions kAgents{.agent_count = 30};
constexpr FleetOptions kDaemons{.daemon_count = 30};
constexpr FleetOptions kClients{.client_count = 30};
constexpr FleetOptions kAllKinds{.client_count = 10, .daemon_count = 10, .agent_count = 10};

// The parameter is the seed.
class FailoverTest : public testing::TestWithParam<uint64_t> {
 protected:
  FailoverTest() { spdlog::set_level(spdlog::level::off); }

  void start_fleet(const FleetOptions& options) {
    fleet.emplace(GetParam(), options);
    fleet->wait_until_current(10s);
    fleet->scheduler.run_for(5s);
  }

  MemberHost& get_leader() { return dynamic_cast<MemberHost&>(*fleet->service.get_leader()); }
  MemberHost& get_follower() { return fleet->member_hosts[&fleet->member_hosts[0] == &get_leader() ? 1 : 0]; }

  void set_peer_links_isolated(bool is_isolated) {
    for (MemberHost& member : fleet->member_hosts) member.peer_link.is_isolated = is_isolated;
  }

  size_t count_subscribers(const Host& relay) {
    return std::ranges::count(fleet->subscriber_hosts, relay.get_name(),
                              [](SubscriberHost& host) { return host.get_process().get_relay_name(); });
  }

  uint64_t count_events_during(std::string_view name, Duration duration) {
    const uint64_t count = fleet->count_events(name);
    fleet->scheduler.run_for(duration);
    return fleet->count_events(name) - count;
  }

  int64_t measure_max_lag_ms(Duration duration = 3s) { return fleet->measure_max_lag(duration) / 1ms; }

  const std::array<std::function<void(MemberHost&)>, 4> silent_faults{
      [](Host& host) { host.stop(true); }, [](Host& host) { host.pause(); },
      [](Host& host) { host.bytes_per_second = 2000; },
      [](MemberHost& member) { member.peer_link.is_isolated = true; }};
  std::optional<Fleet> fleet;
};

INSTANTIATE_TEST_SUITE_P(Seeds, FailoverTest, testing::Range<uint64_t>(1, 3));

TEST_P(FailoverTest, AgentsLeaveAKilledMemberWithoutAHandshakeOrStaleness) {
  start_fleet(kAgents);
  get_follower().stop();
  EXPECT_LT(measure_max_lag_ms(), 20);
  EXPECT_EQ(fleet->count_events("stale"), 0);
}

TEST_P(FailoverTest, AnAgentLeavesAFollowerThatFailsJustAfterARebalanceWithin400Ms) {
  for (const auto& inject_fault : silent_faults) {
    start_fleet(kAgents);
    get_follower().stop();
    fleet->scheduler.run_for(1s);
    get_follower().start();
    ASSERT_TRUE(fleet->scheduler.run_until([&] { return count_subscribers(get_follower()) > 0; }, 60s));
    inject_fault(get_follower());
    EXPECT_LT(measure_max_lag_ms(), 400);
  }
}

TEST_P(FailoverTest, ASnapshotThatMakesProgressIsNotRestarted) {
  start_fleet({.daemon_count = 2, .agent_count = 2, .epochs_per_second = 5});
  std::mt19937_64 random_engine(GetParam());
  for (SubscriberHost& host : fleet->subscriber_hosts) host.stop();
  for (int index = 0; index < 40; ++index) {
    std::string value(64 << 10, '\0');
    std::ranges::generate(value, [&] { return static_cast<char>(random_engine()); });
    fleet->service.put_record(fmt::format("p/large{}", index), value);
  }
  fleet->scheduler.run_for(1s);
  for (SubscriberHost& host : fleet->subscriber_hosts) {
    host.cached_epoch = nullptr;
    host.bytes_per_second = 120'000;
    host.start();
  }
  // One transfer takes 22 s. A subscriber may still move before its first chunk.
  EXPECT_LT(fleet->wait_until_current(120s), 27s);
}

TEST_P(FailoverTest, AnEarlierLossOfQuorumDoesNotDelayAClientsFailover) {
  for (const auto& inject_fault : silent_faults) {
    start_fleet(kClients);
    set_peer_links_isolated(true);
    fleet->scheduler.run_for(40s);
    set_peer_links_isolated(false);
    fleet->scheduler.run_for(5s);
    inject_fault(get_follower());
    EXPECT_LT(measure_max_lag_ms(40s), 7000);
  }
}

TEST_P(FailoverTest, ClientsLeaveAMinorityThatStaysStaleAfterALossOfQuorum) {
  start_fleet(kClients);
  set_peer_links_isolated(true);
  fleet->scheduler.run_for(90s);
  for (size_t index = 0; index < 3; ++index) fleet->member_hosts[index].peer_link.is_isolated = false;
  EXPECT_LT(measure_max_lag_ms(70s), 13'000);
}

TEST_P(FailoverTest, ClientsLeaveAFollowerThatIsStaleOnlyAtTimes) {
  start_fleet(kClients);
  MemberHost& follower = get_follower();
  std::set<SubscriberHost*> remaining_hosts;
  for (SubscriberHost& host : fleet->subscriber_hosts) remaining_hosts.insert(&host);
  for (int count = 0; count < 4; ++count) {
    follower.peer_link.is_isolated = true;
    fleet->scheduler.run_for(3500ms);
    follower.peer_link.is_isolated = false;
    fleet->scheduler.run_for(500ms);
    // A rebalance may bring a client back.
    std::erase_if(remaining_hosts,
                  [&](auto* host) { return host->get_process().get_relay_name() != follower.get_name(); });
  }
  EXPECT_EQ(remaining_hosts.size(), 0);
}

TEST_P(FailoverTest, NoSubscriberLagsForLongUnderAFaultEvery7Seconds) {
  for (const auto& [options, max_lag_ms] : {std::pair{kAgents, 900}, {kDaemons, 2000}, {kClients, 5990}}) {
    start_fleet(options);
    for (size_t index = 0; index < 16; ++index) {
      MemberHost& member = index % 3 == 0 ? get_leader() : fleet->member_hosts[index % 5];
      index % 5 == 4 ? member.stop() : silent_faults[index % 5](member);
      EXPECT_LT(measure_max_lag_ms(6s), max_lag_ms) << "fault " << index;
      member.bytes_per_second = 0;
      member.peer_link.is_isolated = false;
      member.is_running() ? member.resume() : member.start();
      EXPECT_LT(measure_max_lag_ms(1s), max_lag_ms);
    }
  }
}

TEST_P(FailoverTest, AgentsLeaveASilentOrSlowFollowerWithin400Ms) {
  for (const auto& inject_fault : silent_faults) {
    start_fleet(kAgents);
    inject_fault(get_follower());
    EXPECT_LT(measure_max_lag_ms(), 400);
    EXPECT_EQ(count_subscribers(get_follower()), 0);
  }
}

TEST_P(FailoverTest, AnElectionMovesOnlyTheSubscribersOfTheLostLeader) {
  start_fleet(kAllKinds);
  Host& leader = get_leader();
  const uint64_t expected_count = fleet->count_events("feed_start") + count_subscribers(leader);
  leader.stop(true);
  fleet->scheduler.run_for(4500ms);
  fleet->wait_until_current(4s);
  // A mirror makes a subscriber current before it switches.
  fleet->scheduler.run_for(200ms);
  EXPECT_EQ(fleet->count_events("feed_start"), expected_count);
}

TEST_P(FailoverTest, AnEpochThatOnlyTheLostLeaderHasAttractsNoAgent) {
  start_fleet(kAgents);
  MemberHost& leader = get_leader();
  const size_t expected_count = fleet->count_events("switch") + count_subscribers(leader);
  set_peer_links_isolated(true);
  leader.peer_link.is_isolated = false;
  fleet->service.put_record("p/last", "");
  fleet->service.seal_epoch();
  leader.peer_link.is_isolated = true;
  fleet->scheduler.run_for(390ms);
  set_peer_links_isolated(false);
  leader.peer_link.is_isolated = true;
  fleet->scheduler.run_for(3s);
  EXPECT_EQ(fleet->count_events("switch"), expected_count);
}

TEST_P(FailoverTest, EverySubscriberLeavesAFollowerThatLagsBehindItsPeers) {
  start_fleet(kAllKinds);
  get_follower().peer_link.bytes_per_second = 2000;
  fleet->scheduler.run_for(1500ms);
  EXPECT_EQ(fleet->count_events("stale"), 0);
  fleet->scheduler.run_for(12s);
  EXPECT_EQ(count_subscribers(get_follower()), 0);
}

TEST_P(FailoverTest, DaemonsLeaveASilentFollowerWithin1500Ms) {
  start_fleet(kDaemons);
  get_follower().stop(true);
  EXPECT_LT(measure_max_lag_ms(), 1500);
  EXPECT_EQ(fleet->count_events("stale"), 0);
}

TEST_P(FailoverTest, DaemonsAndAgentsLeaveASilentMemberWithoutNewEpochs) {
  start_fleet({.daemon_count = 15, .agent_count = 15, .epochs_per_second = 0});
  get_follower().pause();
  EXPECT_EQ(count_events_during("stale", 3s), 0);
  EXPECT_EQ(count_subscribers(get_follower()), 0);
}

TEST_P(FailoverTest, ALossOfQuorumMovesNoOneAndCostsFewHandshakes) {
  start_fleet(kAllKinds);
  const uint64_t feed_start_count = fleet->count_events("feed_start");
  set_peer_links_isolated(true);
  // One for each agent in 2 s, for each daemon in 4 s, and for each client in 12 s.
  EXPECT_LT(count_events_during("handshake", 60s), 10 * (30 + 15 + 5));
  for (SubscriberHost& host : fleet->subscriber_hosts) EXPECT_TRUE(host.get_process().is_stale());
  set_peer_links_isolated(false);
  EXPECT_LT(fleet->wait_until_current(10s), 1500ms);
  EXPECT_EQ(count_events_during("feed_start", 3s) + fleet->count_events("feed_start"), feed_start_count);
}

TEST_P(FailoverTest, AgentsAndDaemonsReturnWithin4SecondsOfALongOutage) {
  for (const bool loses_power : {false, true}) {
    start_fleet({.daemon_count = 5, .agent_count = 10});
    for (Host& member : fleet->member_hosts) member.stop(loses_power);
    fleet->scheduler.run_for(300s);
    for (size_t index = 0; index < 3; ++index) fleet->member_hosts[index].start();
    EXPECT_LT(fleet->wait_until_current(60s), 4s);
  }
}

TEST_P(FailoverTest, AgentsFollowARollingRestartWithin200Ms) {
  start_fleet(kAgents);
  for (Host& member : fleet->member_hosts) {
    member.stop();
    EXPECT_LT(measure_max_lag_ms(1s), 200);
    member.start();
    EXPECT_LT(measure_max_lag_ms(1s), 200);
  }
}

TEST_P(FailoverTest, SilentRelaysDoNotHideTheMembers) {
  fleet.emplace(GetParam(), FleetOptions{.silent_relay_count = 24, .daemon_count = 5, .agent_count = 5});
  EXPECT_LT(fleet->wait_until_current(60s), 1500ms);
  fleet.emplace(GetParam(), FleetOptions{.silent_relay_count = 24, .client_count = 10});
  EXPECT_LT(fleet->wait_until_current(60s), 3500ms);
}

// A saturated link still carries a handshake, but takes many seconds for it.
TEST_P(FailoverTest, SaturatedRelaysAndASaturatedMemberDoNotHideTheOtherMembers) {
  for (const double bytes_per_second : {50, 75, 150}) {
    start_fleet({.relay_level_count = 1, .client_count = 100, .epochs_per_second = 10});
    for (Host& relay : fleet->relay_hosts) relay.bytes_per_second = bytes_per_second;
    get_follower().bytes_per_second = bytes_per_second;
    EXPECT_LT(measure_max_lag_ms(25s), 20000) << bytes_per_second;
  }
}

TEST_P(FailoverTest, SilentRelaysDoNotDelayTheReturnToARestartedMember) {
  start_fleet({.member_count = 1, .silent_relay_count = 24, .daemon_count = 5, .agent_count = 5});
  fleet->member_hosts[0].stop();
  fleet->scheduler.run_for(20s);
  fleet->member_hosts[0].start();
  EXPECT_LT(fleet->wait_until_current(60s), 1500ms);
}

TEST_P(FailoverTest, SubscribersReturnToTheirRelayWithoutTurningStale) {
  start_fleet(kAllKinds);
  Host& follower = get_follower();
  const size_t count = count_subscribers(follower);
  follower.stop();
  fleet->scheduler.run_for(10s);
  follower.start();
  EXPECT_EQ(count_events_during("stale", 45s), 0);
  EXPECT_EQ(count_subscribers(follower), count);
}

TEST_P(FailoverTest, SubscribersBehindTheirOwnSlowLinksTurnStaleAndRarelySwitch) {
  start_fleet({.client_count = 2, .daemon_count = 2, .agent_count = 2});
  for (Host& host : fleet->subscriber_hosts) host.bytes_per_second = 3000;
  EXPECT_LT(count_events_during("switch", 60s), 6 * 10);
  for (SubscriberHost& host : fleet->subscriber_hosts) EXPECT_TRUE(host.get_process().is_stale());
}

TEST_P(FailoverTest, APausedAgentIsStaleWhenItResumesAndKeepsItsRelay) {
  start_fleet(kAgents);
  for (Host& host : fleet->subscriber_hosts) host.pause();
  fleet->scheduler.run_for(4s);
  const uint64_t switch_count = fleet->count_events("switch");
  for (SubscriberHost& host : fleet->subscriber_hosts) {
    host.resume();
    EXPECT_TRUE(host.get_process().is_stale());
  }
  EXPECT_LT(fleet->wait_until_current(10s), 500ms);
  fleet->scheduler.run_for(500ms);
  EXPECT_EQ(fleet->count_events("switch"), switch_count);
}

TEST_P(FailoverTest, EverySubscriberIsCurrentWithin6SecondsOfARestore) {
  start_fleet(kAllKinds);
  for (Host& member : fleet->member_hosts) member.stop();
  fleet->scheduler.run_for(60s);
  fleet->restore_service(1'000'000);
  EXPECT_LT(fleet->wait_until_current(60s), 6s);
}

TEST_P(FailoverTest, SubscribersAheadOfANewGenerationStayStale) {
  start_fleet(kAllKinds);
  fleet->restore_service(2);
  // The new history passes their epoch meanwhile.
  fleet->scheduler.run_for(3s);
  EXPECT_EQ(count_events_during("fresh", 15s), 0);
  EXPECT_GT(fleet->count_events("hash_mismatch"), 0);
  EXPECT_LT(count_events_during("handshake", 10s), 30 * 12);
  for (SubscriberHost& host : fleet->subscriber_hosts) EXPECT_TRUE(host.get_process().is_stale());
}

TEST_P(FailoverTest, SubscribersWithoutAMapDownloadItFromStandaloneRelaysUnlessThoseAreSilent) {
  start_fleet({.relay_level_count = 1, .client_count = 10, .daemon_count = 10, .agent_count = 10});
  const auto restart_without_caches = [&] {
    for (SubscriberHost& host : fleet->subscriber_hosts) {
      host.stop();
      host.cached_epoch = nullptr;
      host.start();
    }
  };
  restart_without_caches();
  fleet->wait_until_current(1s);
  EXPECT_EQ(count_subscribers(fleet->relay_hosts[0]) + count_subscribers(fleet->relay_hosts[1]), 30);
  for (Host& relay : fleet->relay_hosts) relay.stop(true);
  restart_without_caches();
  fleet->wait_until_current(4s);
}

TEST_P(FailoverTest, ASteadyFleetBelowThreeLevelsOfRelaysNeverSwitchesOrTurnsStale) {
  start_fleet({.relay_level_count = 3, .client_count = 5, .daemon_count = 5, .agent_count = 5});
  fleet->scheduler.run_for(90s);
  const uint64_t stale_count = fleet->count_events("stale");
  EXPECT_EQ(count_events_during("attempt", 30s), 0);
  EXPECT_EQ(fleet->count_events("stale"), stale_count);
}

}  // namespace
}  // namespace clustermap::simulation::feeds

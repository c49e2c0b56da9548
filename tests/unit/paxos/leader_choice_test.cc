// Which member leads, by the members' speeds and priorities. leader_monitor_test.cc has the extreme delays.
#include "test_cluster.h"

namespace clustermap::paxos {
namespace {

class LeaderChoice : public TestCluster {
 protected:
  void SetUp() override {
    start_cluster();
    run_for(2s);
    ballot = get_core(1).get_ballot();
    is_delivered = [this](const Packet& packet) {
      return get_latency(packet) == 0ms && !paused_ids.contains(packet.receiver_id);
    };
  }

  Duration get_latency(const Packet& packet) {
    const bool has_slow_leader = get_core(packet.sender_id).get_state() == State::kLeader;
    return latencies[packet.sender_id] + (has_slow_leader ? leader_latency : 0ms);
  }

  // Proposes an entry every 200 ms. Returns the number of elections.
  int run_load(Duration duration) {
    int election_count = 0;
    for (const Duration end_time = now + duration; now < end_time; now += 10ms) {
      for (auto& [id, member] : members) {
        if (paused_ids.contains(id)) continue;
        member.core->advance_time(now + 10ms - std::exchange(tick_times[id], now + 10ms));
        if (member.core->get_state() != State::kLeader || member.core->get_ballot() < ballot) continue;
        if (std::exchange(ballot, member.core->get_ballot()) < member.core->get_ballot()) ++election_count;
        if (now % 200ms == 0ms) std::ignore = member.core->propose("a");
      }
      deliver_due_packets();
    }
    return election_count;
  }

  void deliver_due_packets() {
    deliver_messages();
    for (Packet& packet : std::exchange(withheld_packets, {}))
      packets_by_due_time.emplace(now + get_latency(packet), std::move(packet));
    std::erase_if(packets_by_due_time, [&](const auto& entry) {
      const auto& [due_time, packet] = entry;
      if (due_time > now || paused_ids.contains(packet.receiver_id)) return false;
      get_core(packet.receiver_id).handle_message(packet.sender_id, packet.message);
      return true;
    });
    deliver_messages();
  }

  int pause_member(MemberId id, Duration pause_duration, Duration run_duration) {
    paused_ids = {id};
    const int election_count = run_load(pause_duration);
    paused_ids.clear();
    return election_count + run_load(run_duration);
  }

  void set_priorities(const std::vector<uint32_t>& priorities) {
    for (auto& [id, member] : members) member.core->set_leader_preference(priorities[id - 1], /*can_lead=*/true);
  }

  Duration now{};
  Ballot ballot = 0;
  std::map<MemberId, Duration> latencies;  // Of each member's messages.
  Duration leader_latency{};               // Added for whichever member leads.
  std::set<MemberId> paused_ids;
  std::map<MemberId, Duration> tick_times;
  std::multimap<Duration, Packet> packets_by_due_time;
};

TEST_F(LeaderChoice, DistantLeaderIsReplacedOnce) {
  latencies[1] = 200ms;
  EXPECT_EQ(run_load(600ms), 1);
  EXPECT_EQ(run_load(60s), 0);
}

TEST_F(LeaderChoice, LeaderInARemoteSiteIsReplacedByAMemberOfAnotherSite) {
  latencies = {{1, 60ms}, {2, 60ms}};
  EXPECT_EQ(run_load(2s), 1);
  EXPECT_GT(find_leader(), 2);
  EXPECT_EQ(run_load(60s), 0);
}

TEST_F(LeaderChoice, SmallDifferenceCausesNoElection) {
  latencies[1] = 20ms;
  EXPECT_EQ(run_load(30s), 0);
  for (MemberId id = 2; id <= 5; ++id) latencies[id] = 20ms;
  latencies[1] = 80ms;
  EXPECT_EQ(run_load(30s), 0);
}

TEST_F(LeaderChoice, RepeatedPausesAddUp) {
  EXPECT_EQ(pause_member(1, 300ms, 50ms), 0);
  EXPECT_EQ(pause_member(1, 300ms, 50ms), 1);
  for (int count = 0; count < 100; ++count) ASSERT_EQ(pause_member(1, 300ms, 50ms), 0);
}

TEST_F(LeaderChoice, RarePausesBelowTheElectionTimeoutCauseNoElection) {
  for (int count = 0; count < 50; ++count) ASSERT_EQ(pause_member(1, 340ms, 3s + count * 10ms), 0);
}

TEST_F(LeaderChoice, ShortPeriodsOfLatencyCauseNoElection) {
  for (int count = 0; count < 50; ++count) {
    latencies[1] = 150ms;
    ASSERT_EQ(run_load(150ms), 0);
    latencies[1] = 0ms;
    ASSERT_EQ(run_load(2s + count * 10ms), 0);
  }
}

TEST_F(LeaderChoice, PausedFollowerNeitherCausesNorWinsAnElection) {
  for (int count = 0; count < 50; ++count) ASSERT_EQ(pause_member(2, 300ms, 50ms), 0);
  latencies[1] = 200ms;
  EXPECT_EQ(pause_member(2, 300ms, 400ms), 1);
  EXPECT_GT(find_leader(), 2);
}

TEST_F(LeaderChoice, SuccessorIsReplacedForALaterFault) {
  for (int count = 0; count < 5; ++count) {
    latencies = {{find_leader(), 200ms}};
    ASSERT_EQ(run_load(600ms), 1);
    latencies.clear();
    ASSERT_EQ(run_load(4s), 0);
  }
}

TEST_F(LeaderChoice, LoadThatSlowsDownAnyLeaderCausesOneElectionAndHidesNoFault) {
  leader_latency = 100ms;
  EXPECT_EQ(run_load(12min), 1);
  latencies[find_leader()] = 250ms;
  EXPECT_EQ(run_load(1s), 1);
}

TEST_F(LeaderChoice, LargeMessagesMayDelayTheLeaderForSeconds) {
  for (int step = 0; step < 200; ++step) {
    latencies[1] = std::min<Duration>(step * 20ms, 2s);
    for (MemberId id = 2; id <= 5; ++id) {
      for (int part = 0; part < 4; ++part) get_core(id).report_partial_message(1);
    }
    ASSERT_EQ(run_load(100ms), 0);
  }
}

TEST_F(LeaderChoice, LeaderWithASteadilySlowDiskTransfers) {
  int election_count = 0;
  members[1].is_disk_stalled = true;
  for (int count = 0; count < 10; ++count) {
    election_count += run_load(600ms);
    get_core(1).report_synced(members[1].unsynced_writes.back().sequence);
  }
  EXPECT_EQ(election_count, 1);
}

TEST_F(LeaderChoice, OldSlowSyncDoesNotKeepTheHighestPriorityFromLeadingAnIdleCluster) {
  members[4].is_disk_stalled = true;
  run_load(600ms);
  members[4].is_disk_stalled = false;
  heal_network();
  set_priorities({1, 1, 1, 2, 1});
  run_for(9s);
  EXPECT_EQ(find_leader(), 4);
}

TEST_F(LeaderChoice, HighestPriorityLeads) {
  set_priorities({1, 2, 1, 5, 0});
  EXPECT_EQ(run_load(1s), 1);
  EXPECT_EQ(find_leader(), 4);
  EXPECT_EQ(run_load(60s), 0);
}

TEST_F(LeaderChoice, HighestRemainingPriorityWinsAfterAFailureAndYieldsOnTheReturn) {
  set_priorities({9, 0, 1, 5, 1});
  run_load(100ms);
  paused_ids = {1};
  EXPECT_EQ(run_load(5s), 1);
  EXPECT_EQ(find_leader(), 4);
  paused_ids.clear();
  EXPECT_EQ(run_load(5s), 1);
  EXPECT_EQ(find_leader(), 1);
}

TEST_F(LeaderChoice, SlowMemberLeadsOnlyAfterItsRecoveryDespiteItsPriority) {
  set_priorities({9, 1, 1, 5, 1});
  latencies[1] = 200ms;
  EXPECT_EQ(run_load(60s), 1);
  EXPECT_EQ(find_leader(), 4);
  latencies.clear();
  EXPECT_EQ(run_load(5s), 1);
  EXPECT_EQ(find_leader(), 1);
}

TEST_F(LeaderChoice, MemberThatIsSlowOnlyWhileItLeadsReturnsEverLessOften) {
  set_priorities({9, 1, 1, 1, 1});
  int election_count = 0;
  for (int step = 0; step < 6000; ++step) {
    latencies[1] = get_core(1).get_state() == State::kLeader ? 200ms : 0ms;
    election_count += run_load(100ms);
  }
  EXPECT_LE(election_count, 2 * 10);  // The wait doubles from 1 s.
}

TEST_F(LeaderChoice, PriorityZeroLeadsOnlyIfNobodyElseCan) {
  set_priorities({1, 0, 0, 0, 0});
  latencies[1] = 200ms;
  EXPECT_EQ(run_load(30s), 0);
  paused_ids = {1};
  EXPECT_EQ(run_load(5s), 1);
  paused_ids.clear();
  EXPECT_EQ(run_load(5s), 1);
  EXPECT_EQ(find_leader(), 1);
  EXPECT_EQ(run_load(30s), 0);
}

TEST_F(LeaderChoice, MemberThatCannotLeadGetsNoLeadership) {
  get_core(2).set_leader_preference(9, /*can_lead=*/false);
  EXPECT_EQ(run_load(5s), 0);
  latencies[1] = 200ms;
  EXPECT_EQ(run_load(5s), 1);
  EXPECT_GT(find_leader(), 2);
}

// A leader of release 0.5 sends no health.
TEST_F(LeaderChoice, LeaderWithoutHealthIsJudgedByItsAccepts) {
  for (MemberId id = 2; id <= 5; ++id) get_core(id).report_disconnected(1);
  // Contact resumes before the first pre-vote.
  propose(1, "a");
  const auto run_without_health = [&](Duration duration) {
    int election_count = 0;
    for (; duration > 0ms; duration -= 10ms) {
      election_count += run_load(10ms);
      std::erase_if(packets_by_due_time, [](const auto& entry) { return entry.second.message.has_health(); });
    }
    return election_count;
  };
  latencies[1] = 20ms;
  run_without_health(20s);
  ASSERT_EQ(find_leader(), 1);
  latencies[1] = 300ms;
  EXPECT_EQ(run_without_health(2s), 1);
}

}  // namespace
}  // namespace clustermap::paxos

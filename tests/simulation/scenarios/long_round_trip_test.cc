// The round trip between any two members exceeds the election timeout.
#include "scenario.h"

namespace clustermap::simulation {
namespace {

class LongRoundTrip : public Scenario {
 protected:
  // The step in latency exceeds the election timeout for some seeds, so that the leader steps down.
  void SetUp() override {
    Scenario::SetUp();
    constexpr std::array<Duration, 4> kRoundTrips{450ms, 700ms, 1200ms, 2000ms};
    cluster.get_network().set_conditions({.latency = kRoundTrips[GetParam() % 4] / 2, .jitter = 10ms});
    ASSERT_TRUE(scheduler.run_until([&] { return scheduler.get_time() >= 15s && cluster.find_leader(); }, 30s));
    scheduler.run_for(5s);
    leader = cluster.find_leader();
    ASSERT_NE(leader, nullptr);
    followers = cluster.get_machines();
    std::erase(followers, leader);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, LongRoundTrip, testing::Range(0, 8));

TEST_P(LongRoundTrip, WriteAppliesAfterACrashOfTheLeader) {
  crash_machines({leader});
  EXPECT_TRUE(wait_for_write(20s));
}

TEST_P(LongRoundTrip, WriteAppliesAfterTheIsolationOfTheLeaderAndAFollower) {
  for (const Machine* machine : {leader, followers[0]})
    cluster.set_member_links(machine->get_id(), LinkState::kDropping);
  EXPECT_TRUE(wait_for_write(20s));
}

TEST_P(LongRoundTrip, WriteAppliesAfterTheLossOfOneLinkOfTheLeader) {
  cluster.get_network().set_pair_state(leader->get_id(), followers[0]->get_id(), LinkState::kDropping);
  scheduler.run_for(30s);
  EXPECT_TRUE(wait_for_write(10s));
}

TEST_P(LongRoundTrip, WriteAppliesAfterALongPartition) {
  for (const Machine* machine : cluster.get_machines())
    cluster.set_member_links(machine->get_id(), LinkState::kDropping);
  scheduler.run_for(2min);
  cluster.get_network().open_all_links();
  EXPECT_TRUE(wait_for_write(20s));
}

TEST_P(LongRoundTrip, WriteAppliesAfterTheRestartOfABareMajority) {
  crash_machines(cluster.get_machines());
  start_machines({followers[0], followers[1], followers[2]});
  EXPECT_TRUE(wait_for_write(30s));
}

TEST_P(LongRoundTrip, MispredictionKeepsTheLeader) {
  const paxos::Ballot ballot = get_core(leader).get_ballot();
  const paxos::Ballot elected_ballot = get_core(leader).get_elected_ballot();
  leader->corrupt_worker();
  EXPECT_TRUE(wait_for_write(20s));
  EXPECT_GT(get_core(leader).get_ballot(), ballot);
  EXPECT_EQ(get_core(leader).get_elected_ballot(), elected_ballot);
}

TEST_P(LongRoundTrip, SustainedWritesApply) {
  std::vector<const Client::Request*> requests;
  for (int step = 0; step < 120; ++step) {
    requests.push_back(&client.submit_command(*cluster.get_machines()[step % 5], make_map_command("t/0")));
    scheduler.run_for(500ms);
  }
  scheduler.run_for(10s);
  const auto is_applied = [](const auto* request) { return request->result && !request->result->has_error(); };
  EXPECT_EQ(std::ranges::count_if(requests, is_applied), 120);
}

// The round trip is near the election timeout, so a follower's pre-vote may count.
class EqualRoundTrips : public Scenario {
 protected:
  void raise_latency_gradually(Duration latency) {
    for (int step = 1; step <= 10; ++step) {
      cluster.get_network().set_conditions({.latency = latency * step / 10, .jitter = 1ms});
      scheduler.run_for(500ms);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, EqualRoundTrips, testing::Range(0, 12));

TEST_P(EqualRoundTrips, CauseNoElection) {
  const paxos::Ballot ballot = get_core(leader).get_ballot();
  raise_latency_gradually(170ms + GetParam() * 5ms);
  scheduler.run_for(40s);
  EXPECT_EQ(get_core(leader).get_ballot(), ballot);
}

TEST_P(EqualRoundTrips, CauseNoElectionAfterTheLossOfOneLinkOfTheLeader) {
  const paxos::Ballot ballot = get_core(leader).get_ballot();
  raise_latency_gradually(240ms + GetParam() * 30ms);
  scheduler.run_for(15s);
  cluster.get_network().set_pair_state(leader->get_id(), followers[0]->get_id(), LinkState::kDropping);
  scheduler.run_for(20s);
  EXPECT_EQ(get_core(followers[1]).get_ballot(), ballot);
}

}  // namespace
}  // namespace clustermap::simulation

// Bounds on the write gap, in simulated time.
#include "scenario.h"
#include "simulator/random_run.h"

namespace clustermap::simulation {
namespace {

class Availability : public Scenario {};
INSTANTIATE_TEST_SUITE_P(Seeds, Availability, testing::Range(0, 4));

// For scenarios whose outcome depends on the phase of the heartbeats.
class Elections : public Scenario {};
INSTANTIATE_TEST_SUITE_P(Seeds, Elections, testing::Range(0, 200));

TEST_P(Availability, SlowWorkerDoesNotDelayTheRejectionOfADivergentCommand) {
  followers[0]->stall_worker(10s);
  const auto& request = client.submit_command(*leader, make_map_command(kNondeterministicCommand));
  ASSERT_TRUE(scheduler.run_until([&] { return request.is_finished(); }, 500ms));
  EXPECT_EQ(request.result.value_or(pb::CommandResult()).error().fault().kind(), "divergent");
  EXPECT_TRUE(wait_for_write(100ms));
}

TEST_P(Availability, KilledLeaderIsReplacedWithoutElectionTimeout) {
  crash_machines({leader});
  EXPECT_TRUE(wait_for_write(100ms));
}

TEST_P(Availability, LeaderAndFollowerKilledTogetherAreReplacedWithoutElectionTimeout) {
  crash_machines({leader, followers[0]});
  EXPECT_TRUE(wait_for_write(100ms));
}

TEST_P(Availability, PausedLeaderIsReplaced) {
  leader->set_paused(true);
  EXPECT_TRUE(wait_for_write(500ms));
}

TEST_P(Elections, LeaderThatCanOnlySendStepsDown) {
  for (const Machine* follower : followers) {
    cluster.get_network().set_link_state(follower->get_id(), leader->get_id(), LinkState::kDropping);
  }
  EXPECT_TRUE(wait_for_write(540ms));
  EXPECT_FALSE(leader->get_node()->has_quorum());
}

TEST_P(Availability, CutLinkCausesNoElection) {
  const uint64_t election_count = count_elections();
  cluster.get_network().set_pair_state(leader->get_id(), followers[0]->get_id(), LinkState::kDropping);
  scheduler.run_for(3s);
  EXPECT_TRUE(wait_for_write(20ms));
  cluster.get_network().open_all_links();
  EXPECT_TRUE(wait_for_quorum(*followers[0]));
  EXPECT_EQ(count_elections(), election_count);
}

TEST_P(Availability, LaggingMemberLeadsIfOnlyItReachesAMajority) {
  Machine& hub = *followers[0];
  cluster.set_member_links(hub.get_id(), LinkState::kDropping);
  for (int i = 0; i < 20; ++i) ASSERT_TRUE(wait_for_write(100ms));
  for (const Machine* machine : followers) cluster.set_member_links(machine->get_id(), LinkState::kDropping);
  cluster.set_member_links(hub.get_id(), LinkState::kOpen);
  EXPECT_TRUE(wait_for_write(1s));
  EXPECT_EQ(cluster.find_leader(), &hub);
}

TEST_P(Availability, PauseOfAllMembersCausesNoElection) {
  const uint64_t election_count = count_elections();
  for (Machine* machine : cluster.get_machines()) machine->set_paused(true);
  scheduler.run_for(5s);
  for (Machine* machine : followers) machine->set_paused(false);
  scheduler.run_for(200ms);
  leader->set_paused(false);
  scheduler.run_for(1s);
  EXPECT_EQ(count_elections(), election_count);
}

TEST_P(Availability, SlowLeaderDiskDelaysNoWrite) {
  leader->set_sync_latency(10s);
  for (int i = 0; i < 20; ++i) {
    EXPECT_TRUE(wait_for_write(20ms));
    scheduler.run_for(200ms);
  }
  EXPECT_NE(cluster.find_leader(), leader);
}

TEST_P(Availability, ElectionSucceedsWhenEveryFsyncTakes500Milliseconds) {
  for (Machine* machine : cluster.get_machines()) machine->set_sync_latency(500ms);
  ASSERT_TRUE(wait_for_write(2s));
  const uint64_t election_count = count_elections();
  leader->set_paused(true);
  EXPECT_TRUE(wait_for_write(4s));
  EXPECT_EQ(count_elections(), election_count + 1);
}

// Members whose last heartbeats differ may become candidates at once. That costs no further round of ballots.
TEST_P(Elections, FirstRoundOfBallotsElectsALeaderWhenEveryFsyncTakes500Milliseconds) {
  for (Machine* machine : cluster.get_machines()) machine->set_sync_latency(500ms);
  ASSERT_TRUE(wait_for_write(2s));
  const auto get_round = [](const Machine* machine) {
    return get_core(machine).get_ballot() / (paxos::kMaxMemberId + 1);
  };
  const uint64_t round = get_round(leader);
  leader->set_paused(true);
  EXPECT_TRUE(wait_for_write(4s));
  for (const Machine* follower : followers) EXPECT_EQ(get_round(follower), round + 1);
}

TEST_P(Availability, ElectionSucceedsWhenTheRoundTripTakes100Milliseconds) {
  cluster.get_network().set_conditions({.latency = 50ms, .jitter = 5ms});
  ASSERT_TRUE(wait_for_write(1s));
  leader->set_paused(true);
  EXPECT_TRUE(wait_for_write(1500ms));
}

TEST_P(Availability, FullRestartNeedsNoRecoveryTimeout) {
  crash_machines(cluster.get_machines());
  start_machines(cluster.get_machines());
  EXPECT_TRUE(wait_for_write(500ms));
}

TEST_P(Availability, BareMajorityRestartsAfterRecoveryTimeout) {
  crash_machines(cluster.get_machines());
  start_machines({followers[0], followers[1], followers[2]});
  EXPECT_FALSE(wait_for_write(1900ms));
  EXPECT_TRUE(wait_for_write(600ms));
}

TEST_P(Availability, TransferMovesLeadershipToTheTarget) {
  run_command(*leader, make_member_command(pb::Command::TRANSFER_LEADER, followers[0]->get_id()));
  EXPECT_TRUE(wait_for_write(50ms));
  EXPECT_EQ(cluster.find_leader(), followers[0]);
}

TEST_P(Availability, AllMembersCanBeReplacedOneByOne) {
  for (Machine* old_machine : cluster.get_machines()) {
    Machine& new_machine = cluster.add_machine();
    ASSERT_TRUE(run_command(*old_machine, make_member_command(pb::Command::ADD_MEMBER, new_machine.get_id())).result);
    ASSERT_TRUE(wait_for_quorum(new_machine));
    scheduler.run_for(200ms);
    ASSERT_TRUE(
        run_command(new_machine, make_member_command(pb::Command::REMOVE_MEMBER, old_machine->get_id())).result);
    scheduler.run_for(200ms);
    crash_machines({old_machine});
  }
  crash_machines(cluster.get_members());
  start_machines(cluster.get_members());
  EXPECT_TRUE(wait_for_write(500ms));
  EXPECT_EQ(cluster.get_members().front()->get_id(), 6);
}

TEST_P(Availability, AddressUpdateSurvivesTheCrashOfItsLeader) {
  pb::Command command = make_member_command(pb::Command::UPDATE_MEMBER, followers[0]->get_id());
  command.set_member_address("moved.invalid:7000");
  ASSERT_TRUE(run_command(*leader, command).result);
  crash_machines({leader});
  ASSERT_TRUE(wait_for_write(1s));
  scheduler.run_for(200ms);
  for (const Machine* machine : followers) {
    const pb::PaxosMember& member = *paxos::find_member(get_core(machine).get_configuration(), command.member_id());
    EXPECT_EQ(member.address(), command.member_address());
    EXPECT_FALSE(member.learner());
    EXPECT_FALSE(machine->get_node()->get_store().get_state().has_membership_change());
  }
}

TEST_P(Availability, FenceIsPublishedWithoutWaitingForTheEntryInterval) {
  ClusterOptions options;
  options.settings.entry_interval = 100ms;
  Cluster paced_cluster(scheduler, options);
  Client paced_client(paced_cluster);
  ASSERT_TRUE(paced_client.wait_for_write(paced_cluster.get_machines(), 2s));
  Machine& machine = *paced_cluster.find_leader();
  for (int i = 0; i < 40; ++i) {
    paced_client.submit_command(machine, make_map_command("t/0"));
    scheduler.run_for(5ms);
  }
  pb::Command fence = make_map_command("t/1");
  fence.set_is_priority(true);
  const auto& request = paced_client.submit_command(machine, fence);
  EXPECT_TRUE(scheduler.run_until(
      [&] { return request.result && paced_cluster.get_checker().get_published_epoch() >= request.result->epoch(); },
      10ms));
}

// A member is rolled back twice, and the mark of its first attempt to recover arrives after another has lost its disk.
TEST(RandomSimulation, AbandonedIncarnationIsNoLossOfData) {
  spdlog::set_level(spdlog::level::off);
  EXPECT_NO_THROW(run_random_simulation(93021));
}

TEST(RandomSimulation, SeedDeterminesTheRun) {
  spdlog::set_level(spdlog::level::off);
  for (uint64_t seed = 1; seed <= 10; ++seed) EXPECT_EQ(run_random_simulation(seed), run_random_simulation(seed));
}

}  // namespace
}  // namespace clustermap::simulation

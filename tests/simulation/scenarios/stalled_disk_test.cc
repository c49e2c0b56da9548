// Members that answer heartbeats while their disks sync nothing.
#include "scenario.h"

namespace clustermap::simulation {
namespace {

class StalledDisk : public Scenario {
 protected:
  const Client::Request& remove_member(const Machine* member) {
    return run_command(*leader, make_member_command(pb::Command::REMOVE_MEMBER, member->get_id()));
  }

  void set_sync_latency(int follower_count, Duration latency) {
    for (int index = 0; index < follower_count; ++index) followers[index]->set_sync_latency(latency);
  }

  void set_link_states(int follower_count, const Machine* receiver, LinkState state) {
    for (int index = 0; index < follower_count; ++index)
      cluster.get_network().set_link_state(followers[index]->get_id(), receiver->get_id(), state);
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, StalledDisk, testing::Range(0, 3));

TEST_P(StalledDisk, CountsForNoRemovalOrTransfer) {
  set_sync_latency(2, 60s);
  ASSERT_TRUE(client.wait_for_write({leader}, 1s));
  scheduler.run_for(3s);
  EXPECT_FALSE(remove_member(followers[2]).result);
  EXPECT_FALSE(run_command(*leader, make_member_command(pb::Command::TRANSFER_LEADER, followers[0]->get_id())).result);
  EXPECT_TRUE(remove_member(followers[0]).result);
  EXPECT_TRUE(client.wait_for_write({leader}, 1s));
}

TEST_P(StalledDisk, CountsForNoRemovalInAnIdleCluster) {
  set_sync_latency(2, 60s);
  scheduler.run_for(3s);
  EXPECT_FALSE(remove_member(followers[2]).result);
  EXPECT_TRUE(client.wait_for_write({leader}, 1s));
}

TEST_P(StalledDisk, CountsForNoRemovalAfterALeaderChange) {
  Machine* const successor = followers[2];
  ASSERT_TRUE(client.wait_for_write({leader}, 1s));
  // The successor misses their last votes, and gets their first replies after it has established its ballot.
  set_link_states(2, successor, LinkState::kDropping);
  ASSERT_TRUE(client.wait_for_write({leader}, 1s));
  scheduler.run_for(100ms);
  set_sync_latency(2, 60s);
  ASSERT_TRUE(client.wait_for_write({leader}, 1s));
  scheduler.run_for(3s);
  ASSERT_TRUE(run_command(*leader, make_member_command(pb::Command::TRANSFER_LEADER, successor->get_id())).result);
  ASSERT_TRUE(scheduler.run_until([&] { return cluster.find_leader() == successor; }, 5s));
  leader = successor;
  ASSERT_TRUE(client.wait_for_write({leader}, 1s));
  set_link_states(2, successor, LinkState::kOpen);
  scheduler.run_for(500ms);
  EXPECT_FALSE(remove_member(followers[3]).result);
  EXPECT_TRUE(client.wait_for_write({leader}, 1s));
}

TEST_P(StalledDisk, SlowDisksPermitARemoval) {
  set_sync_latency(4, 600ms);
  scheduler.run_for(3s);
  EXPECT_TRUE(remove_member(followers[2]).result);
}

TEST_P(StalledDisk, RemovalWaitsForASlowProbe) {
  for (const Duration latency : {1200ms, 2200ms}) {
    for (Machine* machine : cluster.get_machines()) machine->set_sync_latency(latency);
    scheduler.run_for(10s);
    const auto& request = client.submit_command(
        *followers[0], make_member_command(pb::Command::REMOVE_MEMBER, followers.back()->get_id()));
    ASSERT_TRUE(scheduler.run_until([&] { return request.is_finished(); }, 10s));
    EXPECT_TRUE(request.result && !request.result->has_error());
    followers.pop_back();
  }
}

// Each vote takes two fsyncs.
TEST_P(StalledDisk, SteadilySlowDisksKeepTheQuorumUnderConcurrentWrites) {
  for (Machine* machine : cluster.get_machines()) machine->set_sync_latency(2100ms);
  for (int step = 0; step < 200; ++step) {
    client.submit_command(*leader, make_map_command("t/0"));
    scheduler.run_for(100ms);
    ASSERT_TRUE(step < 100 || leader->get_node()->has_quorum()) << step;
  }
}

TEST_P(StalledDisk, SteadilySlowDisksDoNotCountAsStalled) {
  for (Machine* machine : cluster.get_machines()) machine->set_sync_latency(3500ms);
  for (const Duration delay : {15'000ms, 2050ms}) {
    client.submit_command(*leader, make_map_command("t/0"));
    scheduler.run_for(delay);
  }
  const auto& request = client.submit_command(*leader, make_map_command("t/1"));
  ASSERT_TRUE(scheduler.run_until([&] { return request.is_finished(); }, 10s));
  EXPECT_TRUE(request.result);
}

TEST_P(StalledDisk, SteadilySlowDisksAndACutLinkCauseNoElection) {
  cluster.get_network().set_pair_state(followers[2]->get_id(), followers[3]->get_id(), LinkState::kDropping);
  run_command(*leader, make_member_command(pb::Command::TRANSFER_LEADER, followers[2]->get_id()));
  scheduler.run_for(1s);
  ASSERT_EQ(cluster.find_leader(), followers[2]);
  for (Machine* machine : cluster.get_machines()) machine->set_sync_latency(4s);
  set_sync_latency(2, 2s);
  const uint64_t election_count = count_elections();
  for (int step = 0; step < 60; ++step) {
    client.submit_command(*leader, make_map_command("t/0"));
    scheduler.run_for(step < 3 ? 10s : 500ms);
  }
  EXPECT_EQ(count_elections(), election_count);
}

TEST_P(StalledDisk, RemovalNeedsOneProbe) {
  for (Machine* machine : cluster.get_machines()) machine->set_sync_latency(1s);
  scheduler.run_for(10s);
  const paxos::LogIndex last_index = get_core(leader).get_last_index();
  const auto& request =
      client.submit_command(*leader, make_member_command(pb::Command::REMOVE_MEMBER, followers[2]->get_id()));
  scheduler.run_for(900ms);
  EXPECT_EQ(get_core(leader).get_last_index(), last_index + 1);
  ASSERT_TRUE(scheduler.run_until([&] { return request.is_finished(); }, 5s));
  EXPECT_TRUE(request.result);
}

TEST_P(StalledDisk, HealthNamesTheDisksWhileAMajorityStalls) {
  set_sync_latency(3, 20s);
  client.submit_command(*leader, make_map_command("t/0"));
  scheduler.run_for(3s);
  const auto has_warning = [](const Machine* machine) {
    const pb::ReplicaStatus status = machine->get_node()->get_status();
    return std::ranges::count(status.warnings(), "slow_disk", &pb::ReplicaStatus::Warning::code) > 0;
  };
  for (int index = 0; index < 4; ++index) EXPECT_EQ(has_warning(followers[index]), index < 3);
  EXPECT_FALSE(has_warning(leader));
}

TEST_P(StalledDisk, NewWritesAreRefusedWhileAMajorityStalls) {
  set_sync_latency(3, 20s);
  client.submit_command(*leader, make_map_command("t/0"));
  scheduler.run_for(3s);
  for (Machine* member : {leader, followers[3]}) EXPECT_FALSE(run_command(*member, make_map_command("t/1")).result);
  set_sync_latency(3, 1ms);
  EXPECT_TRUE(wait_for_write(30s));
}

TEST(StalledSender, RestartedMajorityDownloadsTheSnapshotFromAnotherPeer) {
  spdlog::set_level(spdlog::level::off);
  Scheduler scheduler(0);
  ClusterOptions options;
  options.settings.paxos.retained_bytes = 1000;
  Cluster cluster(scheduler, options);
  Client client(cluster);
  const std::vector<Machine*> machines = cluster.get_machines();
  ASSERT_TRUE(client.wait_for_write(machines, 1s));
  scheduler.run_for(500ms);
  machines[4]->crash_process(/*closes_connections=*/true);
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(client.wait_for_write({machines[2]}, 5s));
  scheduler.run_for(500ms);
  for (int index = 1; index < 4; ++index) machines[index]->crash_process(/*closes_connections=*/true);
  machines[0]->set_sync_latency(600s);
  machines[0]->set_history_read_latency(600s);
  scheduler.run_for(2s);
  for (int index = 4; index > 1; --index) {
    machines[index]->start_process();
    scheduler.run_for(500ms);
  }
  EXPECT_TRUE(client.wait_for_write({machines[2]}, 20s));
}

}  // namespace
}  // namespace clustermap::simulation

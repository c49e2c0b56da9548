// Removals while other members download their deferred results.
#include "scenario.h"

namespace clustermap::simulation {
namespace {

class RemovalDuringCatchUp : public testing::TestWithParam<int> {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options;
    options.settings.paxos.retained_bytes = 1000;
    options.settings.max_unresolved_commands = 4;
    options.settings.history_deferral_delay = 0s;
    return options;
  }

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(client.wait_for_write(cluster.get_machines(), 1s));
    scheduler.run_for(500ms);
  }

  // Returns whether the command was applied.
  bool apply_command(Machine& machine, pb::Command command) {
    const Client::Request& request = client.submit_command(machine, std::move(command));
    EXPECT_TRUE(scheduler.run_until([&] { return request.is_finished(); }, 5s));
    return request.result && !request.result->has_error();
  }

  static bool lacks_request_ids(const Machine* machine) {
    return machine->get_node()->get_store().get_history().has_gap(store::Series::kResults);
  }

  Scheduler scheduler{static_cast<uint64_t>(GetParam())};
  Cluster cluster{scheduler, make_options()};
  Client client{cluster};
};
INSTANTIATE_TEST_SUITE_P(Seeds, RemovalDuringCatchUp, testing::Values(0));

TEST_P(RemovalDuringCatchUp, LeavesNoMajorityWithoutRequestIds) {
  Machine& leader = *cluster.find_leader();
  std::vector<Machine*> followers = cluster.get_machines();
  std::erase(followers, &leader);
  const std::vector<Machine*> lagging = {followers[2], followers[3]};
  const auto remove_member = [&](const Machine* member) {
    return apply_command(leader, make_member_command(pb::Command::REMOVE_MEMBER, member->get_id()));
  };
  for (Machine* member : lagging) member->crash_process(/*closes_connections=*/true);
  // The download of these results outlasts the first two removal requests.
  for (int count = 0; count < 24000; ++count) ASSERT_TRUE(apply_command(leader, make_map_command("t/0")));
  cluster.get_network().set_conditions({.latency = 50ms});
  for (Machine* member : lagging) member->start_process();
  ASSERT_TRUE(scheduler.run_until([&] { return std::ranges::all_of(lagging, lacks_request_ids); }, 5s));
  scheduler.run_for(300ms);

  // Every majority of the remaining four includes a member with all request ids.
  ASSERT_TRUE(remove_member(followers[0]));
  scheduler.run_for(300ms);
  ASSERT_TRUE(std::ranges::all_of(lagging, lacks_request_ids));
  ASSERT_FALSE(remove_member(followers[1]));

  ASSERT_TRUE(scheduler.run_until([&] { return std::ranges::none_of(lagging, lacks_request_ids); }, 60s));
  scheduler.run_for(1s);
  EXPECT_TRUE(remove_member(followers[1]));
}

TEST_P(RemovalDuringCatchUp, CountsAStoppedVoterAsIncompleteAndReportsAForcedLoss) {
  Machine& leader = *cluster.find_leader();
  std::vector<Machine*> followers = cluster.get_machines();
  std::erase(followers, &leader);
  Machine& lagging = *followers[2];
  Machine& stopped = *followers[3];
  for (Machine* member : {&lagging, &stopped}) member->crash_process(/*closes_connections=*/true);
  for (int count = 0; count < 24000; ++count) ASSERT_TRUE(apply_command(leader, make_map_command("t/0")));
  cluster.get_network().set_conditions({.latency = 50ms});
  lagging.start_process();
  ASSERT_TRUE(scheduler.run_until([&] { return lacks_request_ids(&lagging); }, 5s));
  scheduler.run_for(300ms);
  ASSERT_TRUE(apply_command(leader, make_member_command(pb::Command::REMOVE_MEMBER, followers[0]->get_id())));
  scheduler.run_for(300ms);
  pb::Command removal = make_member_command(pb::Command::REMOVE_MEMBER, followers[1]->get_id());
  ASSERT_FALSE(apply_command(leader, removal));

  const auto has_warning = [](const Machine& member) {
    return std::ranges::count(member.get_node()->get_status().warnings(), "request_ids_missing",
                              &pb::ReplicaStatus::Warning::code) > 0;
  };
  removal.set_is_forced(true);
  ASSERT_TRUE(apply_command(leader, removal));
  scheduler.run_for(300ms);
  EXPECT_FALSE(has_warning(lagging));
  for (Machine* member : {&leader, followers[0], followers[1]}) member->crash_process(/*closes_connections=*/true);
  stopped.start_process();
  EXPECT_TRUE(scheduler.run_until([&] { return has_warning(lagging) && has_warning(stopped); }, 30s));
  leader.start_process();
  ASSERT_TRUE(client.wait_for_write({&lagging}, 30s));
  EXPECT_FALSE(has_warning(lagging));
}

class RemovalDuringDownload : public RemovalDuringCatchUp {
 protected:
  // Leaves one of five voters stopped, and another one in the download of a snapshot.
  void SetUp() override {
    RemovalDuringCatchUp::SetUp();
    leader = cluster.find_leader();
    followers = cluster.get_machines();
    std::erase(followers, leader);
    followers[1]->crash_process(/*closes_connections=*/true);
    for (const Machine* peer : cluster.get_machines())
      cluster.get_network().set_pair_state(followers[0]->get_id(), peer->get_id(), Network::LinkState::kDropping);
    for (int count = 0; count < 200; ++count) ASSERT_TRUE(apply_command(*leader, make_map_command("t/0")));
    for (Machine* member : cluster.get_machines()) member->set_history_read_latency(8s);
    cluster.get_network().open_all_links();
    scheduler.run_for(3s);
    ASSERT_TRUE(followers[0]->get_node()->get_snapshot_exchange().is_receiving());
  }

  bool remove_current_voter() {
    pb::Command removal = make_member_command(pb::Command::REMOVE_MEMBER, followers[2]->get_id());
    removal.set_is_forced(GetParam() % 2 == 0);
    return apply_command(*leader, removal);
  }

  Machine* leader = nullptr;
  std::vector<Machine*> followers;
};
INSTANTIATE_TEST_SUITE_P(Seeds, RemovalDuringDownload, testing::Values(0, 1));

TEST_P(RemovalDuringDownload, CountsTheDownloadingVoter) {
  ASSERT_TRUE(remove_current_voter());
  EXPECT_TRUE(followers[0]->get_node()->get_snapshot_exchange().is_receiving());
  for (Machine* member : cluster.get_machines()) member->set_history_read_latency(0s);
  EXPECT_TRUE(client.wait_for_write({leader}, 30s));
  EXPECT_EQ(leader->get_node()->get_core().get_configuration().members_size(), 4);
}

TEST_P(RemovalDuringDownload, DoesNotCountADownloadingVoterWhoseDiskStalls) {
  followers[0]->set_sync_latency(60s);
  scheduler.run_for(2500ms);
  EXPECT_FALSE(remove_current_voter());
  EXPECT_TRUE(client.wait_for_write({leader}, 1s));
}

}  // namespace
}  // namespace clustermap::simulation

// Members that lag behind the log, or whose disk does.
#include "scenario.h"

namespace clustermap::simulation {
namespace {

class CatchUp : public testing::TestWithParam<int> {
 protected:
  static ClusterOptions make_options() {
    ClusterOptions options{.member_count = 3};
    options.settings.paxos.retained_bytes = 1000;
    options.settings.max_unresolved_commands = 4;
    options.settings.history_deferral_delay = 0s;
    options.settings.max_unpublished_writes = 10;
    return options;
  }

  void SetUp() override {
    spdlog::set_level(spdlog::level::off);
    ASSERT_TRUE(client.wait_for_write(cluster.get_machines(), 1s));
    scheduler.run_for(500ms);
  }

  const Client::Request& apply_command(Machine& machine, std::string_view body = "t/0") {
    const Client::Request& request = client.submit_command(machine, make_map_command(body));
    EXPECT_TRUE(scheduler.run_until([&] { return request.result.has_value(); }, 5s));
    return request;
  }

  // Expects that `command_count` commands with `body` fill the backlog of a follower whose disk has stalled.
  void check_backlog_limit(int command_count, std::string_view body) {
    Machine& leader = *cluster.find_leader();
    Machine& follower = cluster.get_machine(leader.get_id() % 3 + 1);
    follower.set_sync_latency(10s);
    const auto apply_commands = [&] {
      for (int count = 0; count < command_count; ++count) apply_command(leader, body);
      scheduler.run_for(1s);
      return follower.get_node()->get_published_state(replica::Stage::kChosen).epoch;
    };
    const EpochNumber last_queued_epoch = apply_commands();
    EXPECT_EQ(last_queued_epoch, leader.get_node()->get_published_state().epoch);
    for (int round = 0; round < 3; ++round) EXPECT_EQ(apply_commands(), last_queued_epoch);
    follower.set_sync_latency(1ms);
    const EpochNumber epoch = leader.get_node()->get_published_state().epoch;
    EXPECT_TRUE(scheduler.run_until([&] { return follower.get_node()->get_published_state().epoch == epoch; }, 20s));
  }

  static const store::History& get_history(const Machine& machine) {
    return machine.get_node()->get_store().get_history();
  }

  Scheduler scheduler{static_cast<uint64_t>(GetParam())};
  Cluster cluster{scheduler, make_options()};
  Client client{cluster};
};
INSTANTIATE_TEST_SUITE_P(Seeds, CatchUp, testing::Range(0, 4));

TEST_P(CatchUp, LeaderWithoutOldRequestIdsAppliesNoRetry) {
  Machine& lagging = cluster.get_machine(1);
  Machine& current = cluster.get_machine(2);
  lagging.crash_process(/*closes_connections=*/true);
  ASSERT_TRUE(client.wait_for_write({&current}, 1s));
  const Client::Request& original = apply_command(current);
  // The download of these results takes several round trips, and so outlasts an election.
  for (int count = 0; count < 12000; ++count) apply_command(current);
  const Client::Request& missed = apply_command(current);
  for (int count = 0; count < 20; ++count) apply_command(current);
  cluster.get_network().set_conditions({.latency = 50ms});
  lagging.start_process();
  ASSERT_TRUE(scheduler.run_until([&] { return get_history(lagging).has_gap(store::Series::kResults); }, 5s));
  ASSERT_TRUE(scheduler.run_until([&] { return lagging.get_node()->get_core().has_quorum(); }, 5s));
  scheduler.run_for(120ms);
  for (Machine* peer : {&current, &cluster.get_machine(3)}) {
    if (peer != cluster.find_leader()) peer->crash_process(/*closes_connections=*/true);
  }
  Machine& leader = *cluster.find_leader();
  scheduler.run_for(60ms);
  leader.post_input([](replica::Node& node) { EXPECT_TRUE(node.transfer_leadership()); });
  ASSERT_TRUE(scheduler.run_until([&] { return cluster.find_leader() == &lagging; }, 5s));
  ASSERT_TRUE(get_history(lagging).has_gap(store::Series::kResults));

  for (const Client::Request* request : {&missed, &original}) {
    std::optional<pb::SubmitAnswer> answer;
    lagging.post_input([&](replica::Node& node) {
      pb::ReplicaRequest::Submit submit;
      *submit.add_commands() = request->command;
      node.submit_commands(submit, [&](const pb::ReplicaEvent::SubmitReply& reply) { answer = reply.answers(0); });
    });
    ASSERT_TRUE(scheduler.run_until([&] { return answer.has_value(); }, 10s));
    EXPECT_EQ(answer.value_or(pb::SubmitAnswer()).result().command_index(),
              request->result.value_or(pb::CommandResult()).command_index());
  }
  EXPECT_TRUE(scheduler.run_until([&] { return !get_history(lagging).has_gaps(); }, 20s));
}

TEST_P(CatchUp, StalledDiskQueuesABoundedNumberOfStates) { check_backlog_limit(20, "t/0"); }

TEST_P(CatchUp, StalledDiskQueuesFewerStatesWithLargeWrites) { check_backlog_limit(3, "t/" + std::string(4000, 'x')); }

TEST(IncompleteLeader, TransfersToAMemberWhoseDiskWorks) {
  spdlog::set_level(spdlog::level::off);
  ClusterOptions options;
  options.settings.paxos.retained_bytes = 1000;
  options.settings.max_unresolved_commands = 4;
  options.settings.history_deferral_delay = 0s;
  Scheduler scheduler(0);
  Cluster cluster(scheduler, options);
  Client client(cluster);
  Machine& lagging = cluster.get_machine(1);
  Machine& current = cluster.get_machine(3);
  ASSERT_TRUE(client.wait_for_write(cluster.get_machines(), 1s));
  scheduler.run_for(500ms);
  lagging.crash_process(/*closes_connections=*/true);
  for (int count = 0; count < 12000; ++count) ASSERT_TRUE(client.wait_for_write({&current}, 2s));
  const auto transfer_leadership = [&](Machine& target) {
    pb::Command command;
    command.set_kind(pb::Command::TRANSFER_LEADER);
    command.set_member_id(target.get_id());
    client.submit_command(current, command);
    return scheduler.run_until([&] { return cluster.find_leader() == &target; }, 5s);
  };
  ASSERT_TRUE(transfer_leadership(current));
  cluster.get_network().set_conditions({.latency = 50ms});
  lagging.start_process();
  ASSERT_TRUE(scheduler.run_until([&] { return lagging.get_node()->get_core().has_quorum(); }, 5s));
  scheduler.run_for(200ms);
  cluster.get_machine(2).set_sync_latency(10min);
  ASSERT_TRUE(transfer_leadership(lagging));
  ASSERT_TRUE(lagging.get_node()->get_store().get_history().lacks_request_ids());
  const paxos::Core& core = lagging.get_node()->get_core();
  ASSERT_TRUE(scheduler.run_until([&] { return paxos::get_proposer_id(core.get_ballot()) != 1; }, 5s));
  EXPECT_NE(paxos::get_proposer_id(core.get_ballot()), 2);
}

// `retaining_id` keeps up to 400 epochs for its controller, and the other peer 200.
void check_backfill_from_retaining_peer(MemberId retaining_id, int missed_epoch_count) {
  spdlog::set_level(spdlog::level::off);
  ClusterOptions options{.member_count = 3};
  options.settings.paxos.retained_bytes = 1000;
  options.settings.max_unresolved_commands = 4;
  options.settings.history_deferral_delay = 0s;
  options.settings.retention.epoch_count = 200;
  Scheduler scheduler(0);
  Cluster cluster(scheduler, options);
  Client client(cluster);
  Machine& lagging = cluster.get_machine(1);
  Machine& retaining = cluster.get_machine(retaining_id);
  const auto retain_epochs = [](replica::Node& node) { node.set_oldest_needed_epoch(1); };
  const auto get_range = [](const Machine& machine) {
    return machine.get_node()->get_store().get_history().get_range(store::Series::kEpochs);
  };
  ASSERT_TRUE(client.wait_for_write(cluster.get_machines(), 1s));
  retaining.post_input(retain_epochs);
  cluster.get_machine(5 - retaining_id).post_input([](replica::Node& node) {
    node.set_oldest_needed_epoch(UINT64_MAX);
  });
  scheduler.run_for(500ms);
  lagging.crash_process(/*closes_connections=*/true);
  for (int count = 0; count < missed_epoch_count; ++count) ASSERT_TRUE(client.wait_for_write({&retaining}, 2s));
  scheduler.run_for(2s);
  ASSERT_TRUE(client.wait_for_write({&retaining}, 2s));
  cluster.get_network().set_conditions({.latency = 20ms});
  lagging.start_process();
  lagging.post_input(retain_epochs);
  ASSERT_TRUE(scheduler.run_until([&] { return store::has_gap(get_range(lagging)); }, 5s));
  ASSERT_TRUE(scheduler.run_until([&] { return !store::has_gap(get_range(lagging)); }, 5s));
  EXPECT_EQ(get_range(lagging).first(), get_range(retaining).first());
}

TEST(HistoryBackfill, TakesEpochsThatOnlyOnePeerHas) {
  for (const MemberId retaining_id : {2, 3}) check_backfill_from_retaining_peer(retaining_id, 300);
}

TEST(HistoryBackfill, ContinuesWithThePeerThatHasTrimmedTheFewestEpochs) {
  for (const MemberId retaining_id : {2, 3}) check_backfill_from_retaining_peer(retaining_id, 500);
}

class DeferredEpochs : public CatchUp {
 protected:
  void SetUp() override {
    CatchUp::SetUp();
    lagging.crash_process(/*closes_connections=*/true);
    ASSERT_TRUE(client.wait_for_write({&current}, 1s));
    // The download of these epochs takes over a second.
    for (int count = 0; count < 8000; ++count) apply_command(current);
    cluster.get_network().set_conditions({.latency = 50ms});
    lagging.start_process();
    ASSERT_TRUE(scheduler.run_until([&] { return get_history(lagging).has_gap(store::Series::kEpochs); }, 5s));
    ASSERT_TRUE(scheduler.run_until([&] { return !get_history(lagging).lacks_request_ids(); }, 20s));
  }

  Machine& lagging = cluster.get_machine(1);
  Machine& current = cluster.get_machine(2);
};
INSTANTIATE_TEST_SUITE_P(Seeds, DeferredEpochs, testing::Values(0));

TEST_P(DeferredEpochs, SurviveAStallOfTheOwnDisk) {
  lagging.set_sync_latency(6min);
  for (int count = 0; count < 20; ++count) {
    client.submit_command(current, make_map_command("t/0"));
    scheduler.run_for(20ms);
  }
  scheduler.run_for(1min);
  ASSERT_TRUE(get_history(lagging).has_gap(store::Series::kEpochs));
  lagging.set_sync_latency(1ms);
  ASSERT_TRUE(scheduler.run_until([&] { return !get_history(lagging).has_gaps(); }, 10min));
  EXPECT_EQ(get_history(lagging).get_range(store::Series::kEpochs).first(),
            get_history(current).get_range(store::Series::kEpochs).first());
}

}  // namespace
}  // namespace clustermap::simulation

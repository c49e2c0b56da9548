// A member that lost an acknowledged write must not form a majority with two members that never had it.
#include "scenario.h"

namespace clustermap::simulation {
namespace {

class DiskLoss : public Scenario {
 protected:
  // Acknowledges a write that only `leader`, `witness` and `victim` hold, and crashes all members.
  void SetUp() override {
    Scenario::SetUp();
    victim = followers[0];
    witness = followers[1];
    lagging = {followers[2], followers[3]};
    crash_machines(lagging);
    old_image = victim->get_disk().get_synced_image();
    const Client::Request& request = run_command(*leader, make_map_command(kKey));
    ASSERT_TRUE(request.result && !request.result->has_error());
    scheduler.run_for(200ms);
    crash_machines(cluster.get_machines());
    // A heartbeat that is still in flight would show the restarted victim its rollback.
    scheduler.run_for(100ms);
  }

  void restart_with_lagging_members(Disk::Image image) {
    victim->replace_disk(std::move(image));
    start_machines({victim, lagging[0], lagging[1]});
  }

  void expect_write_to_survive(Disk::Image image) {
    // Production timeouts apply, so only the victim's own suspicion keeps it from voting.
    cluster.get_checker().allow_history_loss();
    restart_with_lagging_members(std::move(image));
    EXPECT_FALSE(wait_for_write(30s));
    EXPECT_TRUE(victim->get_node()->is_suspect());
    witness->start_process();
    ASSERT_TRUE(wait_for_write(5s));
    for (const Machine* machine : followers) {
      ASSERT_TRUE(wait_for_quorum(*machine));
      EXPECT_TRUE(has_write(*machine));
    }
  }

  static bool has_write(const Machine& machine) {
    return machine.get_node()->get_published_state().records.find_record(kKey).has_value();
  }

  static constexpr std::string_view kKey = "t/acknowledged";
  Machine* victim = nullptr;
  Machine* witness = nullptr;
  std::vector<Machine*> lagging;
  Disk::Image old_image;
};
INSTANTIATE_TEST_SUITE_P(Seeds, DiskLoss, testing::Range(0, 4));

TEST_P(DiskLoss, EmptyDiskDoesNotVote) { expect_write_to_survive({}); }

TEST_P(DiskLoss, RestoredDataDirectoryDoesNotVote) {
  expect_write_to_survive({old_image.tables, victim->get_disk().get_synced_image().sync_position});
}

TEST_P(DiskLoss, UnnoticedRollbackIsRepairedFromTheOnlyReachableHolder) {
  cluster.get_checker().allow_history_loss();
  for (const Machine* machine : lagging) {
    cluster.get_network().set_pair_state(witness->get_id(), machine->get_id(), LinkState::kDropping);
  }
  witness->start_process();
  restart_with_lagging_members(old_image);
  ASSERT_TRUE(scheduler.run_until([&] { return get_core(victim).get_state() != paxos::State::kRecovering; }, 5s));
  crash_machines({witness});
  ASSERT_TRUE(wait_for_quorum(*victim));
  EXPECT_TRUE(has_write(*victim));
}

// Three faults out of five: the documented limit.
TEST_P(DiskLoss, UnnoticedRollbackHaltsTheOldHistoryWithoutOverwritingIt) {
  cluster.get_checker().allow_history_loss();
  restart_with_lagging_members(old_image);
  // The new history is shorter or longer than the old one, depending on the seed.
  ASSERT_TRUE(wait_for_quorum(*victim));
  for (int i = 0; i < GetParam(); ++i) ASSERT_TRUE(wait_for_write(1s));
  start_machines({leader, witness});
  scheduler.run_for(5s);
  EXPECT_TRUE(wait_for_write(1s));
  for (Machine* machine : {leader, witness}) {
    EXPECT_EQ(get_core(machine).get_state(), paxos::State::kHalted);
    EXPECT_FALSE(machine->get_node()->has_quorum());
    crash_machines({machine});
    machine->start_process();
    EXPECT_TRUE(has_write(*machine));
  }
}

TEST(LostRemoval, TwoOfThreeRemainingVotersAreAMajorityThatLostData) {
  spdlog::set_level(spdlog::level::off);
  Scheduler scheduler(1);
  Cluster cluster(scheduler, {.member_count = 4});
  Client client(cluster);
  ASSERT_TRUE(client.wait_for_write(cluster.get_machines(), 1s));
  scheduler.run_for(500ms);
  // A replaced disk now gets all four members as its seed configuration, as from config.toml.
  cluster.get_checker().allow_history_loss();
  Machine& leader = *cluster.find_leader();
  Machine& partner = cluster.get_machine(leader.get_id() % 4 + 1);
  Machine& witness = cluster.get_machine(partner.get_id() % 4 + 1);
  Machine& removed = cluster.get_machine(witness.get_id() % 4 + 1);
  removed.crash_process(/*closes_connections=*/true);
  client.submit_command(leader, make_member_command(pb::Command::REMOVE_MEMBER, removed.get_id()));
  ASSERT_TRUE(
      scheduler.run_until([&] { return leader.get_node()->get_core().get_configuration().members_size() == 3; }, 5s));
  witness.crash_process(/*closes_connections=*/true);
  ASSERT_TRUE(client.wait_for_write({&leader}, 5s));
  for (Machine* machine : {&leader, &partner}) machine->replace_disk({});
  scheduler.run_for(100ms);
  for (Machine* machine : cluster.get_machines()) machine->start_process();
  EXPECT_FALSE(client.wait_for_write(cluster.get_machines(), 20s));
  EXPECT_TRUE(witness.get_node()->get_core().has_majority_lost_data());
}

}  // namespace
}  // namespace clustermap::simulation

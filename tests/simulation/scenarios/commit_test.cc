// The commit in one round trip: its network crossings, its fallbacks, and a power loss at each of its steps.
#include <gtest/gtest-spi.h>

#include "scenario.h"

namespace clustermap::simulation {
namespace {

constexpr Duration kLatency = 20ms;  // Much longer than all other steps together.

class Commit : public Scenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    cluster.get_network().set_conditions({.latency = kLatency, .jitter = 0s});
    scheduler.run_for(500ms);
  }

  // Between members, until the leader answers and until the last running member publishes the epoch.
  std::pair<int64_t, int64_t> count_crossings() {
    const Duration start_time = scheduler.get_time();
    const auto& request = run_command(*leader, make_map_command("t/0"));
    const int64_t answer_count = (scheduler.get_time() - start_time) / kLatency;
    const EpochNumber epoch = request.result.value_or(pb::CommandResult()).epoch();
    EXPECT_GT(epoch, 0);
    const auto has_epoch = [&](const Machine* machine) {
      return !machine->get_node() || machine->get_node()->get_published_state(replica::Stage::kChosen).epoch >= epoch;
    };
    EXPECT_TRUE(scheduler.run_until([&] { return std::ranges::all_of(cluster.get_machines(), has_epoch); }, 1s));
    return {answer_count, (scheduler.get_time() - start_time) / kLatency};
  }

  uint64_t count_renewals() const {
    const auto count = scheduler.get_event_counts().find("ballot_renewed");
    return count == scheduler.get_event_counts().end() ? 0 : count->second;
  }

  // Runs until `request` is finished, and expects that no member's view of the leader changes at any step.
  void expect_stable_leader(const Client::Request& request) {
    const paxos::Ballot ballot = leader->get_node()->get_status().ballot();
    const auto is_stable = [&](const Machine* machine) {
      const pb::ReplicaStatus status = machine->get_node()->get_status();
      return status.quorum() && status.leader_id() == leader->get_id() && status.ballot() == ballot;
    };
    scheduler.run_until(
        [&] { return request.is_finished() || !std::ranges::all_of(cluster.get_machines(), is_stable); }, 8s);
    EXPECT_TRUE(request.is_finished());
    EXPECT_TRUE(std::ranges::all_of(cluster.get_machines(), is_stable));
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, Commit, testing::Range(0, 4));

TEST_P(Commit, EveryMemberHasTheEpochAfterOneRoundTrip) { EXPECT_EQ(count_crossings(), std::pair(2L, 2L)); }

TEST_P(Commit, APowerLossKeepsTheEpochOfEachMembersRelays) {
  for (Machine* machine : {followers[0], leader}) {
    const auto get_epoch = [&] { return machine->get_node()->get_published_state(replica::Stage::kChosen).epoch; };
    const EpochNumber previous_epoch = get_epoch();
    client.submit_command(*leader, make_map_command("t/0"));
    ASSERT_TRUE(scheduler.run_until([&] { return get_epoch() > previous_epoch; }, 1s));
    crash_machines({machine});
    start_machines({machine});
    EXPECT_GT(get_epoch(), previous_epoch);
    scheduler.run_for(3s);
  }
}

TEST_P(Commit, ADiskThatIsKnownToBeSlowCostsNoCrossing) {
  followers[0]->set_sync_latency(200ms);
  EXPECT_LE(count_crossings().second, 3);
  scheduler.run_for(3s);
  EXPECT_EQ(count_crossings(), std::pair(2L, 2L));
}

TEST_P(Commit, ADiskThatTurnsSlowCostsNoCrossing) {
  followers[0]->set_sync_latency(200ms);
  EXPECT_EQ(count_crossings(), std::pair(2L, 2L));
}

// Known issue K43: until a sync is overdue, this run equals that of APowerLossKeepsTheEpochOfEachMembersRelays.
TEST_P(Commit, ADiskThatTurnsSlowDelaysNoEpoch) {
  const replica::Node& node = *followers[0]->get_node();
  const EpochNumber previous_epoch = node.get_published_state().epoch;
  followers[0]->set_sync_latency(200ms);
  client.submit_command(*leader, make_map_command("t/0"));
  ASSERT_TRUE(scheduler.run_until([&] { return node.get_store().get_state().epoch() > previous_epoch; }, 1s));
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(node.get_published_state(replica::Stage::kChosen).epoch, previous_epoch),
                          "previous_epoch");
}

TEST_P(Commit, OneStoppedFollowerCostsNoCrossing) {
  crash_machines({followers[0]});
  EXPECT_EQ(count_crossings(), std::pair(2L, 2L));
}

TEST_P(Commit, OverlappingCommandsDoNotWaitForEachOther) {
  for (int i = 0; i < 3; ++i) {
    client.submit_command(*leader, make_map_command("t/0"));
    scheduler.run_for(5ms);
  }
  EXPECT_EQ(count_crossings(), std::pair(2L, 2L));
}

TEST_P(Commit, HeavyLoadSharesEpochsAndDelaysNoFence) {
  cluster.get_network().set_conditions({});
  const Checker& checker = cluster.get_checker();
  EpochNumber first_epoch = 0;
  for (int step = 0; step < 200; ++step) {
    if (step == 100) first_epoch = checker.get_published_epoch();  // The flow's window has grown.
    for (int i = 0; i < 20; ++i) client.submit_command(*leader, make_map_command("t/0"));
    scheduler.run_for(1ms);
  }
  EXPECT_LT(checker.get_published_epoch() - first_epoch, 10);

  scheduler.run_until([&, epoch = checker.get_published_epoch()] { return checker.get_published_epoch() > epoch; }, 1s);
  pb::Command fence = make_map_command("t/1");
  fence.set_is_priority(true);
  const auto& request = run_command(*leader, fence);
  EXPECT_GE(leader->get_node()->get_store().get_state().epoch(), request.result.value_or(pb::CommandResult()).epoch());
  scheduler.run_for(3ms);  // For the sync in progress, and that of the seal.
  EXPECT_GE(checker.get_published_epoch(), request.result.value_or(pb::CommandResult()).epoch());
}

TEST_P(Commit, SlowWorkerOnTheLeaderCostsOneRoundTrip) {
  leader->stall_worker(10s);
  EXPECT_EQ(count_crossings(), std::pair(4L, 4L));
  EXPECT_EQ(count_renewals(), 0);
}

TEST_P(Commit, OneFollowersWorkerSuffices) {
  for (Machine* follower : {followers[0], followers[1], followers[2]}) follower->stall_worker(10s);
  EXPECT_EQ(count_crossings(), std::pair(3L, 3L));
}

TEST_P(Commit, TrapAndWorkerCrashNeedNoRenewal) {
  for (const std::string_view body : {kTrapCommand, kWorkerCrashCommand}) {
    const auto& request = client.submit_command(*leader, make_map_command(body));
    expect_stable_leader(request);
    EXPECT_TRUE(request.result && request.result->error().has_fault());
  }
  EXPECT_EQ(count_renewals(), 0);
}

TEST_P(Commit, DivergentCommandIsRejectedByTheSameLeaderAndLaterOnesApply) {
  const auto& poison = client.submit_command(*followers[0], make_map_command(kNondeterministicCommand));
  scheduler.run_for(5ms);
  const auto& later_request = client.submit_command(*followers[0], make_map_command("t/0"));
  expect_stable_leader(later_request);
  EXPECT_EQ(poison.result.value_or(pb::CommandResult()).error().fault().kind(), "divergent");
  EXPECT_TRUE(later_request.result && !later_request.result->has_error());
  EXPECT_EQ(count_renewals(), 1);
  scheduler.run_for(100ms);
  EXPECT_EQ(count_crossings(), std::pair(2L, 2L));
}

TEST_P(Commit, NoFollowerDelaysItsReportOfADivergentCommand) {
  cluster.get_network().set_conditions({});
  run_command(*leader, make_map_command("t/0"));
  scheduler.run_for(100ms);
  client.submit_command(*leader, make_map_command(kNondeterministicCommand));
  EXPECT_TRUE(scheduler.run_until([&] { return count_renewals() == 1; }, 2ms));
}

TEST_P(Commit, WrongWorkerOnTheLeaderIsOutvoted) {
  leader->corrupt_worker();
  const auto& request = client.submit_command(*leader, make_map_command("t/0"));
  expect_stable_leader(request);
  EXPECT_TRUE(request.result && !request.result->has_error());
  EXPECT_EQ(count_renewals(), 1);
}

TEST_P(Commit, UnconfirmedPredictionIsWithdrawnAndTimesOut) {
  for (Machine* follower : followers) follower->stall_worker(20s);
  const auto& request = client.submit_command(*leader, make_map_command("t/0"));
  expect_stable_leader(request);
  EXPECT_EQ(request.result.value_or(pb::CommandResult()).error().code(), ErrorCode::kTimeout);
}

TEST_P(Commit, RenewalsAreRateLimited) {
  const Duration start_time = scheduler.get_time();
  for (int i = 0; i < 20; ++i) {
    leader->corrupt_worker();
    run_command(*leader, make_map_command("t/0"));
  }
  EXPECT_LE(count_renewals(), 4 + (scheduler.get_time() - start_time) / 5s);
}

TEST_P(Commit, EntrySurvivesTheWipeOfAVoterWhileItIsTentativeAtTheLeader) {
  cluster.set_member_links(followers[3]->get_id(), LinkState::kDropping);
  const auto& request = client.submit_command(*leader, make_map_command("t/0"));
  for (const Machine* follower : followers) {
    cluster.get_network().set_link_state(follower->get_id(), leader->get_id(), LinkState::kDropping);
  }
  const EpochNumber epoch = cluster.get_checker().get_published_epoch();
  ASSERT_TRUE(scheduler.run_until([&] { return cluster.get_checker().get_published_epoch() > epoch; }, 100ms));
  ASSERT_FALSE(get_core(leader).get_tentative_entries().empty());
  followers[0]->replace_disk({});
  crash_machines({leader, followers[1]});
  start_machines(cluster.get_machines());
  cluster.get_network().open_all_links();
  ASSERT_TRUE(wait_for_write(5s));
  client.retry_unknown_requests(*followers[3]);
  ASSERT_TRUE(scheduler.run_until([&] { return request.is_finished(); }, 1s));
  EXPECT_EQ(request.result.value_or(pb::CommandResult()).epoch(), epoch + 1);
}

// Runs `body` and a second command for `event_count` events, then cuts the power of the members in `victim_mask`, in
// which bit 0 is the leader. Returns whether both were answered before. The checker verifies every step.
bool run_with_power_loss(std::string_view body, int event_count, unsigned victim_mask) {
  Scheduler scheduler(event_count);
  Cluster cluster(scheduler, {});
  Client client(cluster);
  EXPECT_TRUE(client.wait_for_write(cluster.get_machines(), 1s));
  scheduler.run_for(20ms);
  std::vector<Machine*> machines = cluster.get_machines();
  std::ranges::rotate(machines, std::ranges::find(machines, cluster.find_leader()));
  const auto& request = client.submit_command(*machines[0], make_map_command(body));
  const auto& later_request = client.submit_command(*machines[4], make_map_command("t/0"));
  scheduler.run_until([&] { return event_count-- == 0; }, 1s);
  const bool was_finished = request.is_finished() && later_request.is_finished();
  for (size_t index = 0; index < machines.size(); ++index) {
    if ((victim_mask >> index & 1) != 0) machines[index]->crash_process(/*closes_connections=*/false);
  }
  for (Machine* machine : machines) machine->start_process();
  EXPECT_TRUE(client.wait_for_write(machines, 5s));
  client.retry_unknown_requests(*machines[2]);
  EXPECT_TRUE(scheduler.run_until([&] { return request.is_finished() && later_request.is_finished(); }, 5s));
  return was_finished;
}

class PowerLoss : public testing::TestWithParam<std::string_view> {};
INSTANTIATE_TEST_SUITE_P(Commands, PowerLoss, testing::Values("t/0", kUnstableCommand, kNondeterministicCommand));

TEST_P(PowerLoss, AtEachStepOfACommitLeavesOneOutcome) {
  spdlog::set_level(spdlog::level::off);
  for (const unsigned victim_mask : {0b00001, 0b00011, 0b01110, 0b11111}) {
    int event_count = 0;
    while (!run_with_power_loss(GetParam(), event_count, victim_mask)) ++event_count;
    EXPECT_GT(event_count, 30);
  }
}

}  // namespace
}  // namespace clustermap::simulation

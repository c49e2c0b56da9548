// A majority's disks are steadily slow. Each sync of the simulator stands for the two fsyncs of a vote.
#include <gtest/gtest-spi.h>

#include "scenario.h"

namespace clustermap::simulation {
namespace {

class SlowDisks : public Scenario {
 protected:
  // Only followers[3] keeps a fast disk.
  void slow_down_majority(Duration latency) {
    for (Machine* machine : {leader, followers[0], followers[1], followers[2]}) machine->set_sync_latency(latency);
    for (int count = 0; count < 3; ++count) {
      client.submit_command(*leader, make_map_command("t/0"));
      scheduler.run_for(3 * latency);
    }
  }

  bool is_applied(const Client::Request& request) {
    return scheduler.run_until([&] { return request.is_finished(); }, 30s) && request.result &&
           !request.result->has_error();
  }

  // The disks are slow, then fast for `fast_duration`, and then stall. Returns whether a write 6 s later is refused.
  bool is_refused_after_stall(Duration fast_duration) {
    slow_down_majority(6400ms);
    for (Machine* machine : cluster.get_machines()) machine->set_sync_latency(1ms);
    scheduler.run_for(fast_duration);
    for (Machine* machine : cluster.get_machines()) machine->set_sync_latency(10min);
    client.submit_command(*leader, make_map_command("t/1"));
    scheduler.run_for(6s);
    const auto is_refused = std::make_shared<bool>(false);
    followers[3]->post_input([is_refused](replica::Node& node) {
      pb::ReplicaRequest::Submit submit;
      *submit.add_commands() = make_map_command("t/2");
      node.submit_commands(submit, [is_refused](const pb::ReplicaEvent::SubmitReply& reply) {
        *is_refused = reply.answers(0).has_refused();
      });
    });
    scheduler.run_for(3s);
    return *is_refused;
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, SlowDisks, testing::Range(0, 3));

// A write waits for two syncs, which exceed the timeouts of fast disks.
TEST_P(SlowDisks, ConcurrentWritesApply) {
  slow_down_majority(6400ms);
  std::vector<const Client::Request*> requests;
  for (int step = 0; step < 40; ++step) {
    requests.push_back(&client.submit_command(*cluster.get_machines()[step % 5], make_map_command("t/0")));
    scheduler.run_for(700ms);
  }
  const bool are_applied = std::ranges::all_of(requests, [&](const auto* request) { return is_applied(*request); });
  EXPECT_TRUE(are_applied);
}

// Known issue K44: the first slow syncs cannot be told from a stall.
TEST_P(SlowDisks, WriteAppliesWhileTheDisksTurnSlow) {
  for (Machine* machine : cluster.get_machines()) machine->set_sync_latency(6400ms);
  client.submit_command(*leader, make_map_command("t/0"));
  scheduler.run_for(3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_applied(client.submit_command(*leader, make_map_command("t/1")))),
                          "is_applied");
}

// The probe of the disks exceeds its timeout for fast disks.
TEST_P(SlowDisks, RemovalApplies) {
  slow_down_majority(4400ms);
  scheduler.run_for(20s);
  const pb::Command removal = make_member_command(pb::Command::REMOVE_MEMBER, followers[2]->get_id());
  EXPECT_TRUE(is_applied(client.submit_command(*followers[3], removal)));
}

TEST_P(SlowDisks, RemovalThatWaitsForItsConfigurationApplies) {
  ASSERT_TRUE(run_command(*leader, make_member_command(pb::Command::REMOVE_MEMBER, followers[0]->get_id())).result);
  slow_down_majority(4400ms);
  scheduler.run_for(20s);
  const pb::Command removal = make_member_command(pb::Command::REMOVE_MEMBER, followers[2]->get_id());
  EXPECT_TRUE(is_applied(client.submit_command(*followers[3], removal)));
}

TEST_P(SlowDisks, StallAfterSlowSyncsEndsTheQuorum) {
  slow_down_majority(6400ms);
  for (Machine* machine : cluster.get_machines()) machine->set_sync_latency(10min);
  std::optional<pb::SubmitAnswer> answer;
  const auto submit_command = [&](replica::Node& node) {
    pb::ReplicaRequest::Submit submit;
    *submit.add_commands() = make_map_command("t/0");
    node.submit_commands(submit, [&](const pb::ReplicaEvent::SubmitReply& reply) { answer = reply.answers(0); });
  };
  followers[3]->post_input(submit_command);
  ASSERT_TRUE(scheduler.run_until([&] { return answer.has_value(); }, 20s));
  EXPECT_TRUE(std::exchange(answer, {}).value_or(pb::SubmitAnswer()).has_unknown());
  scheduler.run_for(2s);
  followers[3]->post_input(submit_command);
  ASSERT_TRUE(scheduler.run_until([&] { return answer.has_value(); }, 2s));
  EXPECT_TRUE(answer.value_or(pb::SubmitAnswer()).has_refused());
}

TEST_P(SlowDisks, WriteIsRefusedAfterAStallOfDisksThatHadRecovered) { EXPECT_TRUE(is_refused_after_stall(2min)); }

// Known issue K45: the timeouts keep the margin of the earlier slow syncs.
TEST_P(SlowDisks, WriteIsRefusedAfterAStallOfDisksThatHadJustRecovered) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_refused_after_stall(15s)), "is_refused_after_stall");
}

// Known issue K44: two syncs exceed the timeout of a reply with the largest margin.
TEST_P(SlowDisks, WriteAppliesWithSyncsAboveTheLimit) {
  slow_down_majority(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_applied(client.submit_command(*leader, make_map_command("t/1")))),
                          "is_applied");
}

TEST_P(SlowDisks, TimeoutsGrowOnlyWhileAMajorityIsSlow) {
  const auto get_margin = [&] { return followers[3]->get_node()->get_slow_disk_margin(); };
  slow_down_majority(3s);
  EXPECT_GT(get_margin(), 3s);
  for (Machine* machine : {leader, followers[0]}) machine->set_sync_latency(1ms);
  ASSERT_TRUE(wait_for_write(5s));
  scheduler.run_for(1s);
  EXPECT_EQ(get_margin(), 0s);
}

}  // namespace
}  // namespace clustermap::simulation

// A bare majority needs a member that downloads a snapshot over a slow link.
#include <gtest/gtest-spi.h>

#include "scenario.h"

namespace clustermap::simulation {
namespace {

// Known issue K36: the member must hold the latest results before it votes.
TEST(SlowLink, RestartedMajorityWritesWithinThirtySeconds) {
  spdlog::set_level(spdlog::level::off);
  Scheduler scheduler(0);
  ClusterOptions options;
  options.settings.paxos.retained_bytes = 1000;
  Cluster cluster(scheduler, options);
  Client client(cluster);
  const std::vector<Machine*> machines = cluster.get_machines();
  ASSERT_TRUE(client.wait_for_write(machines, 1s));
  scheduler.run_for(500ms);
  machines[0]->crash_process(/*closes_connections=*/true);
  for (int count = 0; count < 3000; ++count) ASSERT_TRUE(client.wait_for_write({machines[1]}, 5s));
  for (Machine* machine : machines) {
    machine->crash_process(/*closes_connections=*/true);
    machine->set_chunk_byte_delay(200us);
  }
  for (Machine* machine : {machines[0], machines[1], machines[2]}) machine->start_process();
  const bool is_applied = client.wait_for_write({machines[1]}, 30s).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_applied), "is_applied");
  for (Machine* machine : machines) machine->set_chunk_byte_delay(0s);
  EXPECT_TRUE(client.wait_for_write({machines[1]}, 30s));
}

// The parameter is whether the link to the slow sender is cut, which shows that another sender is fast enough.
class SlowSender : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(CutLink, SlowSender, testing::Bool());

// Known issue K37 without the cut link: a sender that delivers bytes is never replaced.
TEST_P(SlowSender, RestartedMajorityDownloadsTheSnapshotFromAFasterPeer) {
  spdlog::set_level(spdlog::level::off);
  Scheduler scheduler(0);
  ClusterOptions options;
  options.settings.paxos.retained_bytes = 1000;
  Cluster cluster(scheduler, options);
  Client client(cluster);
  const std::vector<Machine*> machines = cluster.get_machines();
  ASSERT_TRUE(client.wait_for_write(machines, 1s));
  scheduler.run_for(500ms);
  for (const int index : {3, 4}) machines[index]->crash_process(/*closes_connections=*/true);
  for (int count = 0; count < 3000; ++count) ASSERT_TRUE(client.wait_for_write({machines[2]}, 5s));
  scheduler.run_for(500ms);
  for (const int index : {1, 2}) machines[index]->crash_process(/*closes_connections=*/true);
  machines[0]->set_chunk_byte_delay(200us);
  scheduler.run_for(2s);
  for (const int index : {4, 2}) {
    machines[index]->start_process();
    scheduler.run_for(500ms);
  }
  if (GetParam()) cluster.get_network().set_pair_state(1, 5, Network::LinkState::kDropping);
  // The simulated network delivers only whole messages, but a real link also reports the bytes of a delayed chunk.
  for (Duration delay = 0s; delay < 30s && !GetParam(); delay += 500ms) {
    scheduler.schedule_event(delay, [&] {
      machines[4]->post_input([&](replica::Node& node) { node.handle_partial_message(machines[0]->get_id()); });
    });
  }
  const bool is_applied = client.wait_for_write({machines[2]}, 30s).has_value();
  if (GetParam()) {
    EXPECT_TRUE(is_applied);
  } else {
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_applied), "is_applied");
  }
}

TEST(SlowLink, OutageOfTheReceiverDoesNotReplaceItsSender) {
  spdlog::set_level(spdlog::level::off);
  Scheduler scheduler(0);
  ClusterOptions options;
  options.settings.paxos.retained_bytes = 1000;
  Cluster cluster(scheduler, options);
  Client client(cluster);
  const std::vector<Machine*> machines = cluster.get_machines();
  ASSERT_TRUE(client.wait_for_write(machines, 1s));
  scheduler.run_for(500ms);
  Machine* const leader = cluster.find_leader();
  Machine* const receiver = machines[leader == machines[4] ? 3 : 4];
  const auto set_receiver_links = [&](Network::LinkState state) {
    for (const Machine* machine : machines) {
      if (machine != receiver) cluster.get_network().set_pair_state(machine->get_id(), receiver->get_id(), state);
    }
  };
  receiver->crash_process(/*closes_connections=*/true);
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(client.wait_for_write({leader}, 5s));
  // Only the leader can complete the download, and its first chunk is lost.
  for (Machine* machine : machines) machine->set_history_read_latency(machine == leader ? 900ms : 600s);
  receiver->start_process();
  scheduler.run_for(500ms);
  set_receiver_links(Network::LinkState::kDropping);
  scheduler.run_for(8s);
  set_receiver_links(Network::LinkState::kOpen);
  EXPECT_TRUE(scheduler.run_until([&] { return receiver->get_node()->has_quorum(); }, 10s));
}

}  // namespace
}  // namespace clustermap::simulation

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
};
INSTANTIATE_TEST_SUITE_P(Seeds, SlowDisks, testing::Range(0, 3));

// Expected failure: a write waits for two syncs, which exceed the fixed timeouts.
TEST_P(SlowDisks, ConcurrentWritesApply) {
  slow_down_majority(6400ms);
  std::vector<const Client::Request*> requests;
  for (int step = 0; step < 40; ++step) {
    requests.push_back(&client.submit_command(*cluster.get_machines()[step % 5], make_map_command("t/0")));
    scheduler.run_for(700ms);
  }
  const bool are_applied = std::ranges::all_of(requests, [&](const auto* request) { return is_applied(*request); });
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(are_applied), "are_applied");
}

// Expected failure: the probe of the disks exceeds its fixed timeout.
TEST_P(SlowDisks, RemovalApplies) {
  slow_down_majority(4400ms);
  scheduler.run_for(20s);
  const pb::Command removal = make_member_command(pb::Command::REMOVE_MEMBER, followers[2]->get_id());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_applied(client.submit_command(*followers[3], removal))), "is_applied");
}

}  // namespace
}  // namespace clustermap::simulation

// A bare majority needs a member that downloads a snapshot over a slow link.
#include <gtest/gtest-spi.h>

#include "scenario.h"

namespace clustermap::simulation {
namespace {

// Expected failure: the member must hold the latest results before it votes.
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

}  // namespace
}  // namespace clustermap::simulation

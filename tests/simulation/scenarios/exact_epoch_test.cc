// Commands that store the epoch number which the module receives.
#include "scenario.h"

namespace clustermap::simulation {
namespace {

using ExactEpoch = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, ExactEpoch, testing::Range(0, 3));

TEST_P(ExactEpoch, MarkLostIsSealedIntoItsInputEpochUnderConcurrentWrites) {
  std::vector<const Client::Request*> requests;
  for (int index = 0; index < 600; ++index) {
    if (index % 3 == 0) {
      pb::Command command = make_map_command("t/1");
      command.mutable_traits()->set_needs_exact_epoch(true);
      requests.push_back(&client.submit_command(*followers[0], command));
    } else {
      client.submit_command(*leader, make_map_command("t/0"));
    }
    scheduler.run_for(scheduler.draw_duration(600us));
  }
  for (const Client::Request* request : requests) {
    ASSERT_TRUE(scheduler.run_until([&] { return request->result.has_value(); }, 5s));
    ASSERT_FALSE(request->result->has_error());
    ASSERT_EQ(request->result->epoch(), request->result->input_epoch());
  }
}

}  // namespace
}  // namespace clustermap::simulation

// The cluster time of a member whose process was paused.
#include "scenario.h"

namespace clustermap::simulation {
namespace {

using PausedClock = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, PausedClock, testing::Values(0));

TEST_P(PausedClock, StatusHasNoTimeUntilTheClockHasAdvanced) {
  Machine& machine = *followers[0];
  const auto has_time = [&] { return machine.get_node()->get_status().expiry_time_ms() != 0; };
  ASSERT_TRUE(scheduler.run_until(has_time, 5s));
  machine.set_paused(true);
  scheduler.run_for(5s);
  EXPECT_FALSE(has_time());
  machine.set_paused(false);
  EXPECT_TRUE(scheduler.run_until(has_time, 5s));
}

}  // namespace
}  // namespace clustermap::simulation

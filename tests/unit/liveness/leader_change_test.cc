// The delay of a mark-down if the leader changes during the partition.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/liveness/simulated_fleet.h"

namespace clustermap::test {
namespace {

using namespace std::chrono_literals;
using Daemon = SimulatedFleet::Daemon;

// Isolates a rack that nobody reports, while one side's notices take 2 s. Returns the longest time until its
// mark-down, over leader changes 5 to 8 s into the partition.
ServiceTime measure_max_mark_down_delay() {
  ServiceTime max_delay{};
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SimulatedFleet fleet({.racks_per_site = 5, .hosts_per_rack = 2}, seed);
    fleet.notice_loss_ratio = 0.05;
    for (Daemon& daemon : fleet.daemons) daemon.notice_delay = (daemon.rack == 0) == (seed % 2 == 0) ? 0s : 2s;
    fleet.run_for(2s);
    const ServiceTime start_time = fleet.now;
    fleet.is_link_up = [](const Daemon& left, const Daemon& right) { return (left.rack == 0) == (right.rack == 0); };
    fleet.run_for(5s + seed / 2 % 30 * SimulatedFleet::kStep);
    fleet.change_leader();
    fleet.run_for(10s);
    for (const Daemon& daemon : fleet.daemons) {
      EXPECT_EQ(daemon.down_count, daemon.rack == 0 ? 1 : 0) << "daemon " << daemon.record.id;
      max_delay = std::max(max_delay, daemon.first_down_time.value_or(start_time) - start_time);
    }
  }
  return max_delay;
}

// Known issue K62: a new leader collects the masks anew.
TEST(LeaderChange, IsolatedRackGoesDownWithinTenSecondsOfThePartition) {
  const ServiceTime max_delay = measure_max_mark_down_delay();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(max_delay.count(), 10'000), "max_delay");
}

}  // namespace
}  // namespace clustermap::test

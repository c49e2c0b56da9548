// Seeded failures that follow each other within seconds. Unlike a partition, they leave one connected side, so the
// expected outcome does not depend on which racks are the witnesses.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "unit/liveness/simulated_fleet.h"

namespace clustermap::test {
namespace {

using namespace std::chrono_literals;
using Daemon = SimulatedFleet::Daemon;

constexpr uint64_t kSeedCount = 200;

// Hangs or kills hosts or racks in up to three steps, with leader changes. Returns the fleet's first violation.
std::string run_failures(uint64_t seed) {
  std::mt19937_64 engine(seed);
  const auto draw_index = [&](size_t count) { return static_cast<uint32_t>(engine() % count); };
  SimulatedFleet fleet({.racks_per_site = 1 + draw_index(14), .hosts_per_rack = 3}, seed);
  fleet.heartbeat_interval = draw_index(2) == 0 ? 500ms : 1000ms;
  const uint32_t max_delay_steps = draw_index(2) * 20;
  for (Daemon& daemon : fleet.daemons) {
    daemon.notice_delay = draw_index(max_delay_steps + 1) * SimulatedFleet::kStep;
    for (int count = 0; count < 6; ++count) fleet.add_peers(daemon.record.id, draw_index(fleet.daemons.size()));
  }
  fleet.run_for(3s);
  for (uint32_t step_count = 1 + draw_index(3); step_count > 0; --step_count) {
    const auto level = draw_index(3) == 0 ? &Daemon::host : &Daemon::rack;
    const bool is_killed = draw_index(2) == 0;
    std::vector<bool> is_failed(fleet.daemons.back().*level + 1);
    std::generate(is_failed.begin(), is_failed.end(), [&] { return draw_index(3) == 0; });
    for (Daemon& daemon : fleet.daemons) {
      daemon.is_hung |= is_failed[daemon.*level];
      daemon.reaches_service &= !(is_killed && is_failed[daemon.*level]);
    }
    fleet.run_for(draw_index(80) * SimulatedFleet::kStep);
    if (draw_index(4) == 0) fleet.change_leader();
  }
  fleet.run_for(draw_index(8) == 0 ? 90s : 12s);
  for (const Daemon& daemon : fleet.daemons) {
    if (!daemon.is_hung && daemon.down_count > 0)
      return fmt::format("running daemon {} went down at {} ms", daemon.record.id, daemon.first_down_time->count());
  }
  return "";
}

TEST(SuccessiveFailures, MarkNoRunningDaemonDown) {
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) EXPECT_EQ(run_failures(seed), "") << "seed " << seed;
}

}  // namespace
}  // namespace clustermap::test

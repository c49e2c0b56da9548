// Seeded even splits on overloaded hosts: the threads that send heartbeats stall, while the libraries keep sending
// notices. A stall of over 2 s empties a daemon's mask.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include "unit/liveness/simulated_fleet.h"

namespace clustermap::test {
namespace {

using namespace std::chrono_literals;
using Daemon = SimulatedFleet::Daemon;

constexpr uint64_t kShortStallSeedCount = 50;
constexpr uint64_t kLongStallSeedCount = 300;

// Splits the racks into even and odd ones. Each stall lasts up to `max_duration`, and affects the daemons that have the
// same `scope`, or all if `scope` is nullptr. Returns the first violation, or an empty string.
std::string run_even_split(uint64_t seed, uint32_t Daemon::* scope, ServiceTime max_duration) {
  std::mt19937_64 engine(seed);
  const auto draw_duration = [&](ServiceTime limit) -> ServiceTime {
    return engine() % (limit / SimulatedFleet::kStep + 1) * SimulatedFleet::kStep;
  };
  SimulatedFleet fleet({.racks_per_site = 6, .hosts_per_rack = 3}, seed);
  const ServiceTime max_notice_delay = seed % 2 == 0 ? 0s : 2s;
  for (Daemon& daemon : fleet.daemons) {
    daemon.notice_delay = draw_duration(max_notice_delay);
    for (const Daemon& peer : fleet.daemons) fleet.add_peers(daemon.record.id, peer.record.id);
  }
  fleet.run_for(2s);
  fleet.is_link_up = [](const Daemon& left, const Daemon& right) { return left.rack % 2 == right.rack % 2; };
  for (int stall_count = 0; stall_count < 3; ++stall_count) {
    fleet.run_for(1s + draw_duration(4s));
    const uint64_t stalled_bits = engine();
    for (Daemon& daemon : fleet.daemons)
      daemon.is_stalled = scope == nullptr || (stalled_bits >> daemon.*scope & 1) != 0;
    fleet.run_for(draw_duration(max_duration));
    for (Daemon& daemon : fleet.daemons) daemon.is_stalled = false;
  }
  fleet.run_for(15s);
  std::array<std::vector<DaemonId>, 2> failed_ids, down_ids;
  for (const Daemon& daemon : fleet.daemons) {
    if (daemon.down_count > 0) failed_ids[daemon.rack % 2].push_back(daemon.record.id);
    if (!daemon.record.up) down_ids[daemon.rack % 2].push_back(daemon.record.id);
  }
  if (!failed_ids[0].empty() && !failed_ids[1].empty()) return fmt::format("both sides went down: {}", failed_ids);
  if (std::max(down_ids[0].size(), down_ids[1].size()) != fleet.daemons.size() / 2)
    return fmt::format("no side is down as a whole: {}", down_ids);
  return "";
}

TEST(StalledHeartbeats, ShortStallsOfHostsLeaveOneSideUp) {
  for (uint64_t seed = 0; seed < kShortStallSeedCount; ++seed)
    EXPECT_EQ(run_even_split(seed, &Daemon::host, 4s), "") << "seed " << seed;
}

TEST(StalledHeartbeats, ShortStallsOfRacksLeaveOneSideUp) {
  for (uint64_t seed = 0; seed < kShortStallSeedCount; ++seed)
    EXPECT_EQ(run_even_split(seed, &Daemon::rack, 4s), "") << "seed " << seed;
}

TEST(StalledHeartbeats, LongStallsOfAllDaemonsLeaveOneSideUp) {
  for (uint64_t seed = 0; seed < kLongStallSeedCount; ++seed)
    EXPECT_EQ(run_even_split(seed, nullptr, 12s), "") << "seed " << seed;
}

}  // namespace
}  // namespace clustermap::test

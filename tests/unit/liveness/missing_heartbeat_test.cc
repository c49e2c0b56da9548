// Seeded runs in which daemons lack answers from witnesses to which they have sent no heartbeats: because they stall,
// because the witnesses are new, or because their map shows no daemon in them.
#include <fmt/ranges.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/liveness/simulated_fleet.h"

namespace clustermap::test {
namespace {

using namespace std::chrono_literals;
using Daemon = SimulatedFleet::Daemon;

// LIVENESS_SEED_FACTOR=N runs N times as many seeds.
uint64_t scale_seed_count(uint64_t seed_count) {
  const char* factor = std::getenv("LIVENESS_SEED_FACTOR");  // NOLINT(concurrency-mt-unsafe): the test has one thread.
  return factor == nullptr ? seed_count : seed_count * std::stoul(factor);
}

ServiceTime draw_duration(SimulatedFleet& fleet, ServiceTime limit) {
  return fleet.random_engine() % (limit / SimulatedFleet::kStep + 1) * SimulatedFleet::kStep;
}

// Makes all daemons peers, and draws the heartbeat interval and the delays of notices.
void configure_fleet(SimulatedFleet& fleet) {
  fleet.heartbeat_interval = fleet.random_engine() % 2 == 0 ? 500ms : 1000ms;
  const ServiceTime max_notice_delay = fleet.random_engine() % 2 == 0 ? 0s : 2s;
  for (Daemon& daemon : fleet.daemons) {
    daemon.notice_delay = draw_duration(fleet, max_notice_delay);
    for (const Daemon& peer : fleet.daemons) fleet.add_peers(daemon.record.id, peer.record.id);
  }
}

// Stalls the daemons from `first_id` on, each with a probability of one half or all together.
void stall_daemons(SimulatedFleet& fleet, DaemonId first_id) {
  const bool stalls_all = fleet.random_engine() % 3 == 0;
  for (Daemon& daemon : std::span(fleet.daemons).subspan(first_id))
    daemon.is_stalled = stalls_all || fleet.random_engine() % 2 == 0;
}

void resume_daemons(SimulatedFleet& fleet) {
  for (Daemon& daemon : fleet.daemons) daemon.is_stalled = false;
}

void run_until_witnesses_exist(SimulatedFleet& fleet) {
  while (map::WitnessSet(fleet.records).get_count() == 0) fleet.run_for(SimulatedFleet::kStep);
}

std::vector<DaemonId> list_failed_ids(const SimulatedFleet& fleet) {
  std::vector<DaemonId> ids;
  for (const Daemon& daemon : fleet.daemons) {
    if (daemon.down_count > 0) ids.push_back(daemon.record.id);
  }
  return ids;
}

// Cuts the racks into `side_count` sides, none of which has a majority of the witnesses, and stalls daemons for up to
// 12 s, also from before the cut on. The first daemon of each side keeps sending heartbeats: a side that stalls as a
// whole cannot be told from one that hangs. Returns the first violation, or an empty string.
std::string run_split_with_long_stalls(uint64_t seed, uint32_t rack_count, uint32_t side_count) {
  SimulatedFleet fleet({.racks_per_site = rack_count, .hosts_per_rack = 2}, seed);
  configure_fleet(fleet);
  const auto get_side = [=](const Daemon& daemon) { return daemon.rack % side_count; };
  for (uint32_t side = 0; side < side_count; ++side)
    EXPECT_FALSE(fleet.has_witness_majority([&](const Daemon& daemon) { return get_side(daemon) == side; }));
  fleet.run_for(3s);
  for (int stall_count = 0; stall_count < 2; ++stall_count) {
    stall_daemons(fleet, 2 * side_count - 1);
    fleet.run_for(draw_duration(fleet, 2s));
    fleet.is_link_up = [&](const Daemon& left, const Daemon& right) { return get_side(left) == get_side(right); };
    fleet.run_for(draw_duration(fleet, 10s));
    resume_daemons(fleet);
    fleet.run_for(draw_duration(fleet, 3s));
  }
  fleet.run_for(12s);
  const uint32_t first_rack = std::stoul(std::string(map::WitnessSet(fleet.records).get_scope(0).substr(9)));
  for (const Daemon& daemon : fleet.daemons) {
    const bool stays_up = get_side(daemon) == first_rack % side_count;
    if (daemon.down_count != (stays_up ? 0 : 1) || daemon.record.up != stays_up)
      return fmt::format("daemon {} went down {} times; all: {}", daemon.record.id, daemon.down_count,
                         list_failed_ids(fleet));
  }
  return "";
}

TEST(MissingHeartbeats, LongStallsDuringAnEvenSplitMarkOnlyOneSideDown) {
  for (uint64_t seed = 0; seed < scale_seed_count(100); ++seed)
    EXPECT_EQ(run_split_with_long_stalls(seed, 6, 2), "") << "seed " << seed;
}

TEST(MissingHeartbeats, LongStallsOutsideTheWitnessesLeaveOneOfThreeSidesUp) {
  for (uint64_t seed = 0; seed < scale_seed_count(50); ++seed)
    EXPECT_EQ(run_split_with_long_stalls(seed, 15, 3), "") << "seed " << seed;
}

// The first step leaves no majority of the witnesses. It comes up to 1 s after their selection, when only some daemons
// have probed them.
TEST(MissingHeartbeats, RenamingNewWitnessRacksInTwoStepsMarksNobodyDown) {
  for (uint64_t seed = 0; seed < scale_seed_count(300); ++seed) {
    SimulatedFleet fleet({.racks_per_site = 6, .hosts_per_rack = 3, .has_witnesses = false}, seed);
    configure_fleet(fleet);
    for (Daemon& daemon : fleet.daemons) daemon.map_delay = draw_duration(fleet, seed % 3 == 1 ? 3s : 0s);
    run_until_witnesses_exist(fleet);
    for (const auto& racks : {std::vector<uint32_t>{0, 1, 2, 3}, {4, 5}}) {
      if (seed % 3 == 2) stall_daemons(fleet, 0);
      fleet.run_for(draw_duration(fleet, 1s));
      for (const uint32_t rack : racks) fleet.rename_rack(rack);
      fleet.run_for(draw_duration(fleet, 8s));
      resume_daemons(fleet);
      fleet.run_for(1s);
    }
    fleet.run_for(5s);
    EXPECT_EQ(list_failed_ids(fleet), std::vector<DaemonId>()) << "seed " << seed;
  }
}

TEST(MissingHeartbeats, OnlyTheHalfThatHangsJustAsTheWitnessesAreSelectedGoesDown) {
  for (uint64_t seed = 0; seed < scale_seed_count(100); ++seed) {
    SimulatedFleet fleet({.racks_per_site = 6, .hosts_per_rack = 3, .has_witnesses = false}, seed);
    configure_fleet(fleet);
    for (Daemon& daemon : fleet.daemons) daemon.map_delay = draw_duration(fleet, seed % 4 < 2 ? 0s : 2s);
    run_until_witnesses_exist(fleet);
    fleet.run_for(draw_duration(fleet, 1s));
    std::vector<DaemonId> hung_ids;
    for (Daemon& daemon : fleet.daemons) {
      daemon.is_hung = daemon.rack / 3 == seed % 2;
      if (daemon.is_hung) hung_ids.push_back(daemon.record.id);
    }
    fleet.run_for(16s);
    EXPECT_EQ(list_failed_ids(fleet), hung_ids) << "seed " << seed;
  }
}

// Returns whether a daemon without peers is down `duration` after it hangs at `hang_time`.
bool is_down_after_hang(ServiceTime hang_time, ServiceTime duration = 30s) {
  SimulatedFleet fleet({.racks_per_site = 5, .hosts_per_rack = 2}, /*seed=*/0);
  fleet.run_for(hang_time);
  fleet.daemons.back().is_hung = true;
  fleet.run_for(duration);
  return !fleet.daemons.back().record.up;
}

// Known issue K42: without a heartbeat it sends no mask, like a daemon that does not probe the witnesses.
TEST(MissingHeartbeats, DaemonThatHangsBeforeItsFirstHeartbeatGoesDown) {
  ASSERT_TRUE(is_down_after_hang(2s));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_down_after_hang(0s)), "is_down_after_hang");
}

// Known issue K42: its library keeps sending beacons, so no beacon timeout ends it either (A14).
TEST(MissingHeartbeats, DaemonThatHangsBeforeItsFirstHeartbeatGoesDownWithinFourBeaconTimeouts) {
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_down_after_hang(0s, 21min)), "is_down_after_hang");
}

// Cuts five racks from each other, so that one stays up, and then connects the other four. Returns whether those are up
// 30 s later.
bool is_majority_up_after_repair(bool isolates_minority) {
  SimulatedFleet fleet({.racks_per_site = 5, .hosts_per_rack = 2}, /*seed=*/0);
  configure_fleet(fleet);
  fleet.run_for(3s);
  fleet.is_link_up = [](const Daemon& left, const Daemon& right) { return left.rack == right.rack; };
  fleet.run_for(20s);
  const auto is_up = [](const Daemon& daemon) { return daemon.record.up; };
  EXPECT_EQ(std::ranges::count_if(fleet.daemons, is_up), 2);
  const uint32_t up_rack = std::ranges::max_element(fleet.daemons, {}, is_up)->rack;
  fleet.is_link_up = [=](const Daemon& left, const Daemon& right) {
    return !isolates_minority || (left.rack == up_rack) == (right.rack == up_rack);
  };
  fleet.run_for(30s);
  for (const Daemon& daemon : fleet.daemons)
    EXPECT_EQ(daemon.down_count, daemon.rack != up_rack || isolates_minority ? 1 : 0) << "daemon " << daemon.record.id;
  return std::ranges::all_of(fleet.daemons,
                             [&](const Daemon& daemon) { return daemon.rack == up_rack || is_up(daemon); });
}

TEST(MissingHeartbeats, DownMajorityBootsWhileOnlyAnIsolatedMinorityIsUp) {
  ASSERT_TRUE(is_majority_up_after_repair(/*isolates_minority=*/false));
  EXPECT_TRUE(is_majority_up_after_repair(/*isolates_minority=*/true));
}

}  // namespace
}  // namespace clustermap::test

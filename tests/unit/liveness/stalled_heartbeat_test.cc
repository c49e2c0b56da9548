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
constexpr uint64_t kSideFailureSeedCount = 130;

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

struct SideFailure {
  std::vector<std::vector<bool>> up_states;  // By step of the failure and by daemon.
  std::array<size_t, 2> final_up_counts{};   // Of the side that had ranked higher, and of the other.
  std::array<std::optional<ServiceTime>, 2> first_down_delays{};  // Likewise, from the start of the failure.
};

// Splits the racks into even and odd ones. Up to 9 s later, so before, while or after the lower side goes down, all
// daemons of the higher side get `failure` for 1 to 15 s.
SideFailure run_failure_of_higher_side(uint64_t seed, bool Daemon::* failure) {
  SimulatedFleet fleet({.racks_per_site = 6, .hosts_per_rack = 3}, seed);
  const auto draw_duration = [&](ServiceTime limit) -> ServiceTime {
    return fleet.random_engine() % (limit / SimulatedFleet::kStep + 1) * SimulatedFleet::kStep;
  };
  for (Daemon& daemon : fleet.daemons) {
    daemon.notice_delay = draw_duration(seed % 2 == 0 ? 0s : 2s);
    for (const Daemon& peer : fleet.daemons) fleet.add_peers(daemon.record.id, peer.record.id);
  }
  fleet.run_for(2s);
  const uint32_t first_rack = std::stoul(std::string(map::WitnessSet(fleet.records).get_scope(0).substr(9)));
  const auto get_side = [=](const Daemon& daemon) { return (daemon.rack + first_rack) % 2; };
  fleet.is_link_up = [&](const Daemon& left, const Daemon& right) { return get_side(left) == get_side(right); };
  fleet.run_for(draw_duration(9s));
  for (Daemon& daemon : fleet.daemons) daemon.*failure = get_side(daemon) == 0;
  const ServiceTime start_time = fleet.now;
  SideFailure result;
  for (const ServiceTime end_time = fleet.now + 1s + draw_duration(14s); fleet.now < end_time;) {
    fleet.run_for(SimulatedFleet::kStep);
    std::vector<bool>& up_states = result.up_states.emplace_back();
    for (const Daemon& daemon : fleet.daemons) up_states.push_back(daemon.record.up);
  }
  for (Daemon& daemon : fleet.daemons) daemon.*failure = false;
  fleet.run_for(25s);
  for (const Daemon& daemon : fleet.daemons) {
    result.final_up_counts[get_side(daemon)] += daemon.record.up ? 1 : 0;
    if (!daemon.first_down_time) continue;
    std::optional<ServiceTime>& delay = result.first_down_delays[get_side(daemon)];
    delay = std::min(*daemon.first_down_time - start_time, delay.value_or(ServiceTime::max()));
  }
  return result;
}

// The service gets the same notices in both cases, so no rule can spare a stalled side and mark a hung one down.
TEST(StalledHeartbeats, SideThatStallsIsJudgedAsOneThatHangsAndOneWholeSideRemains) {
  size_t reversal_count = 0;  // The runs in which part of the lower side goes down first.
  for (uint64_t seed = 0; seed < kSideFailureSeedCount; ++seed) {
    const SideFailure stall = run_failure_of_higher_side(seed, &Daemon::is_stalled);
    EXPECT_EQ(stall.up_states, run_failure_of_higher_side(seed, &Daemon::is_hung).up_states) << "seed " << seed;
    EXPECT_EQ(std::ranges::min(stall.final_up_counts), 0)
        << "seed " << seed << fmt::format(" {}", stall.final_up_counts);
    EXPECT_EQ(std::ranges::max(stall.final_up_counts), 9)
        << "seed " << seed << fmt::format(" {}", stall.final_up_counts);
    const auto is_all_down = [](const auto& up_states) { return std::ranges::count(up_states, true) == 0; };
    EXPECT_EQ(std::ranges::count_if(stall.up_states, is_all_down), 0) << "seed " << seed;
    const auto& [higher_delay, lower_delay] = stall.first_down_delays;
    EXPECT_GE(higher_delay.value_or(ServiceTime::max()), 5s) << "seed " << seed;
    reversal_count += higher_delay && lower_delay && lower_delay < higher_delay ? 1 : 0;
  }
  EXPECT_GT(reversal_count, 0U);
}

}  // namespace
}  // namespace clustermap::test

#include <gmock/gmock.h>

#include "base/generation.h"
#include "unit/liveness/simulated_fleet.h"

namespace clustermap::test {
namespace {

using namespace std::chrono_literals;
using Daemon = SimulatedFleet::Daemon;
using testing::ElementsAre;

std::set<std::string> list_scopes(const SimulatedFleet& fleet) {
  const map::WitnessSet set(fleet.records);
  std::set<std::string> scopes;
  for (size_t index = 0; index < set.get_count(); ++index) scopes.emplace(set.get_scope(index));
  return scopes;
}

// Returns the number of witnesses in each site or rack.
std::vector<int> count_witnesses(const SimulatedFleet& fleet, uint32_t Daemon::* domain) {
  const map::WitnessSet set(fleet.records);
  std::vector<int> counts(fleet.daemons.back().*domain + 1);
  for (size_t index = 0; index < set.get_count(); ++index)
    ++counts[fleet.daemons[set.get_daemon_ids(index).Get(0)].*domain];
  return counts;
}

// Runs the fleet, and expects that each second adds or removes at most one witness.
void run_with_single_changes(SimulatedFleet& fleet, ServiceTime duration) {
  for (const ServiceTime end_time = fleet.now + duration; fleet.now < end_time;) {
    const std::set<std::string> previous_scopes = list_scopes(fleet);
    fleet.run_for(1s);
    std::vector<std::string> changed_scopes;
    std::ranges::set_symmetric_difference(previous_scopes, list_scopes(fleet), back_inserter(changed_scopes));
    ASSERT_LE(changed_scopes.size(), 1);
  }
}

void set_stopped(SimulatedFleet& fleet, const std::function<bool(const Daemon&)>& is_stopped) {
  for (Daemon& daemon : fleet.daemons) daemon.is_hung = is_stopped(daemon);
}

TEST(WitnessSelection, SpreadsRacksOverTheSitesAndFollowsTheLossAndReturnOfOne) {
  SimulatedFleet fleet({.site_count = 3, .racks_per_site = 6, .hosts_per_rack = 1}, 1);
  EXPECT_THAT(count_witnesses(fleet, &Daemon::site), ElementsAre(3, 3, 3));
  fleet.run_for(2s);
  set_stopped(fleet, [](const Daemon& daemon) { return daemon.site == 0; });
  run_with_single_changes(fleet, 55s);
  EXPECT_EQ(map::WitnessSet(fleet.records).get_sequence(), 1);
  run_with_single_changes(fleet, 30s);
  EXPECT_THAT(count_witnesses(fleet, &Daemon::site), testing::UnorderedElementsAre(0, 4, 5));
  set_stopped(fleet, [](const Daemon&) { return false; });
  run_with_single_changes(fleet, 30s);
  EXPECT_THAT(count_witnesses(fleet, &Daemon::site), ElementsAre(3, 3, 3));
  for (const Daemon& daemon : fleet.daemons) EXPECT_EQ(daemon.down_count, daemon.site == 0 ? 1 : 0);
}

TEST(WitnessSelection, TakesHostsWhileFewerThanThreeRacksAreUp) {
  SimulatedFleet fleet({.racks_per_site = 3, .hosts_per_rack = 6}, 1);
  fleet.run_for(2s);
  set_stopped(fleet, [](const Daemon& daemon) { return daemon.rack == 2; });
  run_with_single_changes(fleet, 90s);
  EXPECT_THAT(list_scopes(fleet), testing::Each(testing::StartsWith("host:")));
  EXPECT_THAT(count_witnesses(fleet, &Daemon::rack), ElementsAre(5, 4, 0));
  set_stopped(fleet, [](const Daemon&) { return false; });
  run_with_single_changes(fleet, 30s);
  EXPECT_THAT(list_scopes(fleet), ElementsAre("rack:rack0", "rack:rack1", "rack:rack2"));
  for (const Daemon& daemon : fleet.daemons) EXPECT_EQ(daemon.down_count, daemon.rack == 2 ? 1 : 0);
}

TEST(WitnessSelection, ReplacesARackThatHasTooFewDaemonsForTheLoad) {
  SimulatedFleet fleet({.racks_per_site = 4, .hosts_per_rack = 8}, 1);
  fleet.run_for(2s);
  set_stopped(fleet, [](const Daemon& daemon) { return daemon.host < 7; });
  run_with_single_changes(fleet, 75s);
  EXPECT_THAT(list_scopes(fleet), ElementsAre("rack:rack1", "rack:rack2", "rack:rack3"));
}

TEST(WitnessSelection, SelectsNoneAmongTwoHostsOrBeforeTheFinalization) {
  EXPECT_THAT(list_scopes(SimulatedFleet({.racks_per_site = 1, .hosts_per_rack = 2, .daemons_per_host = 5}, 1)),
              testing::IsEmpty());
  SimulatedFleet fleet({}, 1);
  fleet.records.delete_record(kGenerationKeys[0]);
  fleet.records.delete_record(map::kWitnessSetKey);
  fleet.run_for(10s);
  EXPECT_THAT(list_scopes(fleet), testing::IsEmpty());
}

}  // namespace
}  // namespace clustermap::test

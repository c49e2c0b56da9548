// Partitions of the fleets that the random seeds omit: larger ones, those with unequal racks or with two hosts, and
// those whose healthy side reports up to a minute late or also has hung daemons.
#include <gtest/gtest.h>

#include "unit/liveness/simulated_fleet.h"

namespace clustermap::test {
namespace {

using namespace std::chrono_literals;
using Daemon = SimulatedFleet::Daemon;

struct Partition {
  const char* name;
  uint32_t rack_count;
  uint32_t hosts_per_rack;
  uint32_t daemons_per_host;
  uint32_t isolated_host_count;           // The first hosts.
  ServiceTime healthy_side_lag{};         // The healthy side's reports start this much later.
  uint32_t peer_count = 0;                // 0 means all daemons.
  bool are_hosts_cut_apart = false;       // The isolated hosts do not reach each other either.
  bool is_order_reversed = false;         // The last hosts are isolated instead.
  uint32_t extra_host_count = 0;          // Further hosts of the first rack.
  uint32_t peer_rack_count = UINT32_MAX;  // Only the daemons of the first racks have peers.
  bool has_peers_in_own_rack = true;
  uint32_t hung_daemon_count = 0;  // The last daemons.
  bool is_even_split = false;      // The fixed rule keeps the first half, so the second counts as isolated.
};

void PrintTo(const Partition& partition, std::ostream* stream) { *stream << partition.name; }

class FleetShapeTest : public testing::TestWithParam<Partition> {
 protected:
  FleetShapeTest() {
    for (const Daemon& daemon : fleet.daemons) {
      if (daemon.rack >= shape.peer_rack_count) continue;
      const DaemonId id = daemon.record.id;
      for (uint32_t index = 0; index < (shape.peer_count == 0 ? id : shape.peer_count / 2); ++index) {
        const DaemonId peer_id = shape.peer_count == 0 ? index : fleet.random_engine() % fleet.daemons.size();
        if (shape.has_peers_in_own_rack || fleet.daemons[peer_id].rack != daemon.rack) fleet.add_peers(id, peer_id);
      }
    }
  }

  bool is_isolated(const Daemon& daemon) const {
    const bool is_reversed = shape.is_order_reversed || shape.is_even_split;
    return (is_reversed ? fleet.daemons.back().host - daemon.host : daemon.host) < shape.isolated_host_count;
  }

  // Expects that each failed daemon, and no other, has gone down once, and that only those are down unless repaired.
  void expect_only_failed_daemons_down(bool is_repaired) const {
    std::map<DaemonId, int> down_counts, expected_counts;
    std::set<DaemonId> down_ids, expected_ids;
    for (const Daemon& daemon : fleet.daemons) {
      const DaemonId id = daemon.record.id;
      if (daemon.down_count > 0) down_counts[id] = daemon.down_count;
      if (!daemon.record.up) down_ids.insert(id);
      if (daemon.is_hung || is_isolated(daemon)) expected_counts[id] = 1;
      if (daemon.is_hung || (is_isolated(daemon) && !is_repaired)) expected_ids.insert(id);
    }
    EXPECT_EQ(down_counts, expected_counts);
    EXPECT_EQ(down_ids, expected_ids);
  }

  const Partition shape = GetParam();
  SimulatedFleet fleet{{.racks_per_site = shape.rack_count,
                        .hosts_per_rack = shape.hosts_per_rack,
                        .daemons_per_host = shape.daemons_per_host,
                        .extra_host_count = shape.extra_host_count},
                       1};
};

TEST_P(FleetShapeTest, OnlyTheFailedDaemonsGoDownOnceAndReturnAfterTheRepair) {
  fleet.run_for(2s);
  fleet.is_link_up = [this](const Daemon& left, const Daemon& right) {
    return is_isolated(left) == is_isolated(right) &&
           (!shape.are_hosts_cut_apart || !is_isolated(left) || left.host == right.host);
  };
  for (Daemon& daemon : fleet.daemons) {
    daemon.is_hung = daemon.record.id + shape.hung_daemon_count >= fleet.daemons.size();
    daemon.loses_all_reports = !is_isolated(daemon);
  }
  fleet.run_for(shape.healthy_side_lag);
  for (Daemon& daemon : fleet.daemons) daemon.loses_all_reports = false;
  fleet.run_for(std::max<ServiceTime>(30s - shape.healthy_side_lag, 24s));
  expect_only_failed_daemons_down(/*is_repaired=*/false);
  if (shape.hung_daemon_count > 0) return;
  EXPECT_TRUE(fleet.has_warning("daemons_isolated"));

  fleet.is_link_up = [](const Daemon&, const Daemon&) { return true; };
  fleet.run_for(11s);
  expect_only_failed_daemons_down(/*is_repaired=*/true);
}

const Partition kPartitions[] = {
    {"OneRackOfThree", 3, 2, 3, 2},
    {"OneRackOfThreeReportsFirst", 3, 2, 3, 2, 6s},
    {"OneRackOfTwo", 2, 3, 2, 3, 0s, 0, false, false, 0, UINT32_MAX, true, 0, true},
    {"OneRackOfTwenty", 20, 5, 2, 5, 0s, 24},
    {"OneRackOfTwentyReportsFirst", 20, 5, 2, 5, 6s, 24},
    {"TwoRacksOfTwenty", 20, 5, 2, 10, 0s, 24},
    {"TwoRacksOfTwentyReportFirst", 20, 5, 2, 10, 6s, 24},
    {"TwoHostsOfOneRack", 1, 8, 2, 2},
    {"TwoHostsOfThreeRacks", 3, 5, 2, 2},
    {"OneHostOfTwo", 1, 2, 3, 1, 0s, 0, false, false, 0, UINT32_MAX, true, 0, true},
    {"SwitchOfFirstRackOfTwo", 2, 3, 2, 3, 0s, 0, true},
    {"SwitchOfLastRackOfTwo", 2, 3, 2, 3, 0s, 0, true, true},
    {"SwitchOfLastRackOfTwoReportsFirst", 2, 10, 10, 10, 12s, 24, true, true},
    {"OneRackOfThreeReportsMinuteEarlier", 3, 2, 3, 2, 60s},
    {"OneRackOfFiveReportsMinuteEarlier", 5, 3, 1, 3, 60s, 0, false, true},
    {"OneRackOfTwentyReportsMuchEarlier", 20, 10, 1, 10, 12s, 24},
    {"ThreeRacksOfTenReportFirst", 10, 3, 2, 9, 12s},
    {"SwitchesOfTwoRacksOfFourReportFirst", 4, 3, 1, 6, 12s, 0, true, true},
    {"TwoHostsOfOneRackReportFirst", 1, 8, 2, 2, 12s},
    {"TwoHostsOfThreeRacksReportFirst", 3, 5, 2, 2, 12s},
    {"OneHostOfFourRacksOfTwoReportsFirst", 4, 2, 1, 1, 3s},
    {"OneHostOfThreeRacksOfTwoReportsFirst", 3, 2, 3, 1, 12s},
    {"OneHostOfTwoRacksOfTwoReportsFirst", 2, 2, 2, 1, 3s},
    {"RackWithFiveOfNineHosts", 3, 2, 1, 5, 0s, 0, false, false, 3},
    {"RackWithThreeOfFiveHosts", 3, 1, 2, 3, 0s, 0, false, false, 2},
    {"RackWithFiveOfNineHostsReportsFirst", 3, 2, 1, 5, 12s, 0, false, false, 3},
    {"RackWithPeersInTwoOfSevenRacksReportsFirst", 7, 2, 1, 2, 5s, 0, false, false, 0, 3},
    {"RackWithPeersInThreeOfTenRacksReportsMinuteEarlier", 10, 3, 2, 3, 60s, 0, false, false, 0, 4},
    {"SwitchOfRackWithOnePeerRackReportsFirst", 7, 3, 1, 3, 5s, 0, true, false, 0, 2},
    {"SwitchOfRackOfTwoHostsWithOnePeerRackReportsFirst", 7, 2, 2, 2, 60s, 0, true, false, 0, 2},
    {"UplinkOfRackWithOnePeerRackReportsFirst", 7, 2, 1, 2, 5s, 0, false, false, 0, 2},
    {"UplinkOfLargerRackWithOnePeerRack", 7, 2, 2, 4, 0s, 0, false, false, 2, 2},
    {"UplinkOfLargerRackWithOnePeerRackReportsFirst", 7, 2, 2, 4, 60s, 0, false, false, 2, 2},
    {"LargestRackAndOneHungHost", 3, 2, 1, 5, 0s, 0, false, false, 3, UINT32_MAX, true, 1},
    {"LargestRackAndOneHungHostWithRemotePeers", 3, 2, 2, 5, 0s, 0, false, false, 3, UINT32_MAX, false, 2},
    {"TwoOfThreeHosts", 2, 2, 1, 2, 0s, 0, true, false, 1},
    {"TwoOfThreeHostsWithOnePeerRack", 2, 2, 1, 2, 0s, 0, true, false, 1, UINT32_MAX, false},
    {"TwoHungHostsOfFour", 1, 4, 2, 0, 0s, 0, false, false, 0, UINT32_MAX, true, 4},
    {"FourHungHostsOfEight", 1, 8, 1, 0, 0s, 0, false, false, 0, UINT32_MAX, true, 4},
    {"FiveHungHostsOfEight", 1, 8, 1, 0, 0s, 0, false, false, 0, UINT32_MAX, true, 5},
    {"HungHostsWithOnePeerRack", 2, 2, 1, 0, 0s, 0, false, false, 1, UINT32_MAX, false, 2},
    {"HungRackOfTwo", 2, 3, 2, 0, 0s, 0, false, false, 0, UINT32_MAX, true, 6},
    {"TwoHungRacksOfThree", 3, 2, 1, 0, 0s, 0, false, false, 0, UINT32_MAX, true, 4},
};

INSTANTIATE_TEST_SUITE_P(Shapes, FleetShapeTest, testing::ValuesIn(kPartitions),
                         [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace clustermap::test

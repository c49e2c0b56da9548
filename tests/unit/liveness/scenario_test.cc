// Particular faults of the data network and of daemons.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "unit/liveness/simulated_fleet.h"

namespace clustermap::test {
namespace {

using namespace std::chrono_literals;
using Daemon = SimulatedFleet::Daemon;
using Selector = std::function<bool(const Daemon&)>;

void add_peers_where(SimulatedFleet& fleet, const std::function<bool(const Daemon&, const Daemon&)>& is_peer) {
  for (const Daemon& left : fleet.daemons) {
    for (const Daemon& right : fleet.daemons) {
      if (is_peer(left, right)) fleet.add_peers(left.record.id, right.record.id);
    }
  }
}

void add_all_peers(SimulatedFleet& fleet) {
  add_peers_where(fleet, [](const Daemon&, const Daemon&) { return true; });
}

void isolate_daemons(SimulatedFleet& fleet, const Selector& is_isolated) {
  fleet.is_link_up = [=](const Daemon& left, const Daemon& right) { return is_isolated(left) == is_isolated(right); };
}

void repair_network(SimulatedFleet& fleet) {
  isolate_daemons(fleet, [](const Daemon&) { return false; });
}

// Expects that each selected daemon has gone down once and is still down, and that no other has gone down.
void expect_only_down(const SimulatedFleet& fleet, const Selector& is_selected) {
  for (const Daemon& daemon : fleet.daemons) {
    EXPECT_EQ(daemon.down_count, is_selected(daemon) ? 1 : 0) << "daemon " << daemon.record.id;
    EXPECT_EQ(daemon.record.up, !is_selected(daemon)) << "daemon " << daemon.record.id;
  }
}

Selector select_rack(uint32_t rack) {
  return [rack](const Daemon& daemon) { return daemon.rack == rack; };
}

bool select_none(const Daemon&) { return false; }

TEST(PartitionScenario, OfTwoRacksThatAreEachOthersOnlyPeersTheIsolatedOneGoesDown) {
  for (const uint32_t rack : {0, 1}) {
    SimulatedFleet fleet({.racks_per_site = 5, .hosts_per_rack = 3}, rack);
    add_peers_where(fleet, [](const Daemon& left, const Daemon& right) { return left.rack == 0 && right.rack == 1; });
    fleet.run_for(2s);
    isolate_daemons(fleet, select_rack(rack));
    fleet.run_for(10s);
    expect_only_down(fleet, select_rack(rack));
  }
}

TEST(PartitionScenario, IsolatedRackWithAllPeersOnOneHostGoesDownAndReturnsAfterTheRepair) {
  SimulatedFleet fleet({.racks_per_site = 12, .hosts_per_rack = 3, .daemons_per_host = 2}, 1);
  add_peers_where(fleet, [](const Daemon& left, const Daemon& right) { return left.rack == 11 && right.host == 0; });
  fleet.run_for(2s);
  isolate_daemons(fleet, select_rack(11));
  fleet.run_for(5s);
  fleet.change_leader();
  fleet.run_for(120s);
  expect_only_down(fleet, select_rack(11));
  EXPECT_TRUE(fleet.has_warning("daemons_isolated"));
  EXPECT_FALSE(fleet.has_warning("network_split"));
  repair_network(fleet);
  fleet.run_for(5s);
  EXPECT_TRUE(std::ranges::all_of(fleet.daemons, [](const Daemon& daemon) { return daemon.record.up; }));
}

TEST(PartitionScenario, IsolatedRackStaysDownUnderANewLeaderThatGetsTheOtherMasksLate) {
  SimulatedFleet fleet({.racks_per_site = 5, .hosts_per_rack = 2}, 1);
  for (Daemon& daemon : fleet.daemons) daemon.notice_delay = daemon.rack == 0 ? 0ms : 2800ms;
  fleet.run_for(2s);
  isolate_daemons(fleet, select_rack(0));
  fleet.run_for(25s);
  fleet.change_leader();
  fleet.run_for(15s);
  expect_only_down(fleet, select_rack(0));
}

TEST(PartitionScenario, TwoIsolatedHostsGoDownAlthoughOnlyTheirOwnReportsArrive) {
  SimulatedFleet fleet({.racks_per_site = 4, .hosts_per_rack = 3, .daemons_per_host = 2}, 1);
  add_all_peers(fleet);
  const auto is_isolated = [](const Daemon& daemon) { return daemon.host == 0 || daemon.host == 3; };
  for (Daemon& daemon : fleet.daemons) daemon.loses_all_reports = !is_isolated(daemon);
  fleet.run_for(2s);
  fleet.is_link_up = [&](const Daemon& left, const Daemon& right) {
    return left.host == right.host || (!is_isolated(left) && !is_isolated(right));
  };
  fleet.run_for(10s);
  expect_only_down(fleet, is_isolated);
}

TEST(PartitionScenario, IsolatedRackThatNobodyReportsNeverMarksAnotherDown) {
  SimulatedFleet fleet({.racks_per_site = 4, .hosts_per_rack = 2}, 1);
  add_all_peers(fleet);
  for (Daemon& daemon : fleet.daemons) daemon.loses_all_reports = daemon.rack != 0;
  fleet.run_for(2s);
  isolate_daemons(fleet, select_rack(0));
  fleet.run_for(25min);
  for (const Daemon& daemon : fleet.daemons) EXPECT_EQ(daemon.down_count > 0, daemon.rack == 0);
}

TEST(PartitionScenario, ReportOfAnIsolatedHostDoesNotConfirmThatOfAnother) {
  SimulatedFleet fleet({.racks_per_site = 4, .hosts_per_rack = 3}, 1);
  fleet.add_peers(4, 0);
  fleet.add_peers(8, 0);
  fleet.daemons[0].loses_all_reports = true;
  const auto is_bad_link = [](const Daemon& left, const Daemon& right) {
    return left.host + right.host == 4 && left.host * right.host == 0;
  };
  fleet.is_link_up = std::not_fn(is_bad_link);
  fleet.run_for(20s);
  fleet.is_link_up = [&](const Daemon& left, const Daemon& right) {
    return !is_bad_link(left, right) && left.host != 8 && right.host != 8;
  };
  fleet.run_for(20s);
  expect_only_down(fleet, [](const Daemon& daemon) { return daemon.host == 8; });
}

// Each of them still answers beacon requests. From two racks on, the others have no majority of the witnesses.
TEST(PartitionScenario, HungDaemonsGoDownWithinTenSeconds) {
  for (const uint32_t first_hung_host : {11, 8, 4}) {
    SimulatedFleet fleet({.racks_per_site = 3, .hosts_per_rack = 4}, first_hung_host);
    add_all_peers(fleet);
    fleet.run_for(2s);
    for (Daemon& daemon : fleet.daemons) daemon.is_hung = daemon.host >= first_hung_host;
    fleet.run_for(10s);
    expect_only_down(fleet, &Daemon::is_hung);
  }
}

TEST(PartitionScenario, HungMajorityGoesDownAlthoughItHasTheFirstWitnesses) {
  SimulatedFleet fleet({.racks_per_site = 3, .hosts_per_rack = 4}, 1);
  add_all_peers(fleet);
  fleet.run_for(2s);
  for (Daemon& daemon : fleet.daemons) daemon.is_hung = daemon.rack < 2;
  fleet.run_for(10s);
  expect_only_down(fleet, &Daemon::is_hung);
}

TEST(PartitionScenario, RacksThatFailTogetherWithOneWitnessGoDownWithIt) {
  SimulatedFleet fleet({.racks_per_site = 14, .hosts_per_rack = 2}, 1);
  add_all_peers(fleet);
  fleet.run_for(2s);
  const map::WitnessSet set(fleet.records);
  const uint32_t witness_rack = fleet.daemons[set.get_daemon_ids(0).Get(0)].rack;
  for (size_t index = 0; index < set.get_count(); ++index) ASSERT_NE(set.get_scope(index), "rack:rack9");
  for (Daemon& daemon : fleet.daemons) daemon.is_hung = daemon.rack == witness_rack || daemon.rack == 9;
  fleet.run_for(10s);
  expect_only_down(fleet, &Daemon::is_hung);
  EXPECT_EQ(fleet.failure_epoch_count, 1);
}

TEST(PartitionScenario, DeadMajorityOfTheWitnessesGoesDownAndIsReplaced) {
  SimulatedFleet fleet({.racks_per_site = 14, .hosts_per_rack = 2}, 1);
  add_all_peers(fleet);
  fleet.run_for(2s);
  const map::WitnessSet set(fleet.records);
  for (size_t index = 0; index < 5; ++index) {
    for (const DaemonId id : set.get_daemon_ids(index)) {
      fleet.daemons[id].is_hung = true;
      fleet.daemons[id].reaches_service = false;
    }
  }
  fleet.run_for(10s);
  expect_only_down(fleet, &Daemon::is_hung);
  const auto is_running = [](const Daemon& daemon) { return !daemon.is_hung; };
  EXPECT_FALSE(fleet.has_witness_majority(is_running));
  fleet.run_for(80s);
  EXPECT_TRUE(fleet.has_witness_majority(is_running));
  expect_only_down(fleet, &Daemon::is_hung);
}

// After the second failure, the masks from before it must not look like those of another side.
TEST(PartitionScenario, FurtherFailureOfWitnessesWithoutAMajorityMarksNoOtherRackDown) {
  SimulatedFleet fleet({.racks_per_site = 20, .hosts_per_rack = 2}, 1);
  add_all_peers(fleet);
  fleet.run_for(2s);
  const map::WitnessSet set(fleet.records);
  for (const size_t failed_count : {5, 7}) {
    for (size_t index = 0; index < failed_count; ++index) {
      for (const DaemonId id : set.get_daemon_ids(index)) fleet.daemons[id].is_hung = true;
    }
    fleet.run_for(10s);
    expect_only_down(fleet, &Daemon::is_hung);
  }
}

TEST(PartitionScenario, OfTwoSitesThatLoseEachOtherOneGoesDownWithAWarning) {
  SimulatedFleet fleet({.site_count = 3, .racks_per_site = 4, .hosts_per_rack = 2}, 1);
  add_all_peers(fleet);
  fleet.run_for(2s);
  fleet.is_link_up = [](const Daemon& left, const Daemon& right) { return left.site + right.site != 1; };
  fleet.run_for(20s);
  EXPECT_TRUE(fleet.has_warning("network_split"));
  // The witnesses of the lost site are replaced meanwhile.
  fleet.run_for(130s);
  const uint32_t lost_site = fleet.daemons.front().record.up ? 1 : 0;
  expect_only_down(fleet, [=](const Daemon& daemon) { return daemon.site == lost_site; });
  repair_network(fleet);
  fleet.run_for(15s);
  EXPECT_FALSE(fleet.has_warning("network_split"));
}

TEST(PartitionScenario, EvenSplitMarksTheSideWithoutTheFirstWitnessDown) {
  SimulatedFleet fleet({.racks_per_site = 4, .hosts_per_rack = 2}, 1);
  add_all_peers(fleet);
  fleet.run_for(2s);
  const auto is_second_half = [](const Daemon& daemon) { return daemon.rack >= 2; };
  isolate_daemons(fleet, is_second_half);
  fleet.run_for(20s);
  expect_only_down(fleet, is_second_half);
  EXPECT_TRUE(fleet.has_warning("network_split"));
}

// The daemons notice the failure and the repair at different times, and for a moment seem to form sides.
TEST(PartitionScenario, InterruptionOfTheWholeNetworkUnderThreeSecondsMarksNobodyDown) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    SimulatedFleet fleet({.racks_per_site = 5, .hosts_per_rack = 2}, seed);
    fleet.heartbeat_interval = seed % 2 == 0 ? 500ms : 1000ms;
    add_all_peers(fleet);
    for (Daemon& daemon : fleet.daemons) daemon.notice_delay = fleet.random_engine() % 20 * SimulatedFleet::kStep;
    fleet.run_for(3s);
    fleet.is_link_up = [](const Daemon&, const Daemon&) { return false; };
    fleet.run_for(seed / 2 % 30 * SimulatedFleet::kStep);
    repair_network(fleet);
    fleet.run_for(8s);
    SCOPED_TRACE(seed);
    expect_only_down(fleet, select_none);
  }
}

TEST(PartitionScenario, ShortIsolationOfASiteMarksNoOtherDown) {
  for (uint64_t seed = 0; seed < 100; ++seed) {
    SimulatedFleet fleet({.site_count = 3, .racks_per_site = 3, .hosts_per_rack = 2}, seed);
    add_all_peers(fleet);
    for (Daemon& daemon : fleet.daemons) daemon.loses_all_reports = daemon.site != 0;
    fleet.run_for(2s);
    isolate_daemons(fleet, [](const Daemon& daemon) { return daemon.site == 0; });
    fleet.run_for(seed % 50 * SimulatedFleet::kStep);
    repair_network(fleet);
    fleet.run_for(8s);
    for (const Daemon& daemon : fleet.daemons) EXPECT_TRUE(daemon.site == 0 || daemon.down_count == 0) << seed;
  }
}

// Each of 3 sites has 60 daemons, so the partition separates 7,200 pairs of peers.
TEST(PartitionScenario, NoticesOfAPartitionedSiteGrowWithTheDaemonsAndNotWithTheirPeers) {
  constexpr size_t kMaxNoticesPerDaemonSecond = 20;
  SimulatedFleet fleet({.site_count = 3, .racks_per_site = 3, .hosts_per_rack = 10, .daemons_per_host = 2}, 1);
  add_all_peers(fleet);
  fleet.run_for(2s);
  const Selector is_isolated = [](const Daemon& daemon) { return daemon.site == 0; };
  isolate_daemons(fleet, is_isolated);
  for (int second = 0; second < 10; ++second) {
    fleet.delivered_notice_count = 0;
    fleet.run_for(1s);
    EXPECT_LE(fleet.delivered_notice_count, kMaxNoticesPerDaemonSecond * fleet.daemons.size()) << "second " << second;
  }
  expect_only_down(fleet, is_isolated);
  // The down daemons still cannot reach 120 peers each.
  fleet.sent_notice_count = 0;
  fleet.run_for(20s);
  EXPECT_LE(fleet.sent_notice_count, 20 * kMaxNoticesPerDaemonSecond * fleet.daemons.size() / 2);
  expect_only_down(fleet, is_isolated);
}

TEST(PartitionScenario, FailureOfTheServiceNetworkMarksNobodyDown) {
  SimulatedFleet fleet({.racks_per_site = 5, .hosts_per_rack = 2}, 1);
  add_all_peers(fleet);
  for (Daemon& daemon : fleet.daemons) daemon.reaches_service = daemon.rack >= 3;
  fleet.run_for(120s);
  expect_only_down(fleet, select_none);
}

class WithoutProofs : public testing::Test {
 protected:
  WithoutProofs() {
    add_all_peers(fleet);
    for (Daemon& daemon : fleet.daemons) daemon.probes_witnesses = false;
    fleet.run_for(2s);
  }

  SimulatedFleet fleet{{.racks_per_site = 5, .hosts_per_rack = 3}, 1};
};

TEST_F(WithoutProofs, IsolatedRackGoesDownByTheMajorityOfRacksAndHealthNamesTheReporters) {
  isolate_daemons(fleet, select_rack(0));
  fleet.run_for(60s);
  expect_only_down(fleet, select_rack(0));
  EXPECT_TRUE(fleet.has_warning("reports_without_proof"));
}

TEST_F(WithoutProofs, IsolatedRacksThatNobodyReportsMarkNobodyDown) {
  for (Daemon& daemon : fleet.daemons) daemon.loses_all_reports = daemon.rack >= 2;
  isolate_daemons(fleet, [](const Daemon& daemon) { return daemon.rack < 2; });
  fleet.run_for(25min);
  expect_only_down(fleet, select_none);
  EXPECT_TRUE(fleet.has_warning("mark_down_blocked"));
}

// A boot would restart the interval until its mark-out, or undo that.
TEST_F(WithoutProofs, IsolatedHostStaysDownForAsLongAsItIsIsolated) {
  const Selector is_isolated = [](const Daemon& daemon) { return daemon.host == 4; };
  for (const bool probes_witnesses : {false, true}) {
    for (Daemon& daemon : fleet.daemons) {
      daemon.probes_witnesses = probes_witnesses;
      daemon.down_count = 0;
    }
    fleet.run_for(2s);
    isolate_daemons(fleet, is_isolated);
    fleet.run_for(11min);
    expect_only_down(fleet, is_isolated);
    repair_network(fleet);
    fleet.run_for(15s);
    EXPECT_TRUE(fleet.daemons[4].record.up);
  }
}

// Stops all probes of witnesses. The first host of each of the first `rack_count` racks is then selected.
Selector prepare_isolated_hosts(SimulatedFleet& fleet, uint32_t rack_count) {
  add_all_peers(fleet);
  fleet.report_filter = relay::ReportFilter();
  for (Daemon& daemon : fleet.daemons) daemon.probes_witnesses = false;
  fleet.run_for(2s);
  return [rack_count](const Daemon& daemon) { return daemon.rack < rack_count && daemon.host % 3 == 0; };
}

TEST(WithoutProbes, IsolatedHostsInMostRacksMarkNoOtherDownAlthoughTheirReportsArriveFirst) {
  for (uint64_t seed = 0; seed < 120; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedFleet fleet({.racks_per_site = 5, .hosts_per_rack = 3}, seed);
    const Selector is_isolated = prepare_isolated_hosts(fleet, 3 + seed % 3);
    for (Daemon& daemon : fleet.daemons) daemon.notice_delay = is_isolated(daemon) ? 0s : seed / 6 % 5 * 700ms;
    const bool are_isolated_together = seed / 3 % 2 == 0;
    fleet.is_link_up = [=](const Daemon& left, const Daemon& right) {
      return is_isolated(left) == is_isolated(right) && (!is_isolated(left) || are_isolated_together);
    };
    fleet.run_for(25s);
    expect_only_down(fleet, is_isolated);
  }
}

// Known issue A16: the controller gets the same notices as if the others had hung.
TEST(WithoutProbes, IsolatedHostsInMostRacksThatNobodyReportsMarkNoOtherDown) {
  SimulatedFleet fleet({.racks_per_site = 5, .hosts_per_rack = 3}, 1);
  const Selector is_isolated = prepare_isolated_hosts(fleet, 3);
  for (Daemon& daemon : fleet.daemons) daemon.loses_all_reports = !is_isolated(daemon);
  isolate_daemons(fleet, is_isolated);
  fleet.run_for(25s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fleet.daemons[1].down_count, 0), "down_count");
}

TEST(WithoutProbes, HungOrIsolatedDaemonWithPeersInThreeOfEightRacksGoesDown) {
  for (const bool is_hung : {true, false}) {
    SimulatedFleet fleet({.racks_per_site = 8, .hosts_per_rack = 1}, 1);
    for (Daemon& daemon : fleet.daemons) daemon.probes_witnesses = false;
    add_peers_where(fleet, [](const Daemon& left, const Daemon& right) { return left.rack / 4 == right.rack / 4; });
    fleet.run_for(2s);
    fleet.daemons[5].is_hung = is_hung;
    isolate_daemons(fleet, select_rack(5));
    fleet.run_for(12s);
    expect_only_down(fleet, select_rack(5));
  }
}

// Known issue A15: without a proof, reports count only from three other racks.
TEST(WithoutProbes, HungDaemonWithPeersInTwoOfEightRacksGoesDown) {
  SimulatedFleet fleet({.racks_per_site = 8, .hosts_per_rack = 1}, 1);
  for (Daemon& daemon : fleet.daemons) daemon.probes_witnesses = false;
  add_peers_where(fleet, [](const Daemon& left, const Daemon& right) { return left.rack / 3 == right.rack / 3; });
  fleet.run_for(2s);
  fleet.daemons[5].is_hung = true;
  isolate_daemons(fleet, select_rack(5));
  fleet.run_for(11min);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(fleet.daemons[5].record.up), "record.up");
}

TEST(WithoutProbes, ThreeIsolatedRacksOfEightMarkNoOtherDown) {
  SimulatedFleet fleet({.racks_per_site = 8, .hosts_per_rack = 3}, 1);
  prepare_isolated_hosts(fleet, 0);
  const Selector is_isolated = [](const Daemon& daemon) { return daemon.rack < 3; };
  isolate_daemons(fleet, is_isolated);
  fleet.run_for(30s);
  expect_only_down(fleet, is_isolated);
}

TEST_F(WithoutProofs, DeadDaemonGoesDownByTheReportsOfTwoHosts) {
  for (Daemon& daemon : fleet.daemons) daemon.loses_all_reports = daemon.host >= 2;
  fleet.daemons[9].is_hung = true;
  fleet.daemons[9].reaches_service = false;
  fleet.run_for(6s);
  expect_only_down(fleet, &Daemon::is_hung);
}

}  // namespace
}  // namespace clustermap::test

// Daemons on both sides of a partition of the data network report each other, and all of them reach the service.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <nlohmann/json.hpp>
#include <random>

#include "controller/liveness_tracker.h"
#include "map/keys.h"
#include "records/record_set.h"

namespace clustermap::controller {
namespace {

using namespace std::chrono_literals;

struct Partition {
  const char* name;
  uint32_t rack_count;
  uint32_t hosts_per_rack;
  uint32_t daemons_per_host;
  uint32_t isolated_host_count;           // The first hosts.
  uint32_t peer_count;                    // 0 means all daemons.
  ServiceTime healthy_side_lag;           // The healthy side's reports start this much later.
  bool are_hosts_cut_apart = false;       // The isolated hosts do not reach each other either.
  bool is_order_reversed = false;         // The isolated hosts and racks have the greatest names.
  uint32_t extra_host_count = 0;          // Further hosts of the first rack.
  uint32_t peer_rack_count = UINT32_MAX;  // Only the daemons of the first racks have peers.
  bool has_third_peer_rack = false;       // The healthy daemons share a PG with the last daemon, and report its status.
  bool has_peers_in_own_rack = true;
  uint32_t hung_daemon_count = 0;   // The last daemons answer no peer, and send only beacons.
  bool has_status_reports = false;  // Every daemon reports a PG that it shares with all others.
};

void PrintTo(const Partition& partition, std::ostream* stream) { *stream << partition.name; }

class TrackerTest : public testing::Test {
 protected:
  void store_daemon(DaemonId id, bool is_up) {
    daemons[id].up = is_up;
    records.put_record(map::make_daemon_key(id), map::encode_record(daemons[id]));
  }

  std::vector<fb::DaemonT> daemons;
  RecordSet records;
  LivenessTracker tracker{records, {}};
  ServiceTime now{};
};

class PartitionTest : public TrackerTest, public testing::WithParamInterface<Partition> {
 protected:
  PartitionTest() {
    daemons.resize((size_t{shape.rack_count} * shape.hosts_per_rack + shape.extra_host_count) * shape.daemons_per_host);
    std::mt19937 random_engine(1);
    for (DaemonId id = 0; id < daemons.size(); ++id) {
      fb::DaemonT& daemon = daemons[id];
      daemon.id = id;
      const size_t host_index = (shape.is_order_reversed ? daemons.size() - 1 - id : id) / shape.daemons_per_host;
      daemon.host = "host" + std::to_string(host_index);
      const size_t rack_index =
          (host_index - std::min<size_t>(host_index, shape.extra_host_count)) / shape.hosts_per_rack;
      daemon.rack = "rack" + std::to_string(rack_index);
      daemon.up_from_epoch = 1;
      store_daemon(id, true);
      if (rack_index >= shape.peer_rack_count) continue;
      for (uint32_t index = 0; index < (shape.peer_count == 0 ? id : shape.peer_count / 2); ++index) {
        const DaemonId peer_id = shape.peer_count == 0 ? index : random_engine() % daemons.size();
        if (!is_link_cut(id, peer_id)) continue;
        for (const auto& [reporter_id, target_id] : {std::pair(id, peer_id), std::pair(peer_id, id)}) {
          const ServiceTime start_time = random_engine() % 10 * kStep;
          cut_links.push_back(
              {reporter_id, target_id, start_time + (is_isolated(reporter_id) ? 0s : shape.healthy_side_lag)});
        }
      }
    }
    std::erase_if(cut_links, [this](const auto& link) { return is_hung(std::get<0>(link)); });
  }

  bool is_isolated(DaemonId id) const { return id < shape.isolated_host_count * shape.daemons_per_host; }

  bool is_hung(DaemonId id) const { return id + shape.hung_daemon_count >= daemons.size(); }

  bool is_link_cut(DaemonId id, DaemonId peer_id) const {
    if (!shape.has_peers_in_own_rack && daemons[id].rack == daemons[peer_id].rack) return false;
    if (is_hung(id) || is_hung(peer_id)) return true;
    return is_isolated(id) != is_isolated(peer_id) || (shape.are_hosts_cut_apart && is_isolated(id) &&
                                                       id / shape.daemons_per_host != peer_id / shape.daemons_per_host);
  }

  // Every daemon repeats its reports, and its boot while it is down, once per second.
  void run_for(ServiceTime duration) {
    for (const ServiceTime end_time = now + duration; now < end_time; now += kStep) {
      if (now % 1s == 0s) tracker.scan_daemons(now);
      send_notices();
      for (const std::string& body : tracker.list_failures(now)) {
        const DaemonId id = nlohmann::json::parse(body)["id"];
        ++down_counts[id];
        store_daemon(id, false);
      }
      for (const std::string& body : tracker.list_boots(now)) {
        const DaemonId id = nlohmann::json::parse(body)["id"];
        ++daemons[id].up_from_epoch;
        store_daemon(id, true);
      }
    }
  }

  void add_shared_pg(pb::DaemonNotice::StatusReport& report) const {
    auto* pg = report.add_pgs();
    for (const fb::DaemonT& daemon : daemons) pg->add_complete_daemon_ids(daemon.id);
  }

  void send_notices() {
    pb::DaemonNoticeBatch::Entry entry;
    for (const auto& [reporter_id, target_id, start_time] : cut_links) {
      if (now < start_time || (now - start_time) % 1s != 0s) continue;
      entry.set_daemon_id(reporter_id);
      entry.mutable_notice()->mutable_failure_report()->set_target_id(target_id);
      entry.mutable_notice()->mutable_failure_report()->set_target_up_from_epoch(daemons[target_id].up_from_epoch);
      tracker.add_notice(entry, now);
    }
    for (DaemonId id = 0; now % 5s == 0s && id < daemons.size(); ++id) {
      entry.set_daemon_id(id);
      entry.mutable_notice()->set_beacon(true);
      if (shape.has_third_peer_rack && !is_isolated(id))
        entry.mutable_notice()->mutable_status_report()->add_pgs()->add_complete_daemon_ids(daemons.size() - 1);
      if (shape.has_status_reports) add_shared_pg(*entry.mutable_notice()->mutable_status_report());
      tracker.add_notice(entry, now);
    }
    for (const auto& [id, count] : down_counts) {
      if (daemons[id].up || is_hung(id)) continue;
      entry.set_daemon_id(id);
      entry.mutable_notice()->mutable_boot()->set_previous_up_from_epoch(daemons[id].up_from_epoch);
      tracker.add_notice(entry, now);
    }
  }

  static constexpr ServiceTime kStep = 250ms;
  const Partition shape = GetParam();
  std::vector<std::tuple<DaemonId, DaemonId, ServiceTime>> cut_links;
  std::map<DaemonId, int> down_counts;
};

TEST_P(PartitionTest, OnlyTheIsolatedSideGoesDownOnceAndReturnsAfterTheRepair) {
  run_for(std::max<ServiceTime>(30s, shape.healthy_side_lag + 24s));
  std::map<DaemonId, int> expected_counts;
  for (DaemonId id = 0; is_isolated(id); ++id) expected_counts[id] = 1;
  EXPECT_EQ(down_counts, expected_counts);
  EXPECT_TRUE(std::ranges::none_of(daemons, [&](const auto& daemon) { return daemon.up == is_isolated(daemon.id); }));
  EXPECT_EQ(tracker.list_warnings(now).at(0).code(), "daemons_isolated");

  cut_links.clear();
  run_for(11s);
  EXPECT_EQ(down_counts, expected_counts);
  EXPECT_TRUE(std::ranges::all_of(daemons, &fb::DaemonT::up));
}

INSTANTIATE_TEST_SUITE_P(
    Shapes, PartitionTest,
    testing::Values(
        Partition{"OneRackOfThree", 3, 2, 3, 2, 0, 0s}, Partition{"OneRackOfThreeReportsFirst", 3, 2, 3, 2, 0, 6s},
        Partition{"OneRackOfTwo", 2, 3, 2, 3, 0, 0s}, Partition{"OneRackOfTwenty", 20, 10, 20, 10, 24, 0s},
        Partition{"OneRackOfTwentyReportsFirst", 20, 10, 20, 10, 24, 6s},
        Partition{"TwoRacksOfTwenty", 20, 10, 20, 20, 24, 0s},
        Partition{"TwoRacksOfTwentyReportFirst", 20, 10, 20, 20, 24, 6s},
        Partition{"TwoHostsOfOneRack", 1, 8, 2, 2, 0, 0s}, Partition{"TwoHostsOfThreeRacks", 3, 5, 2, 2, 0, 0s},
        Partition{"OneHostOfTwo", 1, 2, 3, 1, 0, 0s}, Partition{"SwitchOfFirstRackOfTwo", 2, 3, 2, 3, 0, 0s, true},
        Partition{"SwitchOfLastRackOfTwo", 2, 3, 2, 3, 0, 0s, true, true},
        Partition{"SwitchOfLastRackOfTwoReportsFirst", 2, 10, 10, 10, 24, 12s, true, true},
        Partition{"OneRackOfThreeReportsMinuteEarlier", 3, 2, 3, 2, 0, 60s},
        Partition{"OneRackOfFiveReportsMinuteEarlier", 5, 3, 1, 3, 0, 60s, false, true},
        Partition{"OneRackOfTwentyReportsMuchEarlier", 20, 10, 5, 10, 24, 12s},
        Partition{"ThreeRacksOfTenReportFirst", 10, 3, 2, 9, 0, 12s},
        Partition{"SwitchesOfTwoRacksOfFourReportFirst", 4, 3, 1, 6, 0, 12s, true, true},
        Partition{"TwoHostsOfOneRackReportFirst", 1, 8, 2, 2, 0, 12s},
        Partition{"TwoHostsOfThreeRacksReportFirst", 3, 5, 2, 2, 0, 12s},
        Partition{"OneHostOfFourRacksOfTwoReportsFirst", 4, 2, 1, 1, 0, 3s},
        Partition{"OneHostOfThreeRacksOfTwoReportsFirst", 3, 2, 3, 1, 0, 12s},
        Partition{"OneHostOfTwoRacksOfTwoReportsFirst", 2, 2, 2, 1, 0, 3s},
        Partition{"RackWithFiveOfNineHosts", 3, 2, 1, 5, 0, 0s, false, false, 3},
        Partition{"RackWithThreeOfFiveHosts", 3, 1, 2, 3, 0, 0s, false, false, 2},
        Partition{"RackWithFiveOfNineHostsReportsFirst", 3, 2, 1, 5, 0, 12s, false, false, 3},
        Partition{"RackWithPeersInTwoOfSevenRacksReportsFirst", 7, 2, 1, 2, 0, 5s, false, false, 0, 3},
        Partition{"RackWithPeersInThreeOfTenRacksReportsMinuteEarlier", 10, 3, 2, 3, 0, 60s, false, false, 0, 4},
        Partition{"SwitchOfRackWithOnePeerRackReportsFirst", 7, 3, 1, 3, 0, 5s, true, false, 0, 2},
        Partition{"SwitchOfRackOfTwoHostsWithOnePeerRackReportsFirst", 7, 2, 2, 2, 0, 60s, true, false, 0, 2},
        Partition{"UplinkOfRackWithOnePeerRackReportsFirst", 7, 2, 1, 2, 0, 5s, false, false, 0, 2},
        Partition{"UplinkOfLargerRackWithOnePeerRack", 7, 2, 2, 4, 0, 0s, false, false, 2, 2, true},
        Partition{"UplinkOfLargerRackWithOnePeerRackReportsFirst", 7, 2, 2, 4, 0, 60s, false, false, 2, 2, true}),
    [](const auto& parameter) { return parameter.param.name; });

using SymmetricPartitionTest = PartitionTest;

// Expected failure: if two racks are each other's only peers, the reports do not show which uplink has failed.
TEST_P(SymmetricPartitionTest, TheRackWithoutAnUplinkGoesDown) {
  run_for(30s);
  ASSERT_FALSE(down_counts.empty());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_isolated(down_counts.begin()->first)), "is_isolated");
}

INSTANTIATE_TEST_SUITE_P(Shapes, SymmetricPartitionTest,
                         testing::Values(Partition{"LargerRack", 7, 2, 2, 4, 0, 0s, false, false, 2, 2}));

class MultipleFaultTest : public PartitionTest {
 protected:
  void expect_only_failed_daemons_down(ServiceTime duration = 30s) {
    run_for(duration);
    std::map<DaemonId, int> expected_counts;
    for (DaemonId id = 0; id < daemons.size(); ++id) {
      if (is_isolated(id) || is_hung(id)) expected_counts[id] = 1;
    }
    EXPECT_EQ(down_counts, expected_counts);
  }
};

TEST_P(MultipleFaultTest, OnlyTheFailedDaemonsGoDown) { expect_only_failed_daemons_down(); }

INSTANTIATE_TEST_SUITE_P(Shapes, MultipleFaultTest,
                         testing::Values(Partition{"LargestRackAndOneHost", 3, 2, 1, 5, 0, 0s, false, false, 3,
                                                   UINT32_MAX, false, true, 1},
                                         Partition{"LargestRackAndOneHostWithRemotePeers", 3, 2, 2, 5, 0, 0s, false,
                                                   false, 3, UINT32_MAX, false, false, 2},
                                         Partition{"TwoOfThreeHostsWithStatusReports", 2, 2, 1, 2, 0, 0s, true, false,
                                                   1, UINT32_MAX, false, false, 0, true}));

using HungHalfTest = MultipleFaultTest;

// The last report starts after 2.25 s.
TEST_P(HungHalfTest, DaemonsGoDownTwoSecondsAfterTheirReports) { expect_only_failed_daemons_down(4500ms); }

INSTANTIATE_TEST_SUITE_P(
    Shapes, HungHalfTest,
    testing::Values(Partition{"TwoHostsOfFour", 1, 4, 2, 0, 0, 0s, false, false, 0, UINT32_MAX, false, true, 4},
                    Partition{"FourHostsOfEight", 1, 8, 1, 0, 0, 0s, false, false, 0, UINT32_MAX, false, true, 4},
                    Partition{"FiveHostsOfEight", 1, 8, 1, 0, 0, 0s, false, false, 0, UINT32_MAX, false, true, 5}));

using DoubtedReporterTest = MultipleFaultTest;

// For the first minute, the notices equal those of a partition whose healthy side reports late.
TEST_P(DoubtedReporterTest, HungDaemonsGoDownIfNobodyReportsTheirReporters) {
  expect_only_failed_daemons_down(75s);
  EXPECT_THAT(tracker.list_warnings(now), testing::IsEmpty());
}

// Expected failure: without status reports, the 2 s of other failure reports do not hold here.
TEST_P(DoubtedReporterTest, HungDaemonsGoDownWithinThirtySeconds) {
  EXPECT_NONFATAL_FAILURE(expect_only_failed_daemons_down(), "expected_counts");
}

INSTANTIATE_TEST_SUITE_P(Shapes, DoubtedReporterTest,
                         testing::Values(Partition{"HungHostsWithOnePeerRack", 2, 2, 1, 0, 0, 0s, false, false, 1,
                                                   UINT32_MAX, false, false, 2},
                                         Partition{"OneRackOfTwo", 2, 3, 2, 0, 0, 0s, false, false, 0, UINT32_MAX,
                                                   false, true, 6}));

using HungMajorityTest = MultipleFaultTest;

// Expected failure: without status reports, these notices equal those of a rack that has lost only its outgoing
// connections.
TEST_P(HungMajorityTest, HungDaemonsGoDown) {
  EXPECT_NONFATAL_FAILURE(expect_only_failed_daemons_down(100s), "expected_counts");
}

TEST_P(HungMajorityTest, HungDaemonsGoDownAfterFourBeaconTimeouts) { expect_only_failed_daemons_down(1205s); }

INSTANTIATE_TEST_SUITE_P(Shapes, HungMajorityTest,
                         testing::Values(Partition{"TwoRacksOfThree", 3, 2, 1, 0, 0, 0s, false, false, 0, UINT32_MAX,
                                                   false, true, 4}));

using UnreportedIsolatedHostsTest = PartitionTest;

TEST_P(UnreportedIsolatedHostsTest, HealthySideStaysUp) {
  std::erase_if(cut_links, [](const auto& link) { return std::get<1>(link) < 2; });
  run_for(100s);
  EXPECT_EQ(down_counts, (std::map<DaemonId, int>{{2, 1}, {3, 1}, {4, 1}}));
}

INSTANTIATE_TEST_SUITE_P(Shapes, UnreportedIsolatedHostsTest,
                         testing::Values(Partition{"RackWithTwoPeerRacks", 7, 5, 1, 5, 0, 0s, false, false, 0, 3}));

using UnreportedRackTest = PartitionTest;

// Expected failure: these notices equal those of a hang of all other racks, which must go down.
TEST_P(UnreportedRackTest, HealthyRacksStayUpAlthoughTheyNeverReportTheIsolatedOne) {
  std::erase_if(cut_links, [this](const auto& link) { return !is_isolated(std::get<0>(link)); });
  run_for(shape.rack_count == 2 ? 69s : 1199s);
  ASSERT_THAT(down_counts, testing::IsEmpty());
  run_for(6s);
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(down_counts, testing::IsEmpty()), "down_counts");
}

INSTANTIATE_TEST_SUITE_P(Shapes, UnreportedRackTest,
                         testing::Values(Partition{"OneRackOfTwo", 2, 3, 2, 3, 0, 0s},
                                         Partition{"OneRackOfThree", 3, 2, 1, 2, 0, 0s}));

using AmbiguousFaultTest = MultipleFaultTest;

// Expected failure: without status reports, these notices equal those of the other rack's failed uplink.
TEST_P(AmbiguousFaultTest, OnlyTheFailedDaemonsGoDown) {
  EXPECT_NONFATAL_FAILURE(expect_only_failed_daemons_down(), "expected_counts");
}

INSTANTIATE_TEST_SUITE_P(Shapes, AmbiguousFaultTest,
                         testing::Values(Partition{"TwoOfThreeHostsWithOnePeerRack", 2, 2, 1, 2, 0, 0s, true, false, 1,
                                                   UINT32_MAX, false, false}));

// Every daemon is the primary of one PG for each of its peers, and reports its status every second.
class PeerEvidenceTest : public TrackerTest {
 protected:
  using Ids = std::set<DaemonId>;

  // Each daemon has a host of its own.
  void create_racks(std::initializer_list<int> daemon_counts) {
    for (const int count : daemon_counts) {
      const std::string rack = "rack" + std::to_string(daemons.size());
      for (int index = 0; index < count; ++index) {
        fb::DaemonT& daemon = daemons.emplace_back();
        daemon.id = daemons.size() - 1;
        daemon.host = "host" + std::to_string(daemon.id);
        daemon.rack = rack;
        daemon.fullness = fb::Fullness::Available;
        store_daemon(daemon.id, true);
      }
    }
  }

  void add_peers(const Ids& first_ids, const Ids& second_ids) {
    for (const DaemonId first_id : first_ids) {
      for (const DaemonId second_id : second_ids) links.insert({{first_id, second_id}, {second_id, first_id}});
    }
  }

  // Each of `reporter_ids` reports those of `target_ids` that are its peers.
  void start_reports(const Ids& reporter_ids, const Ids& target_ids) {
    for (const auto& link : links) {
      if (reporter_ids.contains(link.first) && target_ids.contains(link.second)) reported_links.insert(link);
    }
  }

  pb::DaemonNoticeBatch::Entry make_entry(DaemonId id) const {
    pb::DaemonNoticeBatch::Entry entry;
    entry.set_daemon_id(id);
    entry.set_instance_id(daemons[id].instance_id);
    entry.set_answers_beacon_requests(true);
    return entry;
  }

  void send_notices(DaemonId id) {
    auto entry = make_entry(id);
    pb::DaemonNotice::StatusReport status;
    for (const auto& [own_id, peer_id] : links) {
      if (own_id != id) continue;
      auto& pg = *status.add_pgs();
      pg.set_pg(peer_id);
      if (reported_links.contains({id, peer_id})) {
        entry.mutable_notice()->mutable_failure_report()->set_target_id(peer_id);
        entry.mutable_notice()->mutable_failure_report()->set_target_up_from_epoch(daemons[peer_id].up_from_epoch);
        tracker.add_notice(entry, now);
      } else {
        pg.set_state(active_state);
        pg.add_complete_daemon_ids(peer_id);
      }
    }
    if (hung_ids.contains(id)) return;
    for (int index = status.pgs_size() - 1; index >= 0; --index) {
      if (ids_without_pgs.contains(id) || ids_without_pgs.contains(status.pgs(index).pg()))
        status.mutable_pgs()->DeleteSubrange(index, 1);
    }
    *entry.mutable_notice()->mutable_status_report() = status;
    if (!daemons[id].up) entry.mutable_notice()->mutable_boot();
    tracker.add_notice(entry, now);
  }

  // Returns the daemons that are down, of which none may boot.
  Ids run_for(ServiceTime duration) {
    for (const ServiceTime end_time = now + duration; now < end_time; now += 250ms) {
      if (now % 1s == 0s) tracker.scan_daemons(now);
      for (DaemonId id = 0; now % 1s == 0s && id < daemons.size(); ++id) send_notices(id);
      for (const std::string& body : tracker.list_failures(now)) {
        const DaemonId id = nlohmann::json::parse(body)["id"];
        down_ids.insert(id);
        store_daemon(id, false);
      }
      for (const DaemonId id : tracker.take_beacon_requests(now)) {
        auto entry = make_entry(id);
        entry.mutable_notice()->set_beacon(true);
        tracker.add_notice(entry, now);
      }
      EXPECT_THAT(tracker.list_boots(now), testing::IsEmpty());
    }
    return down_ids;
  }

  std::set<std::pair<DaemonId, DaemonId>> links, reported_links;
  Ids hung_ids, down_ids, ids_without_pgs;
  pb::DaemonNotice::PgStatus::State active_state = pb::DaemonNotice::PgStatus::CLEAN;
};

TEST_F(PeerEvidenceTest, HungRackOfTwoGoesDownTwoSecondsAfterItsReports) {
  create_racks({3, 3});
  add_peers({0, 1, 2}, {3, 4, 5});
  run_for(12s);
  hung_ids = {3, 4, 5};
  run_for(1s);
  start_reports({0, 1, 2}, hung_ids);
  EXPECT_EQ(run_for(2250ms), hung_ids);

  // Their libraries boot them again.
  run_for(2750ms);
  for (const DaemonId id : std::exchange(down_ids, {})) store_daemon(id, true);
  EXPECT_EQ(run_for(2250ms), hung_ids);
}

TEST_F(PeerEvidenceTest, OfTwoReportedRacksOnlyTheHungDaemonsGoDown) {
  create_racks({2, 2, 2});
  add_peers({0, 1}, {2, 3, 4, 5});
  run_for(12s);
  hung_ids = {2, 3, 4};
  run_for(1s);
  start_reports({0, 1}, {2, 3, 4, 5});
  EXPECT_EQ(run_for(2250ms), hung_ids);
}

TEST_F(PeerEvidenceTest, DaemonThatLosesOneStatusReportIsNotHung) {
  create_racks({3, 3});
  add_peers({0, 1, 2}, {3, 4, 5});
  start_reports({0, 1, 2}, {3, 4, 5});
  for (int second = 0; second < 60; ++second) {
    hung_ids = second % 5 == 0 && second != 30 ? Ids() : Ids{3, 4, 5};
    ASSERT_EQ(run_for(1s), Ids());
  }
}

TEST_F(PeerEvidenceTest, ReportsOfStateChangesDoNotShortenTheExpectedInterval) {
  create_racks({3, 3});
  add_peers({0, 1, 2}, {3, 4, 5});
  for (int second = 0; second < 12; ++second) {
    active_state = second % 2 == 0 ? pb::DaemonNotice::PgStatus::DEGRADED : pb::DaemonNotice::PgStatus::CLEAN;
    run_for(1s);
  }
  start_reports({0, 1, 2}, {3, 4, 5});
  for (int second = 1; second < 30; ++second) {
    hung_ids = second % 5 == 0 ? Ids() : Ids{3, 4, 5};
    ASSERT_EQ(run_for(1s), Ids());
  }
}

TEST_F(PeerEvidenceTest, IsolatedRackWithAllPeersOnOneHostGoesDownAndStaysDown) {
  create_racks({3, 1, 2});
  add_peers({0, 1, 2, 4, 5}, {3});
  run_for(2s);
  start_reports({0, 1, 2}, {3});
  EXPECT_EQ(run_for(60s), Ids());
  start_reports({3}, {0, 1, 2});
  EXPECT_EQ(run_for(100s), (Ids{0, 1, 2}));
}

TEST_F(PeerEvidenceTest, TwoIsolatedHostsThatReportFirstGoDown) {
  create_racks({3, 3, 3});
  add_peers({0, 1, 2, 3, 4, 5}, {6, 7, 8});
  run_for(2s);
  start_reports({0, 3}, {6, 7, 8});
  EXPECT_EQ(run_for(60s), Ids());
  start_reports({6, 7, 8}, {0, 3});
  EXPECT_EQ(run_for(100s), (Ids{0, 3}));
}

TEST_F(PeerEvidenceTest, NewLeaderMarksAnIsolatedRackWithAllPeersOnOneHostDown) {
  create_racks({3, 1, 2});
  add_peers({0, 1, 2, 4, 5}, {3});
  start_reports({0, 1, 2}, {3});
  start_reports({3}, {0, 1, 2});
  EXPECT_EQ(run_for(100s), (Ids{0, 1, 2}));
}

TEST_F(PeerEvidenceTest, NewLeaderAwaitsTheStatusReportsBeforeItDecidesBetweenTwoRacks) {
  create_racks({3, 1, 2});
  add_peers({0, 1, 2, 4, 5}, {3});
  tracker.clear_notices(now = 100s);
  start_reports({0, 1, 2}, {3});
  start_reports({3}, {0, 1, 2});
  hung_ids = {0, 1, 2, 3, 4, 5};
  run_for(5s);
  hung_ids.clear();
  EXPECT_EQ(run_for(100s), (Ids{0, 1, 2}));
}

TEST_F(PeerEvidenceTest, RestartedDaemonDoesNotInheritTheStatusIntervalOfItsPredecessor) {
  create_racks({3, 3});
  add_peers({0, 1, 2}, {3, 4, 5});
  run_for(12s);
  hung_ids = {3, 4, 5};
  for (const DaemonId id : hung_ids) {
    daemons[id].instance_id = "successor";
    ++daemons[id].up_from_epoch;
    store_daemon(id, true);
  }
  start_reports({0, 1, 2}, hung_ids);
  EXPECT_EQ(run_for(10s), Ids());
  EXPECT_EQ(run_for(2s), hung_ids);
}

TEST_F(PeerEvidenceTest, DaemonThatItsOwnRackReportsGoesDownAfterTwoSeconds) {
  create_racks({1, 2, 1});
  add_peers({2, 3}, {0, 1, 2, 3});
  run_for(2s);
  start_reports({2, 3}, {0, 1});
  EXPECT_THAT(run_for(2250ms), testing::Contains(1));
}

TEST_F(PeerEvidenceTest, OneReportWithinARackDoesNotConfirmThoseOfAnIsolatedRack) {
  create_racks({2, 2, 2, 2});
  add_peers({0, 1, 3}, {2, 4, 5, 6, 7});
  add_peers({2}, {4, 6});
  run_for(2s);
  start_reports({3}, {2});
  start_reports({0, 1}, {2, 4, 5, 6, 7});
  EXPECT_EQ(run_for(8s), Ids());
  start_reports({2, 4, 5, 6, 7}, {0, 1});
  EXPECT_EQ(run_for(100s), (Ids{0, 1}));
}

TEST_F(PeerEvidenceTest, OldReportWithinARackDoesNotConfirmThoseOfARackThatSeemsConnected) {
  create_racks({2, 2, 2, 2});
  add_peers({0, 1, 3}, {2, 4, 5, 6, 7});
  add_peers({2}, {4, 6});
  start_reports({3}, {2});
  run_for(20s);
  start_reports({0, 1}, {2, 4, 5, 6});
  EXPECT_EQ(run_for(8s), Ids());
}

// Daemon 2 is reported by the parameter, in its own rack or in another, since before the fault.
class EarlierReportTest : public PeerEvidenceTest,
                          public testing::WithParamInterface<std::tuple<DaemonId, ServiceTime>> {
 protected:
  EarlierReportTest() {
    const auto [reporter_id, age] = GetParam();
    create_racks({2, 2, 2, 2});
    add_peers({0, 1, 3}, {2, 4, 5, 6, 7});
    add_peers({2}, {4, 6});
    start_reports({reporter_id}, {2});
    EXPECT_EQ(run_for(age), Ids());
  }
};

INSTANTIATE_TEST_SUITE_P(ReportersAndAges, EarlierReportTest,
                         testing::Combine(testing::Values(3, 4), testing::Values(12s, 100s, 1300s)));

TEST_P(EarlierReportTest, DoesNotConfirmTheReportsOfAnIsolatedRack) {
  start_reports({0, 1}, {2, 4, 5, 6, 7});
  EXPECT_EQ(run_for(60s), Ids());
  start_reports({2, 4, 5, 6, 7}, {0, 1});
  EXPECT_EQ(run_for(100s), (Ids{0, 1}));
}

TEST_P(EarlierReportTest, CountsWithThatOfASecondHostAfterTwoSeconds) {
  start_reports({6}, {2});
  EXPECT_EQ(run_for(2250ms), Ids{2});
}

// Expected failure: until its other reports arrive, these notices equal those of a hang of daemon 2.
TEST_P(EarlierReportTest, DoesNotConfirmTheFirstReportOfAnIsolatedHost) {
  start_reports({0}, {2});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run_for(3s), Ids()), "{ 2 }");
}

TEST_F(PeerEvidenceTest, RackWithoutPgsDoesNotCountAsCutOff) {
  create_racks({3, 3, 3});
  ids_without_pgs = {6, 7, 8};
  add_peers({0, 1, 2}, {3, 4, 5, 6, 7, 8});
  run_for(2s);
  start_reports({0, 1, 2}, {4, 5, 6, 7, 8});
  start_reports({6, 7, 8}, {0, 1, 2});
  run_for(12s);
  start_reports({3, 4, 5}, {0, 1, 2});
  EXPECT_EQ(run_for(100s), (Ids{0, 1, 2}));
}

// Expected failure: if the other links are reported later or are not probed, these notices equal those of a hang of
// daemon 6.
TEST_F(PeerEvidenceTest, HealthyDaemonStaysUpIfTwoIsolatedHostsReportOnlyIt) {
  create_racks({3, 3, 3});
  add_peers({0, 1, 2, 3, 4, 5}, {6, 7, 8});
  run_for(2s);
  start_reports({0, 3}, {6});
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(run_for(3s), Ids()), "{ 6 }");
}

using UnknownPeersTest = MultipleFaultTest;

// Expected failure: without status reports, these notices equal those of the isolation of host 3.
TEST_P(UnknownPeersTest, RackWithAllPeersOnOneHostGoesDown) {
  std::erase_if(cut_links, [](const auto& link) { return std::get<0>(link) != 3 && std::get<1>(link) != 3; });
  EXPECT_NONFATAL_FAILURE(expect_only_failed_daemons_down(), "expected_counts");
}

INSTANTIATE_TEST_SUITE_P(Shapes, UnknownPeersTest, testing::Values(Partition{"OneRackOfThree", 3, 3, 1, 3, 0, 0s}));

}  // namespace
}  // namespace clustermap::controller

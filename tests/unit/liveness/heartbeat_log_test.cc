#include "feed/heartbeat_log.h"

#include <gmock/gmock.h>

#include "map/keys.h"
#include "unit/liveness/simulated_fleet.h"

namespace clustermap::test {
namespace {

using namespace std::chrono_literals;
using feed::HeartbeatLog;

// The witnesses are three racks of four hosts. Daemon 0 is in the first.
class HeartbeatLogTest : public testing::Test {
 protected:
  static constexpr DaemonId kPeerId = 9;

  void send_heartbeat(DaemonId peer_id, bool is_answered) {
    const feed::TimePoint send_time = now += 1ms;
    now += is_answered ? 1ms : 500ms;
    log.record_heartbeat(fleet.records, peer_id, send_time, is_answered, now);
  }
  void miss_peer() { send_heartbeat(kPeerId, false); }
  void reach_majority() { send_heartbeat(4, true); }
  void make_proof() {
    for (int count = 0; count < 2; ++count) {
      miss_peer();
      reach_majority();
    }
  }
  map::WitnessMask get_proof_mask() const { return log.get_proof_mask(fleet.records, kPeerId, 1, now); }

  SimulatedFleet fleet{{.racks_per_site = 3, .hosts_per_rack = 4}, 1};
  HeartbeatLog log{0};
  feed::TimePoint now{1h};
};

TEST_F(HeartbeatLogTest, ProofNeedsAMajorityBetweenAndAfterTwoUnansweredHeartbeats) {
  reach_majority();
  miss_peer();
  miss_peer();
  reach_majority();
  EXPECT_EQ(get_proof_mask(), 0);
  miss_peer();
  EXPECT_EQ(get_proof_mask(), 0);
  send_heartbeat(1, true);
  EXPECT_EQ(get_proof_mask(), 0);
  reach_majority();
  EXPECT_EQ(get_proof_mask(), 0b011);
}

TEST_F(HeartbeatLogTest, HeartbeatThatWasSentBeforeTheMajorityAnsweredIsNoSecondOne) {
  miss_peer();
  const feed::TimePoint send_time = now;
  reach_majority();
  log.record_heartbeat(fleet.records, kPeerId, send_time, false, now += 500ms);
  reach_majority();
  EXPECT_EQ(get_proof_mask(), 0);
}

TEST_F(HeartbeatLogTest, AnswerToAnEarlierHeartbeatIsNoMajorityAfterAnUnansweredOne) {
  miss_peer();
  reach_majority();
  const feed::TimePoint send_time = now;
  miss_peer();
  log.record_heartbeat(fleet.records, 4, send_time, true, now);
  EXPECT_EQ(get_proof_mask(), 0);
}

TEST_F(HeartbeatLogTest, ProofExpiresEndsWithAnAnswerAndConcernsOneBoot) {
  make_proof();
  EXPECT_EQ(log.get_proof_mask(fleet.records, kPeerId, 2, now), 0);
  now += HeartbeatLog::kProofLifetime - 100ms;
  EXPECT_NE(get_proof_mask(), 0);
  now += 100ms;
  EXPECT_EQ(get_proof_mask(), 0);
  make_proof();
  EXPECT_NE(get_proof_mask(), 0);
  send_heartbeat(kPeerId, true);
  EXPECT_EQ(get_proof_mask(), 0);
}

TEST_F(HeartbeatLogTest, HeartbeatThatEndsUnansweredAndThenAnsweredCountsForTheProofAndForTheWitness) {
  for (int round = 0; round < 4; ++round) {
    const feed::TimePoint send_time = now += 500ms;
    for (const bool is_answered : {false, true})
      log.record_heartbeat(fleet.records, kPeerId, send_time, is_answered, now += 1ms);
    EXPECT_TRUE(log.reaches_majority(fleet.records, now));
  }
  EXPECT_EQ(get_proof_mask(), 0b101);
  send_heartbeat(kPeerId, true);
  EXPECT_EQ(get_proof_mask(), 0);
}

TEST_F(HeartbeatLogTest, ListsThreeOtherDaemonsOfAWitnessUntilOneAnswers) {
  EXPECT_THAT(log.list_witness_daemons(fleet.records), testing::ElementsAre(1, 4, 8));
  send_heartbeat(4, false);
  EXPECT_THAT(log.list_witness_daemons(fleet.records), testing::ElementsAre(1, 5, 6, 7, 8));
  send_heartbeat(6, true);
  send_heartbeat(5, false);
  EXPECT_THAT(log.list_witness_daemons(fleet.records), testing::ElementsAre(1, 6, 8));
}

TEST_F(HeartbeatLogTest, SkipsADaemonThatHasMovedToAnotherRack) {
  fb::DaemonT daemon = fleet.daemons[4].record;
  daemon.rack = "other";
  fleet.records.put_record(map::make_daemon_key(4), map::encode_record(daemon));
  EXPECT_THAT(log.list_witness_daemons(fleet.records), testing::ElementsAre(1, 5, 8));
}

TEST_F(HeartbeatLogTest, ActingSetWithADaemonInEachWitnessHasNoLease) {
  for (const DaemonId id : {4, 8}) send_heartbeat(id, true);
  EXPECT_TRUE(log.reaches_majority(fleet.records, now));
  EXPECT_FALSE(log.has_lease(fleet.records, now));
  // Daemon 7 is not in the panel.
  for (const DaemonId id : {1, 7}) send_heartbeat(id, true);
  EXPECT_FALSE(log.has_lease(fleet.records, now));
  send_heartbeat(6, true);
  EXPECT_TRUE(log.has_lease(fleet.records, now));
  EXPECT_FALSE(log.has_lease(fleet.records, now + HeartbeatLog::kAnswerLifetime));
}

TEST(WitnessLease, WitnessWithOneDaemonDoesNotCount) {
  const SimulatedFleet fleet({.racks_per_site = 20, .hosts_per_rack = 1}, 1);
  HeartbeatLog log(0);
  const feed::TimePoint now{1h};
  for (const DaemonId id : log.list_witness_daemons(fleet.records))
    log.record_heartbeat(fleet.records, id, now, true, now);
  EXPECT_TRUE(log.reaches_majority(fleet.records, now));
  EXPECT_FALSE(log.has_lease(fleet.records, now));
}

TEST(WitnessLoad, NoDaemonOfARegionAnswersManyMoreHeartbeatsThanThereAreRacks) {
  constexpr FleetShape kShape{.site_count = 4, .racks_per_site = 50, .hosts_per_rack = 10, .daemons_per_host = 20};
  const SimulatedFleet fleet(kShape, 1);
  std::map<DaemonId, size_t> heartbeat_counts;
  for (DaemonId id = 0; id < fleet.daemons.size(); ++id) {
    const std::vector<DaemonId> ids = HeartbeatLog(id).list_witness_daemons(fleet.records);
    ASSERT_EQ(ids.size(), map::kPreferredWitnessCount);
    for (const DaemonId witness_id : ids) ++heartbeat_counts[witness_id];
  }
  for (const auto& [id, count] : heartbeat_counts) ASSERT_LE(count, 210) << "daemon " << id;
}

}  // namespace
}  // namespace clustermap::test

// The sync position of an incarnation that never finished its recovery is no evidence of lost data.
#include "test_cluster.h"

namespace clustermap::paxos {
namespace {

class AbandonedIncarnation : public TestCluster {
 protected:
  // Member 3 starts a suspect incarnation whose messages are withheld, is rolled back, and recovers as intact.
  void withhold_abandoned_sync_position() {
    start_cluster(3);
    const StoredState image = members[3].disk;
    is_delivered = [&](const Packet& packet) {
      return packet.sender_id != 3 || packet.message.has_health() ||
             packet.message.sync_positions().rbegin()->incarnation() == image.state.sync_position().incarnation();
    };
    start_member(3, /*is_suspect=*/true);
    run_for(100ms);
    ASSERT_FALSE(withheld_packets.empty());
    members[3].disk = image;
    start_member(3);
    heal_network();
    run_for(200ms);
  }
};

TEST_F(AbandonedIncarnation, ItsLateSyncPositionDoesNotStopTheRecoveryOfAnotherMember) {
  withhold_abandoned_sync_position();
  propose(1, "a");
  wipe_member(2);
  deliver_withheld_messages(3, 1);
  run_for(2s);
  EXPECT_NE(find_leader(), 0);
  EXPECT_THAT(members[2].chosen_payloads, testing::ElementsAre("a"));
}

// Only member 5 gets the sync positions of member 3's abandoned starts, and is then cut off while member 3 recovers.
class AbandonedSyncPositionOnStoppedPeer : public TestCluster {
 protected:
  void SetUp() override {
    start_cluster(5);
    image_ = members[3].disk;
  }

  // The first round reaches every member, and the new incarnation only member 5.
  void abandon_start(bool is_suspect) {
    const uint64_t incarnation = members[3].disk.state.sync_position().incarnation();
    is_delivered = [incarnation](const Packet& packet) {
      return packet.sender_id != 5 &&
             (packet.sender_id != 3 || packet.receiver_id == 5 || packet.message.has_health() ||
              packet.message.sync_positions().rbegin()->incarnation() == incarnation);
    };
    start_member(3, is_suspect);
    run_for(100ms);
    ASSERT_GT(members[3].disk.state.sync_position().incarnation(), incarnation);
  }

  void recover_from_image() {
    members[3].disk = image_;
    start_member(3);
    partition_network({{1, 2, 3, 4}});
    run_for(1s);
    propose(1, "a");
    ASSERT_THAT(members[3].chosen_payloads, testing::Contains("a"));
  }

  void restart_with_two_empty_disks() {
    for (const MemberId id : {1, 3, 5}) start_member(id);
    for (const MemberId id : {2, 4}) wipe_member(id);
    // The abandoned sync position replaces that of member 1 before member 3 can compare its disk with it.
    partition_network({{1, 5}});
    run_for(200ms);
    heal_network();
    run_for(30s);
  }

  void expect_recovery() {
    EXPECT_FALSE(get_core(1).has_majority_lost_data());
    EXPECT_NE(find_leader(), 0);
    EXPECT_THAT(members[2].chosen_payloads, testing::Contains("a"));
  }

  StoredState image_;
};

TEST_F(AbandonedSyncPositionOnStoppedPeer, DoesNotStopAFullRestart) {
  abandon_start(/*is_suspect=*/true);
  recover_from_image();
  restart_with_two_empty_disks();
  expect_recovery();
}

TEST_F(AbandonedSyncPositionOnStoppedPeer, HidesNoRollback) {
  abandon_start(/*is_suspect=*/true);
  recover_from_image();
  const StoredState image = members[3].disk;
  propose(1, "b");
  propose(1, "c");  // Member 1 stores its sync positions with this write.
  members[3].disk = image;
  restart_with_two_empty_disks();
  EXPECT_EQ(find_leader(), 0);
  EXPECT_TRUE(get_core(1).has_majority_lost_data());
}

TEST_F(AbandonedSyncPositionOnStoppedPeer, WithTheLiveIncarnationAndMoreWritesIsNoLoss) {
  abandon_start(/*is_suspect=*/false);
  // As if that start had adopted a long log.
  auto& sync_positions = *members[5].disk.state.mutable_peer_sync_positions();
  std::ranges::find(sync_positions, 3, &pb::SyncPosition::member_id)->set_write_sequence(1000);
  start_member(5);
  recover_from_image();
  restart_with_two_empty_disks();
  expect_recovery();
}

TEST_F(AbandonedSyncPositionOnStoppedPeer, OfASecondSuspectStartIsNoLoss) {
  abandon_start(/*is_suspect=*/true);
  const uint64_t incarnation = members[3].disk.state.sync_position().incarnation();
  members[3].disk = image_;
  start_member(3);
  // Member 3 learns of its first start from member 5 alone, and derives the second from it.
  is_delivered = [incarnation](const Packet& packet) {
    if (packet.sender_id == 5 || packet.receiver_id == 5) return packet.sender_id == 3 || packet.receiver_id == 3;
    return packet.sender_id != 3 || packet.message.has_health() ||
           packet.message.sync_positions().rbegin()->incarnation() <= incarnation;
  };
  run_for(200ms);
  ASSERT_GT(members[3].disk.state.sync_position().incarnation(), incarnation);
  recover_from_image();
  restart_with_two_empty_disks();
  expect_recovery();
}

TEST_F(AbandonedIncarnation, ItsLateSyncPositionHidesNoRollback) {
  withhold_abandoned_sync_position();
  propose(1, "a");
  const StoredState image = members[3].disk;
  ASSERT_EQ(image.state.confirmed_incarnation(), image.state.sync_position().incarnation());
  propose(1, "b");

  members[3].disk = image;
  partition_network({});
  start_member(3);
  wipe_member(2);
  deliver_withheld_messages(3, 1);
  heal_network();
  run_for(5s);
  EXPECT_EQ(find_leader(), 0);
  EXPECT_TRUE(get_core(1).has_majority_lost_data());
}

TEST_F(AbandonedIncarnation, LaterIncarnationStillProvesALoss) {
  add_seed_members(3);
  for (const bool is_suspect : {false, true}) {
    SCOPED_TRACE(is_suspect);
    members.clear();
    for (const MemberId id : {1, 2, 3}) start_member(id);
    run_for(1s);
    const StoredState image = members[3].disk;
    ASSERT_EQ(image.state.confirmed_incarnation(), image.state.sync_position().incarnation());
    start_member(3, is_suspect);
    run_for(1s);
    propose(find_leader(), "a");

    members[3].disk = image;
    start_member(3);
    wipe_member(2);
    run_for(5s);
    EXPECT_EQ(find_leader(), 0);
    EXPECT_TRUE(get_core(1).has_majority_lost_data());
  }
}

TEST_F(AbandonedIncarnation, IntactStartIntoTheNextBlockStillProvesALoss) {
  start_cluster(3);
  members[3].disk.state.mutable_sync_position()->set_incarnation(2 * kSuspectIncarnationIncrement - 2);
  start_member(3);
  run_for(1s);
  propose(find_leader(), "a");
  const StoredState image = members[3].disk;
  ASSERT_EQ(image.state.confirmed_incarnation(), 2 * kSuspectIncarnationIncrement - 1);
  start_member(3);
  run_for(1s);
  propose(find_leader(), "b");

  members[3].disk = image;
  start_member(3);
  wipe_member(2);
  run_for(5s);
  EXPECT_EQ(find_leader(), 0);
  EXPECT_TRUE(get_core(1).has_majority_lost_data());
}

}  // namespace
}  // namespace clustermap::paxos

// The mark of an incarnation that never finished its recovery is no evidence of lost data.
#include "test_cluster.h"

namespace clustermap::paxos {
namespace {

class AbandonedIncarnation : public TestCluster {
 protected:
  // Member 3 starts a suspect incarnation whose messages are withheld, is rolled back, and recovers as intact.
  void withhold_abandoned_mark() {
    start_cluster(3);
    const StoredState image = members[3].disk;
    is_delivered = [&](const Packet& packet) {
      return packet.sender_id != 3 ||
             packet.message.marks().rbegin()->incarnation() == image.state.mark().incarnation();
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

TEST_F(AbandonedIncarnation, ItsLateMarkDoesNotStopTheRecoveryOfAnotherMember) {
  withhold_abandoned_mark();
  propose(1, "a");
  wipe_member(2);
  deliver_withheld_messages(3, 1);
  run_for(2s);
  EXPECT_NE(find_leader(), 0);
  EXPECT_THAT(members[2].chosen_payloads, testing::ElementsAre("a"));
}

TEST_F(AbandonedIncarnation, ItsLateMarkHidesNoRollback) {
  withhold_abandoned_mark();
  propose(1, "a");
  const StoredState image = members[3].disk;
  ASSERT_EQ(image.state.confirmed_incarnation(), image.state.mark().incarnation());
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
    ASSERT_EQ(image.state.confirmed_incarnation(), image.state.mark().incarnation());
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

}  // namespace
}  // namespace clustermap::paxos

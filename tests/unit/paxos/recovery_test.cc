#include "test_cluster.h"

namespace clustermap::paxos {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using DiskRecovery = TestCluster;

TEST_F(DiskRecovery, NewClusterWaitsForAllMembers) {
  add_seed_members(5);
  for (const MemberId id : {1, 2, 3, 4}) start_member(id);
  run_for(10s);
  EXPECT_EQ(get_core(1).get_state(), State::kRecovering);
  start_member(5);
  run_for(500ms);
  EXPECT_NE(find_leader(), 0);
}

TEST_F(DiskRecovery, AlteredEntryIsRefusedAtStart) {
  start_cluster(1);
  propose(1, "a");
  auto entry = std::make_shared<pb::PaxosEntry>(*members[1].disk.entries.back());
  entry->set_payload("b");
  members[1].disk.entries.back() = entry;
  EXPECT_THROW(start_member(1), std::runtime_error);
}

TEST_F(DiskRecovery, SuspectMemberNeedsThreePeersEvenAfterAnotherRestart) {
  start_cluster();
  partition_network({{1, 2, 3, 4}, {1, 2, 5}});
  start_member(5, /*is_suspect=*/true);
  run_for(100ms);
  start_member(5);
  run_for(10s);
  EXPECT_TRUE(get_core(5).is_suspect());
  partition_network({{1, 2, 3, 5}});
  run_for(200ms);
  EXPECT_FALSE(get_core(5).is_suspect());
}

TEST_F(DiskRecovery, SyncPositionThatTheLeaderRelayedExposesARollback) {
  start_cluster();
  const StoredState old_disk = members[5].disk;
  propose(1, "a");
  run_for(100ms);
  partition_network({{4, 5}});
  members[5].disk = old_disk;
  start_member(5);
  EXPECT_FALSE(get_core(5).is_suspect());
  deliver_messages();
  EXPECT_TRUE(get_core(5).is_suspect());
}

TEST_F(DiskRecovery, WipedMemberAdoptsAnAcceptedValueThatNoPeerKnowsToBeChosen) {
  settings.max_message_bytes = 1;
  start_cluster();
  const LogIndex commit_index = get_core(1).get_commit_index();
  is_delivered = [&](const Packet& packet) {
    return packet.receiver_id <= 3 && packet.message.commit_position().index() == commit_index;
  };
  propose(1, "a");
  ASSERT_THAT(members[1].chosen_payloads, ElementsAre("a"));
  is_delivered = [&](const Packet& packet) {
    return packet.sender_id != 1 && packet.message.fetch_reply().segment().previous_index() < commit_index;
  };
  wipe_member(2);
  run_for(200ms);
  EXPECT_TRUE(get_core(2).is_suspect());
  deliver_withheld_messages(3, 2);
  run_for(100ms);
  partition_network({{2, 4, 5}});
  run_for(1s);
  EXPECT_THAT(members[5].chosen_payloads, ElementsAre("a"));
}

TEST_F(DiskRecovery, AcceptanceBeforeAWipeIsVoided) {
  start_cluster();
  partition_network({{1, 2}});
  propose(1, "a");
  partition_network({{2, 3, 4, 5}});
  wipe_member(2);
  run_for(200ms);
  ASSERT_EQ(get_core(2).get_state(), State::kFollower);
  // Members 2, 4 and 5 are a majority without the entry, so the acceptance of member 3 must not choose it.
  partition_network({{1, 3}});
  deliver_withheld_messages(1, 3);
  ASSERT_EQ(members[3].disk.entries.back()->payload(), "a");
  EXPECT_THAT(members[1].chosen_payloads, IsEmpty());
}

TEST_F(DiskRecovery, PromiseBeforeAWipeIsVoided) {
  start_cluster();
  partition_network({{1, 5}});
  ASSERT_TRUE(get_core(1).transfer_leadership(5));
  deliver_messages();
  partition_network({{1, 2, 3, 4}});
  wipe_member(1);
  run_for(200ms);
  ASSERT_FALSE(get_core(1).is_suspect());
  ASSERT_LT(get_core(1).get_ballot(), get_core(5).get_ballot());
  partition_network({{2, 5}});
  deliver_withheld_messages(5, 2);
  EXPECT_EQ(get_core(5).get_state(), State::kCandidate);
}

// Member 3 asks members 1 and 2 while each is wiped, although one of them holds the entry at every moment.
TEST_F(DiskRecovery, RepliesOfAllMembersDoNotSufficeAcrossAPeerRestart) {
  start_cluster();
  partition_network({{1, 2, 3}});
  propose(1, "a");
  wipe_member(3);
  for (int round = 0; round < 2; ++round) {
    partition_network({{3, 4, 5}});
    run_for(200ms);
    for (const MemberId id : {1, 2}) {
      wipe_member(id);
      partition_network({{id, 3}});
      run_for(200ms);
      // Only this member's recovery proceeds, so members 4 and 5 never obtain the entry.
      is_delivered = [id](const Packet& packet) {
        return packet.receiver_id == id || (packet.receiver_id != 3 && packet.message.recovering());
      };
      run_for(1s);
      ASSERT_FALSE(get_core(id).is_suspect());
    }
  }
  EXPECT_TRUE(get_core(3).is_suspect());
}

TEST_F(DiskRecovery, MajorityThatLostDataNeverVotesButItsDisksMayComeBack) {
  start_cluster();
  partition_network({{1, 2, 3}});
  propose(1, "a");
  const StoredState erased_disk = members[2].disk;
  for (const MemberId id : {1, 2, 3}) wipe_member(id);
  heal_network();
  for (int start_count = 0; start_count < 2; ++start_count) {
    run_for(10s);
    EXPECT_EQ(find_leader(), 0);
    for (const MemberId id : {1, 2, 3, 4, 5}) EXPECT_TRUE(get_core(id).has_majority_lost_data());
    for (const MemberId id : {1, 2, 3, 4, 5}) start_member(id);
  }
  members[2].disk = erased_disk;
  start_member(2);
  run_for(5s);
  for (const MemberId id : {1, 2, 3, 4, 5}) {
    EXPECT_FALSE(get_core(id).has_majority_lost_data());
    EXPECT_THAT(members[id].chosen_payloads, ElementsAre("a"));
  }
}

TEST_F(DiskRecovery, CopiesOfAllDisksHaveLostNoData) {
  start_cluster();
  propose(1, "a");
  for (const MemberId id : {1, 2, 3, 4, 5}) start_member(id, /*is_suspect=*/true);
  run_for(2s);
  EXPECT_NE(find_leader(), 0);
}

TEST_F(DiskRecovery, ConflictWithATrimmedHistoryHaltsBeforeAnySnapshot) {
  settings.retained_bytes = 1000;
  start_cluster(3);
  const StoredState old_disk = members[2].disk;
  partition_network({{1, 2}});
  propose(1, "a");
  partition_network({{2, 3}});
  members[2].disk = old_disk;
  start_member(2);
  run_for(3s);
  Core& leader = get_core(find_leader());
  for (int i = 0; i < 100; ++i) propose(find_leader(), "b");
  for (const MemberId id : {2, 3}) get_core(id).release_entries(leader.get_commit_index());
  EXPECT_FALSE(get_core(1).install_snapshot(leader.make_checkpoint(leader.get_commit_index())));
  heal_network();
  run_for(1s);
  EXPECT_EQ(get_core(1).get_state(), State::kHalted);
  EXPECT_EQ(members[1].disk.entries.back()->payload(), "a");
  EXPECT_TRUE(leader.get_peer_status(1).is_of_other_branch);
  EXPECT_TRUE(leader.has_quorum());
}

}  // namespace
}  // namespace clustermap::paxos

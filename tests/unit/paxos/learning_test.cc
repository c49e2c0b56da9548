// Followers count each other's votes.
#include "test_cluster.h"

namespace clustermap::paxos {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Learning = TestCluster;

TEST_F(Learning, FollowersLearnWithoutTheLeader) {
  start_cluster();
  is_delivered = [](const Packet& packet) { return packet.receiver_id != 1; };
  propose(1, "a");
  EXPECT_THAT(members[1].chosen_payloads, IsEmpty());
  for (const MemberId id : {2, 3, 4, 5}) EXPECT_THAT(members[id].chosen_payloads, ElementsAre("a"));
}

TEST_F(Learning, FollowersThatCountVotesGetANoticeOnlyIfTheirVotesAreNoMajority) {
  start_cluster();
  propose(1, "a");
  int accept_count = 0;
  is_delivered = [&](const Packet& packet) {
    accept_count += packet.message.has_accept() ? 1 : 0;
    return true;
  };
  propose(1, "b");
  EXPECT_EQ(accept_count, 4);
  for (const MemberId id : {4, 5}) members[id].is_disk_stalled = true;
  propose(1, "c");
  EXPECT_THAT(members[2].chosen_payloads, ElementsAre("a", "b"));
  EXPECT_EQ(get_core(1).get_notice_delay(), 1ms);
  get_core(1).advance_time(1ms);
  deliver_messages();
  for (const auto& [id, member] : members) EXPECT_THAT(member.chosen_payloads, ElementsAre("a", "b", "c"));
}

TEST_F(Learning, OnlyTheFollowersAfterTheFirstTwoAreLateVoters) {
  start_cluster();
  for (const MemberId id : {2, 4}) members[id].is_disk_stalled = true;
  propose(1, "a");
  for (const MemberId id : {2, 4}) members[id].is_disk_stalled = false;
  run_for(100ms);
  for (const auto& [id, member] : members) EXPECT_EQ(member.core->is_late_voter(), id == 2 || id == 4);
}

TEST_F(Learning, TwoOfFourFollowersLearnNothing) {
  start_cluster();
  for (const MemberId id : {1, 4, 5}) members[id].is_disk_stalled = true;
  propose(1, "a");
  for (const auto& [id, member] : members) EXPECT_THAT(member.chosen_payloads, IsEmpty());
}

TEST_F(Learning, FollowersOfAnEarlierReleasesLeaderWaitForItsNotice) {
  start_cluster();
  partition_network({{2, 3, 4, 5}});
  propose(1, "a");
  for (Packet& packet : withheld_packets) packet.message.mutable_accept()->clear_shares_votes();
  for (const MemberId id : {2, 3, 4, 5}) deliver_withheld_messages(1, id);
  for (const auto& [id, member] : members) EXPECT_THAT(member.chosen_payloads, IsEmpty());
}

TEST_F(Learning, ReadWaitsForAnEntryThatOnlyFollowersKnowToBeChosen) {
  start_cluster();
  members[1].is_disk_stalled = true;
  // Member 5 lacks the entry, and member 4 has voted without learning.
  is_delivered = [](const Packet& packet) {
    return packet.receiver_id == 2 || packet.receiver_id == 3 || (packet.receiver_id == 4 && packet.sender_id == 1);
  };
  propose(1, "a");
  ASSERT_THAT(members[2].chosen_payloads, ElementsAre("a"));
  partition_network({{1, 4}, {1, 5}});
  members[5].is_disk_stalled = true;
  const ReadTicket ticket = get_core(1).request_read();
  deliver_messages();
  ASSERT_THAT(members[1].chosen_payloads, IsEmpty());
  EXPECT_LT(members[1].confirmed_ticket, ticket);
  members[5].is_disk_stalled = members[1].is_disk_stalled = false;
  deliver_messages();
  EXPECT_EQ(members[1].confirmed_ticket, ticket);
}

TEST_F(Learning, FollowersDoNotLearnAnEntryOfAnEarlierBallot) {
  settings.max_message_bytes = 1;
  start_cluster();
  partition_network({});
  propose(1, "a");
  const LogIndex index = get_core(1).get_last_index();
  get_core(1).renew_ballot();
  is_delivered = [&](const Packet& packet) {
    const auto& entries = packet.message.accept().segment().entries();
    return entries.empty() || entries[0].index() <= index;
  };
  run_for(200ms);
  for (const auto& [id, member] : members) {
    EXPECT_GE(member.core->get_last_index(), index);
    EXPECT_THAT(member.chosen_payloads, IsEmpty());
  }
}

TEST_F(Learning, VoteOfAnEarlierIncarnationDoesNotCount) {
  start_cluster();
  for (const MemberId id : {1, 3, 5}) members[id].is_disk_stalled = true;
  propose(1, "a");
  is_delivered = [](const Packet& packet) { return packet.sender_id != 4 || packet.message.recovering(); };
  wipe_member(4);
  run_for(100ms);
  members[3].is_disk_stalled = false;
  deliver_messages();
  EXPECT_THAT(members[2].chosen_payloads, IsEmpty());
}

TEST_F(Learning, ReadWaitsForWhatARestartedFollowerMayHaveVotedFor) {
  start_cluster();
  is_delivered = [](const Packet& packet) {
    return packet.receiver_id == 2 || (packet.sender_id == 1 && packet.receiver_id != 5);
  };
  propose(1, "a");
  ASSERT_THAT(members[2].chosen_payloads, ElementsAre("a"));
  // Member 4 returns with a new incarnation, and has not yet synced the entry again.
  partition_network({});
  members[5].is_disk_stalled = true;
  withheld_packets.clear();
  const ReadTicket ticket = get_core(1).request_read();
  deliver_messages();
  for (const MemberId id : {4, 5}) deliver_withheld_messages(1, id);
  for (Packet& packet : withheld_packets) {
    if (packet.sender_id != 4) continue;
    packet.message.mutable_accepted()->clear_durable_index();
    pb::SyncPosition& sync_position = *packet.message.mutable_sync_positions()->rbegin();
    sync_position.set_incarnation(sync_position.incarnation() + 1);
  }
  for (const MemberId id : {4, 5}) deliver_withheld_messages(id, 1);
  ASSERT_THAT(members[1].chosen_payloads, IsEmpty());
  EXPECT_LT(members[1].confirmed_ticket, ticket);
}

}  // namespace
}  // namespace clustermap::paxos

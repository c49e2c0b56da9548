#include "test_cluster.h"

namespace clustermap::paxos {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;
using Replication = TestCluster;

TEST_F(Replication, FollowersLearnOfACommitWithoutAHeartbeat) {
  start_cluster();
  propose(1, "a");
  for (const auto& [id, member] : members) EXPECT_THAT(member.chosen_payloads, ElementsAre("a"));
}

TEST_F(Replication, ProposalsBetweenTwoFlushesShareOneWrite) {
  start_cluster();
  const int write_count = members[2].write_count;
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(get_core(1).propose("a"));
  deliver_messages();
  EXPECT_THAT(members[2].chosen_payloads, SizeIs(100));
  EXPECT_EQ(members[2].write_count, write_count + 1);
}

TEST_F(Replication, CommitNeedsAMajorityOfDisksButNotTheLeaders) {
  start_cluster();
  for (const MemberId id : {1, 2, 3}) members[id].is_disk_stalled = true;
  propose(1, "a");
  run_for(5s);
  EXPECT_EQ(find_leader(), 1);
  EXPECT_THAT(members[1].chosen_payloads, IsEmpty());
  EXPECT_EQ(get_core(2).get_entry(get_core(2).get_last_index())->payload(), "a");
  members[3].is_disk_stalled = false;
  deliver_messages();
  EXPECT_THAT(members[1].chosen_payloads, ElementsAre("a"));
}

TEST_F(Replication, StalledFollowerReceivesOneWindow) {
  settings.max_in_flight_bytes = 10'000;
  start_cluster();
  members[2].is_disk_stalled = true;
  for (int i = 0; i < 100; ++i) propose(1, std::string(1000, 'a'));
  run_for(1s);
  EXPECT_LE(members[2].unsynced_writes.size(), 10);
  EXPECT_FALSE(get_core(2).has_quorum());
  members[2].is_disk_stalled = false;
  deliver_messages();
  EXPECT_THAT(members[2].chosen_payloads, SizeIs(100));
}

// The parameter selects why member 2 drops entries: a publication backlog (true) or max_unsynced_bytes (false).
class BackloggedFollower : public TestCluster, public testing::WithParamInterface<bool> {};

TEST_P(BackloggedFollower, ReceivesNoEntryTwiceUntilTheBacklogEnds) {
  settings.max_unsynced_bytes = 5000;
  start_cluster();
  get_core(2).set_publication_backlogged(GetParam());
  members[2].is_disk_stalled = !GetParam();
  int sent_entry_count = 0;
  is_delivered = [&](const Packet& packet) {
    if (packet.receiver_id != 2) return true;
    sent_entry_count += packet.message.accept().segment().entries_size();
    return sent_entry_count < 1000;  // Terminates a resend loop.
  };
  for (int i = 0; i < 20; ++i) propose(1, std::string(1000, 'a'));
  run_for(1s);
  EXPECT_EQ(sent_entry_count, 20);
  EXPECT_LT(get_core(2).get_last_index(), get_core(1).get_last_index());
  get_core(2).set_publication_backlogged(false);
  members[2].is_disk_stalled = false;
  run_for(1s);
  EXPECT_THAT(members[2].chosen_payloads, SizeIs(20));
}

INSTANTIATE_TEST_SUITE_P(Causes, BackloggedFollower, testing::Bool());

TEST_F(Replication, UnchosenBytesAreBounded) {
  settings.max_unchosen_bytes = 1000;
  start_cluster();
  partition_network({});
  propose(1, std::string(1000, 'a'));
  EXPECT_EQ(get_core(1).propose("b").error().code, ErrorCode::kOverloaded);
}

TEST_F(Replication, LeaderWithAStalledDiskTransfersLeadershipAtTheByteLimit) {
  settings.max_unsynced_bytes = 1000;
  start_cluster();
  members[1].is_disk_stalled = true;
  propose(1, std::string(1000, 'a'));
  EXPECT_GT(find_leader(), 1);
}

TEST_F(Replication, CatchUpUsesBoundedMessages) {
  start_cluster();
  partition_network({{1, 2, 3}});
  const std::string payload(600 << 10, 'a');
  for (int i = 0; i < 30; ++i) propose(1, payload);
  start_member(5);
  is_delivered = [&](const Packet& packet) {
    EXPECT_LE(packet.message.ByteSizeLong(), settings.max_message_bytes + payload.size());
    return true;
  };
  run_for(200ms);
  EXPECT_EQ(members[4].chosen_payloads.size(), 30);
  EXPECT_EQ(members[5].chosen_payloads.size(), 30);
}

TEST_F(Replication, EntryLargerThanTheWindowSurvivesASlowLink) {
  start_cluster(3);
  is_delivered = [](const Packet& packet) { return packet.sender_id != 1; };
  propose(1, std::string(2 * settings.max_in_flight_bytes, 'a'));
  for (int i = 0; i < 100; ++i) {
    for (const MemberId id : {2, 3}) get_core(id).report_partial_message(1);
    run_for(30ms);
  }
  deliver_withheld_messages(1, 2);
  EXPECT_EQ(find_leader(), 1);
  EXPECT_EQ(members[1].chosen_payloads.size(), 1);
}

TEST_F(Replication, FetchIsNotRepeatedWhileItsReplyArrivesWithPauses) {
  start_cluster(3);
  partition_network({{1, 2}});
  propose(1, "a");
  withheld_packets.clear();
  std::vector<MemberId> source_ids;
  is_delivered = [&](const Packet& packet) {
    if (packet.message.has_fetch()) source_ids.push_back(packet.receiver_id);
    return packet.receiver_id != 3 || packet.message.has_recover_reply();
  };
  start_member(3);
  run_for(100ms);
  ASSERT_EQ(source_ids.size(), 1);
  for (int count = 0; count < 10; ++count) {
    get_core(3).report_partial_message(source_ids[0]);
    run_for(2 * settings.election_timeout);
  }
  EXPECT_EQ(source_ids.size(), 1);
  get_core(3).report_disconnected(source_ids[0]);
  run_for(100ms);
  EXPECT_EQ(source_ids.size(), 2);
}

TEST_F(Replication, FollowerBehindTheTrimmedLogInstallsASnapshot) {
  settings.retained_bytes = 1000;
  start_cluster(3);
  partition_network({{1, 2}});
  for (int i = 0; i < 100; ++i) propose(1, "a");
  get_core(1).release_entries(get_core(1).get_commit_index());
  heal_network();
  run_for(200ms);
  EXPECT_LT(members[1].disk.entries.size(), 10);
  ASSERT_EQ(members[3].snapshot_source_id, 1);

  const pb::PaxosCheckpoint checkpoint = get_core(1).make_checkpoint(get_core(1).get_commit_index());
  EXPECT_FALSE(get_core(2).install_snapshot(checkpoint));
  ASSERT_TRUE(get_core(3).install_snapshot(checkpoint));
  propose(1, "b");
  run_for(100ms);
  EXPECT_THAT(members[3].chosen_payloads, ElementsAre("b"));
}

TEST_F(Replication, ReadOnAFollowerWaitsForEarlierCommits) {
  start_cluster();
  is_delivered = [](const Packet& packet) { return packet.receiver_id != 2 || !packet.message.has_accept(); };
  propose(1, "a");
  const ReadTicket ticket = get_core(2).request_read();
  deliver_messages();
  EXPECT_LT(members[2].confirmed_ticket, ticket);
  deliver_withheld_messages(1, 2);
  EXPECT_EQ(members[2].confirmed_ticket, ticket);
}

TEST_F(Replication, PeriodicReadWaitsForAHeartbeatAndDelaysNoOtherRead) {
  start_cluster();
  const ReadTicket first_ticket = get_core(2).request_read(Urgency::kPeriodic);
  deliver_messages();
  EXPECT_LT(members[2].confirmed_ticket, first_ticket);
  run_for(60ms);
  EXPECT_EQ(members[2].confirmed_ticket, first_ticket);

  const ReadTicket periodic_ticket = get_core(2).request_read(Urgency::kPeriodic);
  deliver_messages();
  const ReadTicket immediate_ticket = get_core(3).request_read();
  deliver_messages();
  EXPECT_EQ(members[2].confirmed_ticket, periodic_ticket);
  EXPECT_EQ(members[3].confirmed_ticket, immediate_ticket);
}

TEST_F(Replication, ReplyToAnEarlierProcessConfirmsNoRead) {
  start_cluster();
  is_delivered = [](const Packet& packet) { return !packet.message.has_read_reply(); };
  get_core(2).request_read();
  deliver_messages();
  start_member(2);
  run_for(200ms);
  partition_network({});
  get_core(2).request_read();
  deliver_withheld_messages(1, 2);
  EXPECT_EQ(members[2].confirmed_ticket, 0);
}

}  // namespace
}  // namespace clustermap::paxos

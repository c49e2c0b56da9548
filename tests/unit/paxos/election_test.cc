#include "test_cluster.h"

namespace clustermap::paxos {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Election = TestCluster;

TEST_F(Election, CandidateAdoptsAValueThatOneVoterAccepted) {
  start_cluster();
  partition_network({{1, 5}});
  propose(1, "a");
  partition_network({{2, 3}, {2, 5}});
  run_for(1s);
  EXPECT_EQ(find_leader(), 2);
  EXPECT_THAT(members[3].chosen_payloads, ElementsAre("a"));
}

TEST_F(Election, HigherBallotReplacesALongerUnchosenSuffix) {
  start_cluster(3);
  partition_network({{2, 3}});
  for (int i = 0; i < 10; ++i) propose(1, "unchosen");
  run_for(1s);
  propose(find_leader(), "a");
  partition_network({{1, 3}});
  run_for(1s);
  EXPECT_THAT(members[1].chosen_payloads, ElementsAre("a"));
}

TEST_F(Election, AdoptedEntryIsChosenOnlyWithAnEntryOfTheNewBallot) {
  settings.max_message_bytes = 1;
  start_cluster(3);
  partition_network({});
  propose(1, "a");
  run_for(1s);
  is_delivered = [](const Packet& packet) {
    return std::ranges::none_of(packet.message.accept().segment().entries(), [&](const pb::PaxosEntry& entry) {
      return entry.ballot() == packet.message.promised_ballot();
    });
  };
  run_for(1s);
  for (const auto& [id, member] : members) {
    EXPECT_TRUE(std::ranges::any_of(member.disk.entries, [](const auto& entry) { return entry->payload() == "a"; }));
    EXPECT_THAT(member.chosen_payloads, IsEmpty());
  }
}

TEST_F(Election, UnsyncedPromiseDoesNotCount) {
  start_cluster(3);
  partition_network({{2, 3}});
  members[3].is_disk_stalled = true;
  run_for(10s);
  EXPECT_EQ(get_core(2).get_leader_id(), 0);
  const Ballot ballot = get_core(2).get_ballot();
  members[3].is_disk_stalled = false;
  deliver_messages();
  EXPECT_TRUE(get_core(2).has_quorum());
  EXPECT_EQ(get_core(2).get_ballot(), ballot);
}

TEST_F(Election, OneClosedConnectionDoesNotDeposeTheLeader) {
  start_cluster();
  const Ballot ballot = get_core(1).get_ballot();
  get_core(2).report_disconnected(1);
  run_for(1s);
  EXPECT_EQ(get_core(2).get_ballot(), ballot);
  EXPECT_EQ(get_core(2).get_leader_id(), 1);
}

TEST_F(Election, DeposedLeaderConfirmsNoRead) {
  start_cluster();
  partition_network({{2, 3, 4}, {1, 5}});
  for (const MemberId id : {2, 3, 4}) get_core(id).report_disconnected(1);
  deliver_messages();
  propose(2, "a");
  ASSERT_EQ(get_core(1).get_state(), State::kLeader);
  for (const MemberId id : {1, 5}) get_core(id).request_read();
  run_for(1s);
  for (const MemberId id : {1, 5}) EXPECT_EQ(members[id].confirmed_ticket, 0);
  heal_network();
  run_for(200ms);
  for (const MemberId id : {1, 5}) EXPECT_EQ(members[id].confirmed_ticket, 1);
}

TEST_F(Election, FailedTransferRefusesProposalsOnlyUntilItsTimeout) {
  start_cluster();
  partition_network({{1, 2, 3, 4}});
  EXPECT_EQ(get_core(1).transfer_leadership(9).error().code, ErrorCode::kNotFound);
  ASSERT_TRUE(get_core(1).transfer_leadership(5));
  EXPECT_EQ(get_core(1).propose("a").error().code, ErrorCode::kNotLeader);
  run_for(settings.election_timeout);
  propose(1, "a");
  EXPECT_EQ(get_core(1).transfer_leadership(5).error().code, ErrorCode::kUnavailable);
}

// The parameter is the member with the stalled disk. Member 2 starts first, and does not reach member 5.
class StalledElection : public TestCluster, public testing::WithParamInterface<MemberId> {};

TEST_P(StalledElection, YieldsToAMajorityWithWorkingDisks) {
  start_cluster();
  members[GetParam()].is_disk_stalled = true;
  partition_network({{2, 3, 4}, {3, 4, 5}});
  run_for(5s);
  EXPECT_NE(find_leader(), 0);
}

INSTANTIATE_TEST_SUITE_P(Members, StalledElection, testing::Values(2, 3));

}  // namespace
}  // namespace clustermap::paxos

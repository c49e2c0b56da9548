#include "test_cluster.h"

namespace clustermap::paxos {
namespace {

using testing::ElementsAre;

MembershipChange make_addition(MemberId member_id) {
  return {MembershipChange::Kind::kAdd, member_id, "address-" + std::to_string(member_id)};
}

MembershipChange make_removal(MemberId member_id) { return {MembershipChange::Kind::kRemove, member_id}; }

class Membership : public TestCluster {
 protected:
  std::string get_error_code(MemberId member_id, const MembershipChange& change) {
    const Status status = get_core(member_id).check_membership_change(change);
    return status ? "" : get_name(status.error().code);
  }
};

TEST_F(Membership, AddedMemberVotesOnlyAfterItHasCaughtUp) {
  start_cluster(1);
  propose(1, "add", make_addition(2));
  run_for(5s);
  propose(1, "a");
  EXPECT_THAT(members[1].chosen_payloads, ElementsAre("add", "a"));
  EXPECT_FALSE(is_voter(get_core(1).get_configuration(), 2));
  start_member(2);
  run_for(500ms);
  EXPECT_TRUE(is_voter(get_core(1).get_configuration(), 2));
  EXPECT_THAT(members[2].chosen_payloads, ElementsAre("add", "a"));
}

TEST_F(Membership, InvalidChangesAreRefused) {
  start_cluster(3);
  EXPECT_EQ(get_error_code(2, make_addition(4)), "not_leader");
  EXPECT_EQ(get_error_code(1, make_addition(2)), "already_exists");
  EXPECT_EQ(get_error_code(1, make_addition(kMaxMemberId + 1)), "invalid_argument");
  EXPECT_EQ(get_error_code(1, make_removal(4)), "not_found");
}

TEST_F(Membership, RemovalMustLeaveAResponsiveMajority) {
  start_cluster();
  partition_network({{1, 2, 3}});
  run_for(1s);
  EXPECT_EQ(get_error_code(1, make_removal(2)), "would_lose_quorum");
  EXPECT_EQ(get_error_code(1, make_removal(5)), "");
}

TEST_F(Membership, LastVoterCannotBeRemoved) {
  start_cluster(1);
  EXPECT_EQ(get_error_code(1, make_removal(1)), "would_lose_quorum");
}

TEST_F(Membership, SecondChangeWaitsForTheFirst) {
  start_cluster();
  ASSERT_TRUE(get_core(1).propose({}, make_removal(5)));
  EXPECT_EQ(get_error_code(1, make_removal(4)), "change_in_progress");
  deliver_messages();
  EXPECT_EQ(get_error_code(1, make_removal(4)), "");
}

TEST_F(Membership, NewLeaderChoosesAnEntryBeforeItsFirstChange) {
  start_cluster();
  is_delivered = [](const Packet& packet) { return !packet.message.has_accepted(); };
  ASSERT_TRUE(get_core(1).transfer_leadership(2));
  deliver_messages();
  EXPECT_EQ(get_error_code(2, make_removal(4)), "change_in_progress");
}

TEST_F(Membership, RemovedLeaderTransfersLeadershipAndCausesNoElection) {
  start_cluster();
  propose(1, "remove", make_removal(1));
  ASSERT_GT(find_leader(), 1);
  const Ballot ballot = get_core(2).get_ballot();
  run_for(5s);
  EXPECT_EQ(get_core(2).get_ballot(), ballot);
  EXPECT_FALSE(get_core(1).has_quorum());
}

}  // namespace
}  // namespace clustermap::paxos

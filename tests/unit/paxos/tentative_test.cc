// Tentative entries and the renewal of a ballot.
#include "test_cluster.h"

namespace clustermap::paxos {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Tentative : public TestCluster {
 protected:
  void SetUp() override {
    start_cluster();
    index = *get_core(1).propose_tentatively("a");
    deliver_messages();
  }

  LogIndex index = 0;
};

TEST_F(Tentative, EntryReachesNoDiskUntilOneMemberVerifiesIt) {
  propose(1, "b");
  run_for(1s);
  for (const auto& [id, member] : members) {
    EXPECT_EQ(member.core->get_tentative_entries().size(), 2);
    EXPECT_LT(member.disk.entries.back()->index(), index);
  }
  get_core(3).accept_tentative_entries(index);
  deliver_messages();
  for (const auto& [id, member] : members) EXPECT_THAT(member.chosen_payloads, ElementsAre("a"));
}

TEST_F(Tentative, RenewalDropsAnUnverifiedEntryAndKeepsTheLeader) {
  const Ballot ballot = get_core(1).get_ballot();
  get_core(1).renew_ballot();
  deliver_messages();
  propose(1, "b");
  for (const auto& [id, member] : members) {
    EXPECT_THAT(member.chosen_payloads, ElementsAre("b"));
    EXPECT_GT(member.core->get_ballot(), ballot);
    EXPECT_EQ(member.core->get_elected_ballot(), ballot);
  }
}

TEST_F(Tentative, RenewalAdoptsAnEntryThatWasChosenWithoutTheLeader) {
  partition_network({{2, 3, 4}});
  get_core(2).accept_tentative_entries(index);
  deliver_messages();
  ASSERT_THAT(members[4].chosen_payloads, ElementsAre("a"));
  get_core(1).renew_ballot();
  partition_network({{1, 4, 5}});
  deliver_messages();
  EXPECT_THAT(members[5].chosen_payloads, ElementsAre("a"));
}

TEST_F(Tentative, MembershipChangeBehindItIsInProgress) {
  propose(1, "", MembershipChange{MembershipChange::Kind::kRemove, 5});
  EXPECT_EQ(get_core(1).check_membership_change({MembershipChange::Kind::kRemove, 4}).error().code,
            ErrorCode::kChangeInProgress);
  get_core(2).accept_tentative_entries(index + 1);
  deliver_messages();
  EXPECT_EQ(get_core(1).get_configuration().members_size(), 4);
  EXPECT_TRUE(get_core(1).check_membership_change({MembershipChange::Kind::kRemove, 4}));
}

TEST_F(Tentative, TransferWaitsForIt) {
  ASSERT_TRUE(get_core(1).transfer_leadership(2));
  run_for(100ms);
  EXPECT_EQ(find_leader(), 1);
  EXPECT_THAT(members[2].chosen_payloads, IsEmpty());
  get_core(1).accept_tentative_entries(index);
  run_for(100ms);
  EXPECT_EQ(find_leader(), 2);
  EXPECT_THAT(members[2].chosen_payloads, ElementsAre("a"));
}

TEST_F(Tentative, ReadDoesNotWaitForItAfterARestart) {
  start_member(2);
  run_for(200ms);
  const ReadTicket ticket = get_core(3).request_read();
  deliver_messages();
  EXPECT_EQ(members[3].confirmed_ticket, ticket);
}

}  // namespace
}  // namespace clustermap::paxos

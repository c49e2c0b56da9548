// A member may be stopped as soon as its removal is acknowledged.
#include "scenario.h"

namespace clustermap::simulation {
namespace {

// The configuration has four voters, of which three run, so its quorum needs each of them.
class RemovalAcknowledgement : public Scenario {
 protected:
  void SetUp() override {
    Scenario::SetUp();
    const auto removal = make_member_command(pb::Command::REMOVE_MEMBER, followers[3]->get_id());
    ASSERT_TRUE(run_command(*leader, removal).result);
    scheduler.run_for(200ms);
    crash_machines({followers[3], followers[2]});
    scheduler.run_for(200ms);
  }

  // Crashes `removed` at the acknowledgement. Two voters then run: a quorum only of the new configuration.
  void check_removal(Machine& origin, Machine& removed) {
    const auto& request = run_command(origin, make_member_command(pb::Command::REMOVE_MEMBER, removed.get_id()));
    ASSERT_TRUE(request.result && !request.result->has_error());
    EXPECT_EQ(paxos::find_member(cluster.get_checker().get_configuration(), removed.get_id()), nullptr);
    crash_machines({&removed});
    EXPECT_TRUE(wait_for_write(2s));
  }
};
INSTANTIATE_TEST_SUITE_P(Seeds, RemovalAcknowledgement, testing::Range(0, 20));

TEST_P(RemovalAcknowledgement, LeaderIsRemovedThroughAFollower) { check_removal(*followers[0], *leader); }

TEST_P(RemovalAcknowledgement, LeaderIsRemovedThroughItself) { check_removal(*leader, *leader); }

TEST_P(RemovalAcknowledgement, FollowerIsRemovedThroughTheLeader) { check_removal(*leader, *followers[0]); }

TEST_P(RemovalAcknowledgement, FollowerIsRemovedThroughItself) { check_removal(*followers[0], *followers[0]); }

TEST_P(RemovalAcknowledgement, RetryWaitsForTheConfiguration) {
  const auto& request =
      client.submit_command(*leader, make_member_command(pb::Command::REMOVE_MEMBER, followers[0]->get_id()));
  ASSERT_TRUE(
      scheduler.run_until([&] { return leader->get_node()->get_store().get_state().has_membership_change(); }, 5s));
  followers[1]->set_paused(true);
  for (int attempt = 0; attempt < 3; ++attempt) {
    client.retry_unknown_requests(*leader);
    scheduler.run_for(50ms);
  }
  EXPECT_FALSE(request.is_finished());
  followers[1]->set_paused(false);
  ASSERT_TRUE(scheduler.run_until([&] { return request.is_finished(); }, 5s));
  EXPECT_TRUE(request.result && !request.result->has_error());
  EXPECT_EQ(cluster.get_members().size(), 3);
}

}  // namespace
}  // namespace clustermap::simulation

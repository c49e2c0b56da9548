// Added members that never start.
#include "scenario.h"

namespace clustermap::simulation {
namespace {

using LearnerLimit = Scenario;
INSTANTIATE_TEST_SUITE_P(Seeds, LearnerLimit, testing::Values(0));

TEST_P(LearnerLimit, RefusesAnAdditionUntilALearnerIsRemoved) {
  const auto has_result = [&](pb::Command::Kind kind, MemberId member_id) {
    return run_command(*leader, make_member_command(kind, member_id)).result.has_value();
  };
  for (int count = 0; count < 65; ++count) cluster.add_machine().crash_process(/*closes_connections=*/true);
  for (MemberId member_id = 6; member_id < 70; ++member_id) ASSERT_TRUE(has_result(pb::Command::ADD_MEMBER, member_id));
  EXPECT_FALSE(has_result(pb::Command::ADD_MEMBER, 70));
  EXPECT_TRUE(has_result(pb::Command::REMOVE_MEMBER, 6));
  EXPECT_TRUE(has_result(pb::Command::ADD_MEMBER, 70));
}

}  // namespace
}  // namespace clustermap::simulation

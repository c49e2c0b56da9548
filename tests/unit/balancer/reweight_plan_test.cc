#include "balancer/reweight_plan.h"

#include <gtest/gtest.h>

#include "unit/placement/map_builder.h"

namespace clustermap::balancer {
namespace {

// 24 daemons of equal weight, four to a host, and one pool of size 3.
class ReweightPlanTest : public testing::Test {
 protected:
  ReweightPlanTest() {
    for (DaemonId id = 0; id < 24; ++id) test::put_object(records, test::make_daemon(id, 4, 1));
    test::put_object(records, fb::PoolT{.id = 1, .name = "volumes", .pg_count = 256, .size = 3});
  }

  // Returns the weight of the other daemons.
  uint64_t put_unbooted_daemon(DaemonId id) {
    fb::DaemonT daemon = test::make_daemon(id, 4, 1);
    const uint64_t weight = std::exchange(daemon.weight, 0);
    daemon.up = daemon.is_in = false;
    daemon.mark_in_on_boot = true;
    test::put_object(records, daemon);
    return weight;
  }

  RecordSet records;
  const std::vector<DaemonId> ids{0, 1, 2};
};

TEST_F(ReweightPlanTest, FailedDaemonIsDrainedFirstAndAtOnce) {
  fb::DaemonT daemon = test::make_daemon(2, 4, 1);
  daemon.up = false;
  daemon.up_from_epoch = 1;
  test::put_object(records, daemon);
  const ReweightPlan plan = *plan_reweight(records, {}, ids, 0, 0.01);
  EXPECT_TRUE(plan.is_repair);
  ASSERT_EQ(plan.step.weight_changes.size(), 1);
  EXPECT_EQ(plan.step.weight_changes[0].id, ids[2]);
  EXPECT_EQ(plan.step.weight_changes[0].weight, 0);
}

TEST_F(ReweightPlanTest, StoppedDaemonInMaintenanceIsDrainedInSteps) {
  fb::DaemonT daemon = test::make_daemon(2, 4, 1);
  daemon.up = false;
  daemon.up_from_epoch = 1;
  test::put_object(records, daemon);
  const fb::FlagT flag{.flag = "noout", .scope = "host:" + daemon.host, .is_maintenance = true};
  records.put_record(map::make_flag_key(flag.flag, flag.scope), map::encode_record(flag));
  const ReweightPlan plan = *plan_reweight(records, {}, ids, 0, 0.02);
  EXPECT_FALSE(plan.is_repair);
  EXPECT_LE(plan.step.movement[0].moved_count, 15);
}

TEST_F(ReweightPlanTest, StepLowersAllDaemonsWithinTheLimit) {
  const ReweightPlan plan = *plan_reweight(records, {}, ids, 0, 0.02);
  EXPECT_FALSE(plan.is_repair);
  ASSERT_EQ(plan.step.weight_changes.size(), ids.size());
  EXPECT_TRUE(plan.step.weight_changes[0].is_draining);
  EXPECT_GT(plan.step.movement[0].moved_count, 0);
  EXPECT_LE(plan.step.movement[0].moved_count, 15);
}

TEST_F(ReweightPlanTest, FillIsRefusedIfABootWouldExceedTheStepLimit) {
  fb::DaemonT daemon = test::make_daemon(2, 4, 1);
  const uint64_t weight = std::exchange(daemon.weight, daemon.weight / 10);
  daemon.up = daemon.is_in = false;
  daemon.mark_in_on_boot = true;
  test::put_object(records, daemon);
  const auto plan = plan_reweight(records, {}, ids, weight, 0.01);
  ASSERT_FALSE(plan);
  EXPECT_EQ(plan.error().code, ErrorCode::kFailedPrecondition);
  EXPECT_TRUE(plan_reweight(records, {}, ids, weight, 0.5));
  EXPECT_TRUE(plan_reweight(records, {}, ids, 0, 0.001));
}

TEST_F(ReweightPlanTest, FillContinuesWithTheDaemonsThatAreIn) {
  const auto plan = plan_reweight(records, {}, ids, 2 * put_unbooted_daemon(2), 0.01);
  ASSERT_TRUE(plan);
  ASSERT_EQ(plan->step.weight_changes.size(), 2);
  for (const WeightChange& change : plan->step.weight_changes) EXPECT_NE(change.id, 2);
  EXPECT_LE(plan->step.movement[0].moved_count, 7);
}

TEST_F(ReweightPlanTest, FillPrecedesTheFirstPlacement) {
  uint64_t weight = 0;
  for (DaemonId id = 0; id < 24; ++id) weight = put_unbooted_daemon(id);
  const auto plan = plan_reweight(records, {}, ids, weight, 0.01);
  ASSERT_TRUE(plan);
  ASSERT_EQ(plan->step.weight_changes.size(), ids.size());
  EXPECT_EQ(plan->step.weight_changes[0].weight, weight);
}

TEST_F(ReweightPlanTest, ReachedWeightNeedsNoStep) {
  EXPECT_TRUE(plan_reweight(records, {}, ids, test::make_daemon(0, 4, 1).weight, 0.02)->step.weight_changes.empty());
}

}  // namespace
}  // namespace clustermap::balancer

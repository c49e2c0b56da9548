#include "base/features.h"
#include "controller/pool_stepper.h"
#include "unit/peering/fixture.h"

namespace clustermap::module_support {
namespace {

json make_pool_update(const json& fields, const std::string& name = "volumes") {
  json body = {{"type", "pool.update"}, {"name", name}};
  body.update(fields);
  return body;
}

class SplitTest : public PeeringTest {
 protected:
  uint64_t preview_moved_count(const json& body) {
    return json::parse(
        map.run_operation(abi::Operation::kPreview, make_command(body.dump())).response())["moved_pg_count"];
  }
  // The order of replicas moves no data.
  static uint32_t count_moved_pgs(const ClusterMap& previous_map, const ClusterMap& current_map) {
    uint32_t moved_count = 0;
    for (uint32_t pg = 0; pg < current_map.find_pool(kVolumes)->pg_count; ++pg) {
      moved_count += !std::ranges::is_permutation(previous_map.locate_pg(kVolumes, pg).daemons,
                                                  current_map.locate_pg(kVolumes, pg).daemons);
    }
    return moved_count;
  }
  controller::CommandBodies list_steps(EpochNumber clean_epoch) {
    const auto is_clean = [=](PoolId, EpochNumber epoch) { return epoch <= clean_epoch; };
    controller::CommandBodies bodies;
    for (const auto& step : stepper.list_steps(map.records, get_epoch(), is_clean, now)) bodies.push_back(step.body);
    return bodies;
  }

  controller::PoolStepper stepper;
};

TEST_F(SplitTest, NoObjectMovesOrChangesItsActingSet) {
  for (const auto& [pool_id, name] : {std::pair(kVolumes, "volumes"), std::pair(kArchive, "archive")}) {
    for (const uint32_t pg_count : {65, 100, 128, 1000}) {
      // Another PG gets an acting set before each split.
      const uint32_t pg = get_map().find_pool(pool_id)->pg_count - 1;
      DaemonList daemons = get_acting(pool_id, pg);
      std::swap(daemons[0], daemons[1]);
      run_controller(request_acting_set(*daemons[0], daemons, pool_id, pg));
      const ClusterMap previous_map = get_map();
      const json update = make_pool_update({{"pg_count", pg_count}}, name);
      EXPECT_EQ(preview_moved_count(update), 0);
      apply_operator_command(update);
      const ClusterMap current_map = get_map();
      EXPECT_EQ(current_map.get_placement_pg_count(pool_id), 64);
      for (int index = 0; index < 5000; ++index) {
        const PgMapping previous = previous_map.get_object_mapping(pool_id, std::to_string(index));
        const PgMapping current = current_map.get_object_mapping(pool_id, std::to_string(index));
        ASSERT_EQ(current.daemons, previous.daemons);
        ASSERT_EQ(current.acting, previous.acting);
      }
    }
  }
  EXPECT_TRUE(is_feature_required(map.records, Feature::kGradualSplits));
}

TEST_F(SplitTest, StepsAreBoundedAndEndAtThePlacementOfAnImmediateSplit) {
  const TestMap initial_map = map;
  apply_operator_command(make_pool_update({{"pg_count", 500}, {"placement_pg_count", 500}}));
  EXPECT_FALSE(is_feature_required(map.records, Feature::kGradualSplits));
  const ClusterMap expected_map = get_map();
  map = initial_map;

  apply_operator_command(make_pool_update({{"pg_count", 500}}));
  while (get_map().get_placement_pg_count(kVolumes) < 500) {
    const ClusterMap previous_map = get_map();
    EXPECT_TRUE(list_steps(get_epoch() - 1).empty());
    const json step = json::parse(list_steps(get_epoch()).at(0));
    const uint64_t previewed_count =
        preview_moved_count(make_pool_update({{"placement_pg_count", step["placement_pg_count"]}}));
    ASSERT_EQ(apply_json(step, kControllerPrincipal), "applied");
    EXPECT_EQ(apply_json(step, kControllerPrincipal), "version_mismatch if_version");
    ++map.epoch;
    EXPECT_EQ(count_moved_pgs(previous_map, get_map()), previewed_count);
    EXPECT_LE(previewed_count, 500 / 20);
  }
  EXPECT_EQ(count_moved_pgs(expected_map, get_map()), 0);
  EXPECT_FALSE(get_item("/v1/pools/volumes").contains("placement_pg_count"));
  EXPECT_TRUE(list_steps(get_epoch()).empty());
}

TEST_F(SplitTest, AConversionReleasesPgsInBoundedStepsAndNamesThoseThatBreakTheRule) {
  for (int rack = 0; rack < 6; ++rack) {
    apply_operator_command(
        {{"type", "rack.move"}, {"rack", fmt::format("rack-{}", rack)}, {"site", std::to_string(rack / 2)}});
  }
  const json conversion = make_pool_update({{"placement_version", 2}, {"failure_domain", "site"}});
  EXPECT_EQ(preview_moved_count(conversion), 0);
  apply_operator_command(conversion);
  const auto count_violations = [](const ClusterMap& current_map) {
    uint32_t count = 0;
    for (uint32_t pg = 0; pg < 64; ++pg) {
      std::set<uint32_t> sites;
      for (const auto& id : current_map.locate_pg(kVolumes, pg).daemons) sites.insert(*id / 8);
      count += sites.size() < 3;
    }
    return count;
  };
  while (get_item("/v1/pools/volumes").contains("pinned_pg_count")) {
    const ClusterMap previous_map = get_map();
    EXPECT_TRUE(list_steps(get_epoch() - 1).empty());
    // The override of PG 0 breaks the rule until the last step.
    EXPECT_THAT(stepper.list_warnings(now).at(0).message(),
                testing::AllOf(testing::StartsWith(fmt::format("{} of the", count_violations(previous_map))),
                               testing::HasSubstr("released: 0")));
    const json step = json::parse(list_steps(get_epoch()).at(0));
    const uint64_t previewed_count =
        preview_moved_count(make_pool_update({{"pinned_pg_count", step["pinned_pg_count"]}}));
    ASSERT_EQ(apply_json(step, kControllerPrincipal), "applied");
    ++map.epoch;
    EXPECT_EQ(count_moved_pgs(previous_map, get_map()), previewed_count);
    EXPECT_LE(previewed_count, 64 / 20);
  }
  EXPECT_EQ(count_violations(get_map()), 0);
  EXPECT_TRUE(list_steps(get_epoch()).empty());
  EXPECT_TRUE(stepper.list_warnings(now).empty());
}

TEST_F(SplitTest, SmallPoolAdvancesByOnePg) {
  EXPECT_EQ(controller::compute_split_step(1, 2), 2);
  EXPECT_EQ(controller::compute_split_step(2, 1024), 3);
  EXPECT_EQ(controller::compute_split_step(8192, 16384), 8192 + 16384 / 20);
}

TEST_F(SplitTest, StalledSplitIsReported) {
  apply_operator_command(make_pool_update({{"pg_count", 128}}));
  list_steps(0);
  EXPECT_TRUE(stepper.list_warnings(now).empty());
  now += controller::PoolStepper::kStallWarningDelay;
  list_steps(0);
  EXPECT_THAT(stepper.list_warnings(now).at(0).message(), testing::HasSubstr("64 of its 128 PGs"));
}

TEST_F(SplitTest, OverrideOfAParentMovesItsChildren) {
  apply_operator_command(make_pool_update({{"pg_count", 256}}));
  const ClusterMap previous_map = get_map();
  const json change = {{"type", "override.set"}, {"pool", "volumes"}, {"pg", 64}, {"daemons", {12, 16, 20}}};
  EXPECT_EQ(preview_moved_count(change), 2);
  apply_operator_command(change);
  EXPECT_EQ(count_moved_pgs(previous_map, get_map()), 2);
  EXPECT_EQ(map.run_query("/v1/placement?pool=volumes&pg=192")["daemons"], json({12, 16, 20}));
  EXPECT_EQ(map.run_query("/v1/placement?pool=volumes&pg=128")["daemons"], json({0, 4, 8}));
}

TEST_F(SplitTest, DaemonOfTheFirstReleasePermitsOnlyAnImmediateSplit) {
  map = make_small_map();
  json boot = make_daemon_boot(3, 1);
  boot.erase("features");
  map.apply_valid_command(boot, kControllerPrincipal);
  EXPECT_EQ(apply_json(make_pool_update({{"pg_count", 128}, {"placement_pg_count", 64}})), "failed_precondition");
  EXPECT_EQ(apply_json(make_pool_update({{"pg_count", 128}})), "applied");
  EXPECT_EQ(get_map().get_placement_pg_count(kVolumes), 128);
  EXPECT_FALSE(is_feature_required(map.records, Feature::kGradualSplits));
}

TEST_F(SplitTest, StoppedFleetIsNotRequiredToHaveTheFeature) {
  for (DaemonId id = 0; id < 24; ++id) change_daemon("mark_down", id);
  apply_operator_command(make_pool_update({{"pg_count", 128}}));
  EXPECT_EQ(get_map().get_placement_pg_count(kVolumes), 128);
  EXPECT_FALSE(is_feature_required(map.records, Feature::kGradualSplits));
}

TEST_F(SplitTest, NeitherCountCanFall) {
  apply_operator_command(make_pool_update({{"pg_count", 128}, {"placement_pg_count", 70}}));
  EXPECT_EQ(apply_json(make_pool_update({{"pg_count", 127}, {"force", true}})), "failed_precondition pg_count");
  for (const int count : {69, 129}) {
    EXPECT_EQ(apply_json(make_pool_update({{"placement_pg_count", count}, {"force", true}})),
              "failed_precondition placement_pg_count");
  }
}

}  // namespace
}  // namespace clustermap::module_support

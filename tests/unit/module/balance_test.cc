#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

using BalanceTest = ModuleTest;

TEST_F(BalanceTest, AStepThatFollowsAChangeOfTheFlagsIsRejected) {
  const json removal{{"type", "override.balance"}, {"pool", "volumes"}, {"pg", 3}};
  json step = removal;
  step["daemons"] = {9, 13, 17};
  const auto change_flag = [this](std::string_view type, std::string_view flag, std::string_view scope) {
    map.apply_valid_command(json{{"type", type}, {"flag", flag}, {"scope", scope}});
  };
  EXPECT_THAT(apply_json(step, kControllerPrincipal), testing::StartsWith("failed_precondition"));
  change_flag("flag.set", "autobalance", "cluster");
  for (const std::string_view flag : {"pause", "nobackfill", "norecover"}) {
    change_flag("flag.set", flag, "rack:rack-0");
    EXPECT_THAT(apply_json(step, kControllerPrincipal), testing::StartsWith("failed_precondition")) << flag;
    change_flag("flag.unset", flag, "rack:rack-0");
  }
  EXPECT_EQ(apply_json(step, kControllerPrincipal), "applied");
  EXPECT_EQ(map.run_query("/v1/placement?pool=volumes&pg=3")["daemons"], step["daemons"]);
  EXPECT_EQ(apply_json(removal, kControllerPrincipal), "applied");
  EXPECT_THAT(apply_json(removal, kControllerPrincipal), testing::StartsWith("not_found"));
}

}  // namespace
}  // namespace clustermap::module_support

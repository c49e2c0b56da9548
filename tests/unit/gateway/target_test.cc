#include "gateway/http/target.h"

#include <gtest/gtest.h>

namespace clustermap::gateway {
namespace {

TEST(TargetTest, MatchesOneDecodedSegment) {
  EXPECT_EQ(match_path("/v1/commands/{id}/cancel", get_path("/v1/commands/a%2Fb+c/cancel//?x=/")), "a/b+c");
  EXPECT_EQ(match_path("/v1/commands/{id}", "/v1/commands/a/cancel"), std::nullopt);
  EXPECT_EQ(match_path("/v1/commands/{id}/cancel", "/v1/commands//cancel"), std::nullopt);
  EXPECT_EQ(match_path("", get_path("/")), "");
}

TEST(TargetTest, ParsesParameters) {
  const Parameters expected{{"flag", ""}, {"name", "a b+=c"}};
  EXPECT_EQ(parse_parameters("/?name=a+b%2B=c&&flag"), expected);
  EXPECT_TRUE(get_boolean(expected, "flag"));
  EXPECT_FALSE(get_boolean(expected, "absent"));
  EXPECT_THROW(get_boolean(expected, "name"), Error);
}

TEST(TargetTest, RefusesMalformedParameters) {
  for (const char* target : {"/?a=%", "/?a=%4", "/?a=%zz", "/?a=1&a=2"}) {
    EXPECT_THROW(parse_parameters(target), Error) << target;
  }
  for (const char* limit : {"0", "-1", "1001", "1e3", "99999999999999999999"}) {
    EXPECT_THROW(get_limit({{"limit", limit}}), Error) << limit;
  }
}

TEST(TargetTest, RemovesOnlyConsistencyParametersForTheModule) {
  EXPECT_EQ(make_module_target("/v1/pools/?min_epoch=3&cursor=a%26b&consistency=linearizable&limit=2"),
            "/v1/pools?cursor=a%26b&limit=2");
  EXPECT_EQ(make_module_target("/v1/pools?min_epoch=3"), "/v1/pools");
}

}  // namespace
}  // namespace clustermap::gateway

// The largest peering commands and records stay within the sandbox's limits.
#include <fmt/format.h>

#include <ranges>

#include "module/abi.h"
#include "module_support/sandboxed_map.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

class PeeringFuelTest : public testing::Test {
 protected:
  static constexpr PoolId kWidePoolId = 17;

  PeeringFuelTest() {
    EXPECT_EQ(apply_json({{"type", "feature.require"}, {"feature", "acting_sets"}}), "applied");
    EXPECT_EQ(apply_text(R"({"type": "pool.create", "name": "wide", "pg_count": 16384, "erasure": {"k": 24, "m": 8}})"),
              "applied");
  }

  std::string apply_text(const std::string& body, std::string_view principal = "admin") {
    const pb::InvocationResult result = map.apply_command(make_command(body, principal));
    const bool has_maximum = result.fuel_limit() == abi::kMaxCommandFuel;
    EXPECT_LE(result.fuel_used(), result.fuel_limit() / 10 * (has_maximum ? 8 : 1)) << body.substr(0, 100);
    return describe_result(result);
  }
  std::string apply_json(const json& body, std::string_view principal = "admin") {
    return apply_text(body.dump(), principal);
  }
  std::string set_acting_sets(PoolId pool_id, uint32_t first_pg, uint32_t pg_count, int sequence, int daemon_count) {
    std::vector<std::string> changes;
    for (uint32_t pg = first_pg; pg < first_pg + pg_count; ++pg) {
      changes.push_back(fmt::format("{}/{}={}", pg, sequence, fmt::join(std::views::iota(0, daemon_count), ",")));
    }
    const std::string text = fmt::to_string(fmt::join(changes, " "));
    return apply_json({{"type", "pg.set_acting"}, {"pool_id", pool_id}, {"changes", text}}, kPeeringPrincipal);
  }

  SandboxedMap map{make_reference_map(1)};
};

TEST_F(PeeringFuelTest, FullBatches) {
  EXPECT_EQ(set_acting_sets(1, 0, 8192, 0, 3), "applied");
  EXPECT_EQ(set_acting_sets(1, 0, 8192, 1, 0), "applied");
  std::string confirmations;
  for (DaemonId id = 0; id < 8192; ++id) confirmations += fmt::format("{}{}=1", id == 0 ? "" : " ", id);
  map.map.epoch = 2;
  EXPECT_EQ(apply_json({{"type", "daemon.confirm_alive"}, {"confirmations", confirmations}}, kControllerPrincipal),
            "applied");
  EXPECT_EQ(apply_text(R"({"type": "daemon.confirm_alive", "confirmations": "63=1"})", kControllerPrincipal),
            "applied");
  EXPECT_EQ(apply_text(R"({"type": "daemon.remove", "id": 63, "force": true})"), "applied");
}

TEST_F(PeeringFuelTest, FullGroupsOfTheWidestPool) {
  for (uint32_t pg = 0; pg < 16384; pg += 2048) ASSERT_EQ(set_acting_sets(kWidePoolId, pg, 2048, 0, 32), "applied");
  EXPECT_EQ(set_acting_sets(kWidePoolId, 100, 1, 1, 0), "applied");
  EXPECT_EQ(apply_text(R"({"type": "daemon.mark_down", "id": 99})"), "applied");
  EXPECT_THAT(apply_text(R"({"type": "daemon.mark_down", "id": 0})"), testing::AnyOf("applied", "limit_exceeded"));
  EXPECT_EQ(apply_text(R"({"type": "pool.update", "name": "wide", "pg_count": 1048576})"), "limit_exceeded pg_count");
  EXPECT_EQ(apply_text(R"({"type": "pool.update", "name": "wide", "pg_count": 24576})"), "applied");
  const auto list = map.run_operation(pb::Invocation::QUERY, make_command("/v1/acting-sets"));
  EXPECT_FALSE(list.has_error()) << list.error().message();
  EXPECT_EQ(apply_text(R"({"type": "pool.delete", "name": "wide", "confirm": "wide"})"), "applied");
}

}  // namespace
}  // namespace clustermap::module_support

// Commands on pools and racks with more dependent records than one command can write.
#include "map/pool_cleanup.h"

#include "module_support/sandboxed_map.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

constexpr uint32_t kOverrideCount = 20'000;

// The parameter is the placement version.
class PoolCleanupTest : public testing::TestWithParam<int> {
 protected:
  // 24 racks of one host of 10 daemons. Each override has one daemon in each of the racks 0 to 10.
  static TestMap make_map() {
    TestMap map;
    for (DaemonId id = 0; id < 240; ++id) {
      json creation = make_daemon_creation(id, id / 10, id / 10);
      creation.update({{"site", fmt::format("site-{}", id / 10 % 3)}, {"device_class", "hdd"}});
      map.apply_valid_command(creation);
      map.apply_valid_command({{"type", "daemon.mark_in"}, {"id", id}});
    }
    json creation =
        R"({"type": "pool.create", "name": "volumes", "erasure": {"k": 8, "m": 3}, "pg_count": 32768, "force": true})"_json;
    creation["placement_version"] = GetParam();
    if (GetParam() == 2) creation["copies_per_site"] = 4;
    map.apply_valid_command(creation);
    for (uint32_t pg = 0; pg < kOverrideCount; ++pg) {
      json daemons;
      for (uint32_t rack = 0; rack < 11; ++rack) daemons.push_back(10 * rack + (pg + rack) % 10);
      map.apply_valid_command({{"type", "override.set"}, {"pool", "volumes"}, {"pg", pg}, {"daemons", daemons}});
    }
    return map;
  }

  static size_t count_records(const SandboxedMap& map, std::string_view prefix) {
    size_t count = 0;
    map.map.records.scan_records(prefix, {}, [&](auto, auto) { return ++count > 0; });
    return count;
  }

  // Applies `body` and the controller's steps.
  static void apply_with_cleanup(SandboxedMap& map, const std::string& body) {
    SCOPED_TRACE(body);
    ASSERT_EQ(describe_result(map.apply_command(make_command(body))), "applied");
    ASSERT_EQ(count_records(map, map::kPoolCleanupPrefix), 1);
    EXPECT_EQ(map.map.check_map().error().message(), "");
    for (int step = 0; count_records(map, map::kPoolCleanupPrefix) > 0; ++step) {
      ASSERT_LT(step, 100);
      const auto result =
          map.apply_command(make_command(R"({"type": "pool.clean_up", "id": 1})", kControllerPrincipal));
      ASSERT_EQ(describe_result(result), "applied");
    }
    EXPECT_EQ(map.map.check_map().error().message(), "");
  }
};

INSTANTIATE_TEST_SUITE_P(Versions, PoolCleanupTest, testing::Values(1, 2));

TEST_P(PoolCleanupTest, NoCommandFailsBecauseOfTheNumberOfOverrides) {
  const TestMap initial_map = make_map();
  std::vector<std::pair<std::string, size_t>> cases = {
      {R"({"type": "pool.update", "name": "volumes", "device_class": "hdd", "force": true})", kOverrideCount},
      {R"({"type": "host.move", "host": "host-0", "rack": "rack-1"})", 0},
      {R"({"type": "pool.delete", "name": "volumes", "confirm": "volumes"})", 0}};
  if (GetParam() == 2) cases.emplace_back(R"({"type": "rack.move", "rack": "rack-0", "site": "site-1"})", 0);
  for (const auto& [body, remaining_count] : cases) {
    SandboxedMap map(initial_map);
    apply_with_cleanup(map, body);
    EXPECT_EQ(count_records(map, map::kOverridePrefix), remaining_count) << body;
  }
  // Daemon 0 is in a tenth of the overrides.
  for (const char* fields : {R"("daemon.mark_out")", R"("daemon.remove")", R"("daemon.update", "device_class": "ssd")",
                             R"("daemon.update", "host": "host-1", "rack": "rack-1")"}) {
    SandboxedMap map(initial_map);
    const std::string body = fmt::format(R"({{"id": 0, "force": true, "type": {}}})", fields);
    EXPECT_EQ(describe_result(map.apply_command(make_command(body))), "applied") << body;
  }
}

TEST_P(PoolCleanupTest, ADeletionDoesNotFailBecauseOfTheNumberOfGrants) {
  TestMap initial_map;
  initial_map.apply_valid_command(
      {{"type", "pool.create"}, {"name", "volumes"}, {"pg_count", 8}, {"size", 3}, {"placement_version", GetParam()}});
  json grant = {{"type", "client.grant"}, {"public_keys", {make_public_key(0)}}, {"pools", {{"volumes", "rw"}}}};
  for (int index = 0; index < 12'000; ++index) {
    grant["name"] = fmt::format("vm-{}", index);
    initial_map.apply_valid_command(grant);
  }
  SandboxedMap map(initial_map);
  apply_with_cleanup(map, R"({"type": "pool.delete", "name": "volumes", "confirm": "volumes", "force": true})");
  EXPECT_EQ(map.map.run_query("/v1/clients/vm-9999")["item"]["pools"], json::object());
}

}  // namespace
}  // namespace clustermap::module_support

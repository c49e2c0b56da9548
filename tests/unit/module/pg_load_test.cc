#include "fixture.h"

namespace clustermap::module_support {
namespace {

class PgLoadTest : public ModuleTest {
 protected:
  // 400 daemons in all, of which 12 have the class "ssd".
  PgLoadTest() {
    for (uint32_t id = 24; id < 400; ++id) {
      json creation = make_daemon_creation(id, id, id % 6);
      creation["device_class"] = "hdd";
      map.apply_valid_command(creation);
    }
  }

  static json make_creation(std::string_view name, uint32_t pg_count) {
    return {{"type", "pool.create"}, {"name", name}, {"pg_count", pg_count}, {"size", 3}};
  }
};

TEST_F(PgLoadTest, PoolsCountTogether) {
  EXPECT_EQ(apply_json(make_creation("huge", 1 << 20)), "unsafe_change pg_count");
  EXPECT_EQ(apply_json(make_creation("first", 65536)), "applied");
  EXPECT_EQ(apply_json({{"type", "pool.update"}, {"name", "first"}, {"size", 4}}), "unsafe_change pg_count");
  EXPECT_EQ(apply_json({{"type", "pool.update"}, {"name", "volumes"}, {"pg_count", 4096}}), "unsafe_change pg_count");
  expect_force_required(make_creation("second", 4096), "pg_count");
  EXPECT_EQ(apply_json({{"type", "pool.update"}, {"name", "second"}, {"quota_bytes", 1}}), "applied");
}

TEST_F(PgLoadTest, ClassCountsOnlyItsDaemons) {
  json creation = make_creation("first", 32768);
  creation["device_class"] = "ssd";
  EXPECT_EQ(apply_json(creation), "unsafe_change pg_count");
  creation["device_class"] = "hdd";
  EXPECT_EQ(apply_json(creation), "applied");
  expect_force_required({{"type", "pool.update"}, {"name", "first"}, {"device_class", "ssd"}}, "pg_count");
}

TEST_F(PgLoadTest, MapWithoutDaemonsTakesTheReferencePools) {
  TestMap empty_map;
  EXPECT_EQ(describe_result(empty_map.apply_command(make_creation("huge", 1 << 20))), "unsafe_change pg_count");
  EXPECT_EQ(describe_result(empty_map.apply_command(make_creation("first", 131072))), "applied");
}

}  // namespace
}  // namespace clustermap::module_support

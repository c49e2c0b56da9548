// `map` runs the current module natively, and SandboxedMap runs the next one.
#include "map/record_codec.h"
#include "module_support/sandboxed_map.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

using NextModuleTest = ModuleTest;

TEST_F(NextModuleTest, EachVersionAcceptsItsOwnCommands) {
  const std::array<const char*, 3> cases[] = {
      {R"({"type": "test.next_only"})", "invalid_argument type", "applied"},
      {R"({"type": "pool.create", "name": "a", "pg_count": 8, "size": 12})", "invalid_argument size", "applied"},
      {R"({"type": "pool.update", "name": "volumes", "size": 13})", "invalid_argument size", "invalid_argument size"},
      {R"({"type": "pool.update", "name": "volumes", "size": 2, "force": true})", "applied", "invalid_argument size"},
      {R"({"type": "daemon.mark_in", "id": 0, "inject": {"kind": "abort", "stage": "apply"}})",
       "invalid_argument inject", "fault"},
  };
  for (const auto& [body, current_outcome, next_outcome] : cases) {
    EXPECT_EQ(describe_result(SandboxedMap(map).apply_command(make_command(body))), next_outcome) << body;
    EXPECT_EQ(apply_text(body), current_outcome) << body;
  }
}

TEST_F(NextModuleTest, PoolThatOnlyTheCurrentVersionCreatesKeepsWorking) {
  ASSERT_EQ(
      apply_text(R"({"type": "pool.create", "name": "pair", "pg_count": 8, "size": 2, "failure_domain": "host"})"),
      "applied");
  SandboxedMap next(map);
  EXPECT_EQ(describe_result(next.check_map()), "applied");
  for (const char* body : {R"({"type": "pool.update", "name": "pair", "pg_count": 16})",
                           R"({"type": "override.set", "pool": "pair", "pg": 9, "daemons": [0, 2]})"}) {
    EXPECT_EQ(describe_result(next.apply_command(make_command(body))), "applied") << body;
  }
}

TEST_F(NextModuleTest, CurrentVersionReadsARecordWithAnUnknownField) {
  SandboxedMap next(map);
  const auto result = next.apply_command(make_command(R"({"type": "test.next_only"})"));
  ASSERT_EQ(result.writes_size(), 1);
  EXPECT_THAT(result.writes(0).value(), testing::HasSubstr("a field of the next version"));
  // A new field of records.fbs must not take the slot of the unknown one.
  const auto entry = map::unpack_record(*map::decode_record<fb::BlocklistEntry>(result.writes(0).value()));
  const fb::BlocklistEntryT expected{.version = entry.version, .client = "test.next_only", .instance_id = "1"};
  EXPECT_EQ(map::encode_record(entry), map::encode_record(expected));
  map = next.map;
  EXPECT_EQ(list_field("/v1/blocklist", "client"), json::array({"test.next_only"}));
}

}  // namespace
}  // namespace clustermap::module_support

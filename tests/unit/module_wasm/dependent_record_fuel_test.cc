// Commands on a pool with the maximum of removed ranges, and on scopes with the maximum of attributes.
#include "map/attributes.h"
#include "map/pool_cleanup.h"
#include "module/snapshots.h"
#include "module_support/sandboxed_map.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

constexpr uint64_t kLastSnapshotId = 2 * module::kMaxRemovedRangeCount + 10;

size_t count_prefixed_records(const SandboxedMap& map, std::string_view prefix) {
  size_t count = 0;
  map.map.records.scan_records(prefix, {}, [&](auto, auto) { return ++count > 0; });
  return count;
}

std::string apply_sandboxed_command(SandboxedMap& map, const json& body, std::string_view principal = "admin") {
  return describe_result(map.apply_command(make_command(body.dump(), principal)));
}

json make_snapshot_removal(uint64_t id) { return {{"type", "snapshot.remove"}, {"pool", "volumes"}, {"id", id}}; }

TEST(SnapshotFuelTest, NoCommandFailsBecauseOfTheNumberOfRanges) {
  TestMap initial_map = make_small_map();
  initial_map.apply_valid_command({{"type", "snapshot.allocate"}, {"pool", "volumes"}, {"min_id", kLastSnapshotId}});
  for (uint64_t index = 0; index < module::kMaxRemovedRangeCount; ++index)
    initial_map.apply_valid_command(make_snapshot_removal(2 * index + 1));
  const json counter = initial_map.run_query("/v1/snapshot-counters")["items"].at(0);

  json removal_of_all = make_snapshot_removal(1);
  removal_of_all["last_id"] = kLastSnapshotId;
  json merges;
  for (uint64_t index = 1; index <= module::kMaxBatchSize; ++index) merges.push_back(make_snapshot_removal(2 * index));
  const json purge{{"type", "snapshot.purge"}, {"pool", "volumes"}, {"through_version", counter["removal_version"]}};
  const json deletion = R"({"type": "pool.delete", "name": "volumes", "confirm": "volumes", "force": true})"_json;
  const std::pair<json, size_t> cases[] = {{removal_of_all, 1},
                                           {make_batch(merges), module::kMaxRemovedRangeCount - module::kMaxBatchSize},
                                           {purge, 0},
                                           {deletion, 0}};
  for (const auto& [body, remaining_count] : cases) {
    SCOPED_TRACE(body["type"]);
    SandboxedMap map(initial_map);
    EXPECT_EQ(apply_sandboxed_command(map, make_snapshot_removal(kLastSnapshotId)), "limit_exceeded id");
    ASSERT_EQ(apply_sandboxed_command(map, body), "applied");
    for (int step = 0; count_prefixed_records(map, map::kPoolCleanupPrefix) > 0; ++step) {
      ASSERT_LT(step, 10);
      ASSERT_EQ(map.map.check_map().error().message(), "");
      ASSERT_EQ(apply_sandboxed_command(map, {{"type", "pool.clean_up"}, {"id", 1}}, kControllerPrincipal), "applied");
    }
    EXPECT_EQ(count_prefixed_records(map, map::kRemovedSnapshotPrefix), remaining_count);
    EXPECT_EQ(map.map.check_map().error().message(), "");
  }
}

TEST(AttributeFuelTest, ADaemonWithFullScopesIsReadMovedAndRemoved) {
  TestMap initial_map = make_small_map();
  json creation = make_daemon_creation(99, 99, 99);
  creation.update({{"site", "last"}, {"device_class", "last"}});
  initial_map.apply_valid_command(creation);
  json attribute{{"type", "attribute.set"}, {"value", std::string(map::kMaxAttributeValueBytes, 'a')}};
  for (const char* scope : {"daemon:99", "host:host-99", "rack:rack-99", "site:last", "device_class:last", "cluster"}) {
    for (size_t index = 0; index < module::kMaxAttributeCount; ++index) {
      attribute.update({{"scope", scope}, {"key", fmt::format("{}/{}", scope, index)}});
      initial_map.apply_valid_command(attribute);
    }
  }
  const std::pair<json, size_t> cases[] = {
      {R"({"type": "rack.move", "rack": "rack-99", "site": "other"})"_json, 5},
      {R"({"type": "host.move", "host": "host-99", "rack": "rack-1"})"_json, 4},
      {R"({"type": "daemon.update", "id": 99, "host": "host-1", "device_class": "ssd"})"_json, 2},
      {R"({"type": "daemon.remove", "id": 99})"_json, 1}};
  for (const auto& [body, remaining_scope_count] : cases) {
    SCOPED_TRACE(body.dump());
    SandboxedMap map(initial_map);
    EXPECT_EQ(describe_result(map.run_operation(pb::Invocation::QUERY, make_command("/v1/attributes?daemon=99"))),
              "applied");
    ASSERT_EQ(apply_sandboxed_command(map, body), "applied");
    EXPECT_EQ(count_prefixed_records(map, map::kAttributePrefix), remaining_scope_count * module::kMaxAttributeCount);
    EXPECT_EQ(map.map.check_map().error().message(), "");
  }
}

}  // namespace
}  // namespace clustermap::module_support

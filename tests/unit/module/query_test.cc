#include "base/encoding.h"
#include "map/keys.h"
#include "map/placement.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

class QueryTest : public ModuleTest {
 protected:
  json preview_command(const json& body) {
    return json::parse(map.run_operation(abi::Operation::kPreview, make_command(body.dump())).response());
  }
  json list_warning_codes() { return list_field("/v1/health", "code", "warnings"); }
};

// Returns the daemons of each PG, as a set in the replicated pool.
std::vector<json> locate_all_pgs(TestMap& map) {
  std::vector<json> placements;
  for (const std::string_view pool : {"volumes", "archive"}) {
    for (int pg = 0; pg < 64; ++pg) {
      json& daemons =
          placements.emplace_back(map.run_query(fmt::format("/v1/placement?pool={}&pg={}", pool, pg))["daemons"]);
      if (pool == "volumes") std::sort(daemons.begin(), daemons.end());
    }
  }
  return placements;
}

TEST_F(QueryTest, PagesConcatenateToTheWholeList) {
  for (const std::string target :
       {"/v1/daemons?", "/v1/daemons?device_class=ssd", "/v1/daemons?host=host-1", "/v1/tokens?", "/v1/pools?"}) {
    json items = json::array();
    for (json cursor = ""; !cursor.is_null();) {
      const json page = map.run_query(target + "&limit=1&cursor=" + cursor.get<std::string>());
      ASSERT_EQ(page["items"].size(), 1) << target;
      items.push_back(page["items"][0]);
      cursor = page["next_cursor"];
    }
    EXPECT_GT(items.size(), 1);
    EXPECT_EQ(items, map.run_query(target)["items"]) << target;
  }
}

TEST_F(QueryTest, FiltersSelectRecords) {
  ASSERT_EQ(apply_text(R"({"type": "daemon.mark_down", "id": 3})"), "applied");
  ASSERT_EQ(apply_text(R"({"type": "blocklist.add", "client": "vm-10", "instance_id": 1})"), "applied");
  EXPECT_EQ(list_field("/v1/daemons?up=false&in=true", "id"), json::array({3}));
  EXPECT_EQ(list_field("/v1/daemons?host=host-1", "id"), json({2, 3}));
  EXPECT_EQ(list_field("/v1/clients?pool=volumes&prefix=vm", "name"), json::array({"vm-0"}));
  EXPECT_EQ(list_field("/v1/clients?pool=archive", "name"), json::array());
  EXPECT_EQ(list_field("/v1/overrides?pool=volumes&daemon=4", "daemons"), "[[0, 4, 8]]"_json);
  EXPECT_EQ(list_field("/v1/overrides?pool=archive", "pg"), json::array());
  EXPECT_EQ(list_field("/v1/blocklist?client=vm-10", "instance_id"), json::array({"1"}));
  EXPECT_EQ(list_field("/v1/blocklist?client=vm-1", "instance_id"), json::array());
}

TEST_F(QueryTest, StateFilterIsOrderedAndPaginatedForAnyCountOfMatches) {
  json expected_ids = json::array();
  for (const int id : {21, 11, 4, 3, 0}) {
    map.apply_valid_command({{"type", "daemon.mark_down"}, {"id", id}});
    const json cursor = map.run_query("/v1/daemons?up=false&limit=1")["next_cursor"];
    EXPECT_EQ(
        cursor.is_null() ? json::array() : list_field("/v1/daemons?up=false&cursor=" + cursor.get<std::string>(), "id"),
        expected_ids);
    expected_ids.insert(expected_ids.begin(), id);
    EXPECT_EQ(list_field("/v1/daemons?up=false", "id"), expected_ids);
  }
}

TEST_F(QueryTest, BadTargetsNameTheParameter) {
  const std::pair<const char*, const char*> cases[] = {
      {"/v1/absent", "not_found"},
      {"/v1/daemons/99", "not_found id"},
      {"/v1/daemons/x", "invalid_parameter id"},
      {"/v1/pools/absent", "not_found name"},
      {"/v1/clients/%00", "invalid_parameter name"},
      {"/v1/pools?limit", "invalid_parameter limit"},
      {"/v1/pools?limit=0", "invalid_parameter limit"},
      {"/v1/pools?limit=1&limit=2", "invalid_parameter limit"},
      {"/v1/pools?cursor=xyz", "invalid_parameter cursor"},
      {"/v1/pools?format=", "invalid_parameter format"},
      {"/v1/placement", "invalid_parameter pool"},
      {"/v1/placement?pool=volumes", "invalid_parameter pg"},
      {"/v1/placement?pool=volumes&pg=64", "invalid_parameter pg"},
      {"/v1/placement?pool=volumes&object=%4", "invalid_parameter object"},
      {"/v1/placement?pool=absent&pg=0", "not_found pool"},
  };
  for (const auto& [target, expected] : cases) {
    const auto result = map.run_operation(abi::Operation::kQuery, make_command(target, "reader"));
    EXPECT_EQ(describe_result(result), expected) << target;
    EXPECT_EQ(result.verdict(),
              result.error().code() == "not_found" ? pb::InvocationResult::NOT_FOUND : pb::InvocationResult::MALFORMED);
  }
}

TEST_F(QueryTest, NoResponseContainsATokenHash) {
  const json page = map.run_query("/v1/tokens?limit=1");
  EXPECT_EQ(page["items"], R"([{"name": "admin", "role": "admin", "version": 1}])"_json);
  EXPECT_EQ(page["next_cursor"], encode_hex("operator"));
  const json creation = {
      {"type", "token.create"}, {"name", "ci"}, {"role", "reader"}, {"token_sha256", make_token_hash("ci")}};
  EXPECT_EQ(preview_command(creation)["changes"], json::array());
}

TEST_F(QueryTest, PlacementShowsOverridesAndDownDaemons) {
  ASSERT_EQ(apply_text(R"({"type": "daemon.mark_down", "id": 0})"), "applied");
  EXPECT_THAT(map.run_query("/v1/placement?pool=volumes&pg=0"),
              has_members(R"({"pg": 0, "daemons": [0, 4, 8], "up": [null, 4, 8], "primary": 4})"));
  EXPECT_EQ(map.run_query("/v1/placement?pool=volumes&object=my+disk%2f1")["pg"], map::compute_pg("my disk/1", 64));
}

TEST_F(QueryTest, TopologySumsDaemonsByHostAndRack) {
  ASSERT_EQ(apply_text(R"({"type": "daemon.mark_down", "id": 0})"), "applied");
  ASSERT_EQ(apply_text(R"({"type": "daemon.mark_out", "id": 2})"), "applied");
  const json topology = map.run_query("/v1/topology");
  EXPECT_THAT(topology, has_members(R"({"weight": 163.68, "daemon_count": 24, "up_count": 23, "in_count": 23})"));
  EXPECT_THAT(topology["racks"][0],
              has_members(R"({"name": "rack-0", "weight": 27.28, "up_count": 3, "in_count": 3})"));
  EXPECT_THAT(topology["racks"][0]["hosts"][0], has_members(R"({"name": "host-0", "up_count": 1, "in_count": 2})"));
}

TEST_F(QueryTest, HealthWarnsOfDownDaemonsAndFlags) {
  EXPECT_EQ(list_warning_codes(), json::array());
  EXPECT_EQ(TestMap().run_query("/v1/health")["warnings"], json::array());
  ASSERT_EQ(apply_text(R"({"type": "daemon.mark_down", "id": 0})"), "applied");
  ASSERT_EQ(apply_text(R"({"type": "flag.set", "flag": "pause", "scope": "cluster"})"), "applied");
  for (DaemonId id = 1; id < 8; ++id)
    map.apply_valid_command({{"type", "daemon.mark_out"}, {"id", id * 3}, {"force", true}});
  EXPECT_EQ(list_warning_codes(), json({"daemons_down", "low_in_ratio", "flag_set"}));
}

TEST_F(QueryTest, UnsatisfiablePoolHasShortPlacementsAndAWarning) {
  ASSERT_EQ(apply_text(R"({"type": "pool.update", "name": "volumes", "size": 6})"), "applied");
  EXPECT_EQ(list_warning_codes(), json::array());
  ASSERT_EQ(apply_text(R"({"type": "pool.update", "name": "volumes", "size": 7, "force": true})"), "applied");
  EXPECT_EQ(list_warning_codes(), json::array({"pool_unsatisfiable"}));
  EXPECT_EQ(map.run_query("/v1/placement?pool=volumes&pg=1")["daemons"].size(), 6);
}

TEST_F(QueryTest, PreviewCountsExactlyThePgsThatMove) {
  for (const json& body : R"([{"type": "daemon.mark_out", "id": 4}, {"type": "daemon.mark_down", "id": 4},
                              {"type": "daemon.reweight", "id": 1, "weight": 50},
                              {"type": "host.move", "host": "host-0", "rack": "rack-1"},
                              {"type": "pool.update", "name": "volumes", "size": 4},
                              {"type": "override.remove", "pool": "volumes", "pg": 0}])"_json) {
    TestMap changed_map = map;
    changed_map.apply_valid_command(body);
    const auto previous = locate_all_pgs(map);
    const auto current = locate_all_pgs(changed_map);
    size_t expected_count = 0;
    for (size_t index = 0; index < previous.size(); ++index) expected_count += previous[index] != current[index];
    EXPECT_EQ(preview_command(body)["moved_pg_count"], expected_count) << body;
  }
}

TEST_F(QueryTest, PreviewListsNetChanges) {
  const json preview = preview_command(make_batch(R"([
      {"type": "pool.create", "name": "a", "pg_count": 1, "size": 3},
      {"type": "pool.delete", "name": "a", "confirm": "a"},
      {"type": "client.revoke", "name": "vm-0"}])"_json));
  EXPECT_EQ(preview["changes"],
            R"([{"key": "a/client/vm-0", "kind": "client", "operation": "delete", "item": null}])"_json);
}

TEST_F(QueryTest, MalformedRecordAffectsOnlyItselfAndCanBeDeleted) {
  map.records.put_record(map::make_client_key("broken"), "garbage");
  EXPECT_EQ(describe_result(map.check_map()), "invalid_map");
  const json items = map.run_query("/v1/clients")["items"];
  EXPECT_EQ(items[0], R"({"undecodable": true})"_json);
  EXPECT_EQ(items[1]["name"], "vm-0");
  EXPECT_EQ(apply_text(R"({"type": "client.revoke", "name": "broken"})"), "applied");
}

TEST_F(QueryTest, MapCheckDetectsTheLossOfAnyIndexedRecordOrIndexEntry) {
  map.records.scan_records("", "", [this](std::string_view key, std::string_view) {
    // None of these is indexed or derived.
    if (key.starts_with(map::kTokenPrefix) || key == "s/placement_index" || key == "s/capacity/state") return true;
    TestMap damaged_map = map;
    damaged_map.records.delete_record(key);
    EXPECT_EQ(describe_result(damaged_map.check_map()), "invalid_map") << key;
    return true;
  });
}

}  // namespace
}  // namespace clustermap::module_support

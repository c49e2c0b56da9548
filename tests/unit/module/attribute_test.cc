#include "map/attributes.h"
#include "module/map_limits.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

using AttributeTest = ModuleTest;

json make_attribute(std::string_view scope, std::string_view key = "a", const json& value = "b") {
  return {{"type", "attribute.set"}, {"scope", scope}, {"key", key}, {"value", value}};
}

TEST_F(AttributeTest, IsVersioned) {
  json attribute = make_attribute("pool:volumes", "snapshot/last_id", 41);
  attribute["if_version"] = 0;
  ASSERT_EQ(apply_json(attribute), "applied");
  EXPECT_EQ(apply_json(attribute), "version_mismatch if_version");
  const json item = map.run_query("/v1/attributes?scope=pool:volumes")["items"].at(0);
  EXPECT_THAT(item, has_members(R"({"scope": "pool:volumes", "key": "snapshot/last_id", "value": "41"})"));
  attribute["if_version"] = item["version"];
  attribute["value"] = "";
  EXPECT_EQ(apply_json(attribute), "applied");
  EXPECT_EQ(list_field("/v1/attributes", "value"), json::array({""}));
  attribute["type"] = "attribute.remove";
  attribute.erase("value");
  EXPECT_EQ(apply_json(attribute), "version_mismatch if_version");
  attribute.erase("if_version");
  EXPECT_EQ(apply_json(attribute), "applied");
  EXPECT_EQ(apply_json(attribute), "not_found key");
}

TEST_F(AttributeTest, NeedsAnExistingScope) {
  for (const char* scope :
       {"pool:absent", "pool:1", "host:absent", "daemon:99", "rack:RACK-1", "site:absent", "device_class:nvme"}) {
    EXPECT_EQ(apply_json(make_attribute(scope)), "not_found scope") << scope;
  }
  for (const char* scope :
       {"row:row-1", "rack:", "pool:", "daemon:", "daemon:-1", "daemon:1x", "daemon:4294967296", "cluster:a"}) {
    EXPECT_EQ(apply_json(make_attribute(scope)), "invalid_argument scope") << scope;
  }
  EXPECT_EQ(apply_json(make_attribute("daemon:007")), "applied");
  EXPECT_EQ(list_field("/v1/attributes?scope=daemon:7", "scope"), json::array({"daemon:7"}));
}

TEST_F(AttributeTest, ListsOneScopeOrKeyPrefix) {
  for (const char* scope : {"daemon:1", "daemon:10", "host:host-1", "host:host-10"}) {
    for (const char* key : {"a/1", "a/2", "b"}) map.apply_valid_command(make_attribute(scope, key));
  }
  EXPECT_EQ(list_field("/v1/attributes", "key").size(), 12);
  EXPECT_EQ(list_field("/v1/attributes?scope=daemon:1", "key"), json({"a/1", "a/2", "b"}));
  EXPECT_EQ(list_field("/v1/attributes?scope=host:host-1&prefix=a/", "key").dump(), R"(["a/1","a/2"])");
}

TEST_F(AttributeTest, ADaemonInheritsEachKeyFromItsFirstScopeThatHasIt) {
  map.apply_valid_command(R"({"type": "rack.move", "rack": "rack-0", "site": "east"})"_json);
  const json scopes{"daemon:1", "host:host-0", "rack:rack-0", "site:east", "device_class:ssd", "cluster"};
  for (size_t index = 0; index < scopes.size(); ++index) {
    for (size_t key = 0; key <= index; ++key)
      map.apply_valid_command(make_attribute(scopes[index].get<std::string>(), fmt::format("a/{}", key)));
  }
  map.apply_valid_command(make_attribute("pool:volumes", "a/6"));
  map.apply_valid_command(make_attribute("cluster", "b"));
  EXPECT_EQ(list_field("/v1/attributes?daemon=1&prefix=a/", "scope"), scopes);
  EXPECT_EQ(list_field("/v1/attributes?daemon=4", "scope"), json(7, "cluster"));
  const std::string cursor = map.run_query("/v1/attributes?daemon=1&limit=5")["next_cursor"];
  EXPECT_EQ(list_field("/v1/attributes?daemon=1&cursor=" + cursor, "key").dump(), R"(["a/5","b"])");
  for (const auto& [query, expected] :
       {std::pair("daemon=99", "not_found daemon"), {"daemon=1&scope=cluster", "invalid_parameter daemon"}}) {
    const pb::Command command = make_command(fmt::format("/v1/attributes?{}", query));
    EXPECT_EQ(describe_result(map.run_operation(abi::Operation::kQuery, command)), expected);
  }
}

TEST_F(AttributeTest, IsLimitedInSizeAndCount) {
  const std::string value(map::kMaxAttributeValueBytes, 'a');
  EXPECT_EQ(apply_json(make_attribute("cluster", "0", value + 'a')), "invalid_argument value");
  for (size_t index = 0; index < module::kMaxAttributeCount; ++index) {
    ASSERT_EQ(apply_json(make_attribute("cluster", std::to_string(index), value)), "applied");
  }
  EXPECT_EQ(apply_json(make_attribute("cluster", "another")), "limit_exceeded key");
  EXPECT_EQ(apply_json(make_attribute("cluster", "0")), "applied");
  EXPECT_EQ(apply_json(make_attribute("daemon:0")), "applied");
}

TEST_F(AttributeTest, SurvivesARenameAndIsDeletedWithItsScope) {
  for (const char* scope : {"cluster", "pool:archive", "host:host-5", "daemon:10"})
    map.apply_valid_command(make_attribute(scope));
  const auto list_scopes = [this] { return list_field("/v1/attributes", "scope").dump(); };
  ASSERT_EQ(apply_text(R"({"type": "pool.update", "name": "archive", "new_name": "old"})"), "applied");
  EXPECT_EQ(list_scopes(), R"(["cluster","daemon:10","host:host-5","pool:old"])");
  ASSERT_EQ(apply_text(R"({"type": "pool.delete", "name": "old", "confirm": "old"})"), "applied");
  ASSERT_EQ(apply_text(R"({"type": "daemon.remove", "id": 10, "force": true})"), "applied");
  EXPECT_EQ(list_scopes(), R"(["cluster","host:host-5"])");
  TestMap other_map = map;
  ASSERT_EQ(apply_text(R"({"type": "daemon.update", "id": 11, "host": "host-4"})"), "applied");
  EXPECT_EQ(list_scopes(), R"(["cluster"])");
  other_map.apply_valid_command(R"({"type": "daemon.remove", "id": 11, "force": true})"_json);
  EXPECT_EQ(other_map.run_query("/v1/attributes")["items"].size(), 1);
}

}  // namespace
}  // namespace clustermap::module_support

#include "base/features.h"
#include "map/access.h"
#include "map/deleted_pools.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "protocol/map_budget.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

// Hosts 0 and 1 are in the site east, and hosts 2 and 3 in west.
class LocationFenceTest : public ModuleTest {
 protected:
  LocationFenceTest() {
    move_rack("rack-0", "east");
    move_rack("rack-1", "west");
  }

  void move_rack(std::string_view rack, std::string_view site) {
    map.apply_valid_command({{"type", "rack.move"}, {"rack", rack}, {"site", site}, {"force", true}});
  }

  // `instance_ids` has one character for each id.
  static json make_assignment(std::string_view instance_ids, std::string_view host = "") {
    json command{{"type", "client.assign"}, {"name", "vm-0"}, {"instance_ids", json::array()}};
    for (const char id : instance_ids) command["instance_ids"].push_back(std::string(1, id));
    if (!host.empty()) command["host"] = host;
    return command;
  }

  void assign_client(std::string_view instance_ids, std::string_view host = "") {
    map.apply_valid_command(make_assignment(instance_ids, host));
  }

  static json make_fence(const std::string& kind, std::string_view name, const std::string& verb = "fence") {
    return {{"type", kind + "." + verb}, {kind, name}};
  }

  static json make_grant() {
    return {
        {"type", "client.grant"}, {"name", "vm-0"}, {"public_keys", {make_public_key(5)}}, {"pools", json::object()}};
  }

  uint64_t get_min_start_version(std::string_view instance_id) const {
    const auto* client = map::find_decoded<fb::Client>(map.records, map::make_client_key("vm-0"));
    return map::find_instance_location(*client, instance_id)->min_start_version();
  }

  bool has_archive() const {
    return map.records.find_record("s/fenced-locations/vm-0/" + map::format_key_number(0)).has_value();
  }

  std::string list_admitted_instances() const {
    std::string ids;
    for (const char* id : {"a", "b", "c"}) ids += map::admits_instance(map.records, "vm-0", id) ? id : "";
    return ids;
  }

  size_t count_clients_on(std::string_view host) {
    return map.run_query(fmt::format("/v1/clients?host={}", host)).at("items").size();
  }
};

TEST_F(LocationFenceTest, DeniesOnlyTheEarlierInstancesOfItsScope) {
  for (const auto& [kind, name] : {std::pair{"host", "host-0"}, {"site", "east"}}) {
    assign_client("");
    assign_client("a", "host-0");
    assign_client("ab", "host-2");
    map.apply_valid_command(make_fence(kind, name), "orchestrator");
    EXPECT_EQ(list_admitted_instances(), "b");
    assign_client("abc", "host-0");
    EXPECT_EQ(list_admitted_instances(), "bc");
    map.apply_valid_command(make_fence(kind, name));
    EXPECT_EQ(list_admitted_instances(), "b");
    EXPECT_EQ(apply_json(make_fence(kind, name, "unfence"), "orchestrator"), "forbidden type");
    map.apply_valid_command(make_fence(kind, name, "unfence"), "operator");
    EXPECT_EQ(list_admitted_instances(), "abc");
  }
}

TEST_F(LocationFenceTest, NoOtherCommandLiftsIt) {
  assign_client("a", "host-0");
  map.apply_valid_command(make_fence("site", "east"));
  const json grant = make_grant();
  for (const json& command :
       {make_assignment("a"), make_assignment("a", "host-0"), make_assignment("a", "host-2"), grant,
        R"({"type": "rack.move", "rack": "rack-0", "site": "west", "force": true})"_json,
        make_assignment("a", "host-0"),
        json{{"type", "client.set_keys"}, {"name", "vm-0"}, {"public_keys", {make_public_key(6)}}}}) {
    map.apply_valid_command(command);
    EXPECT_EQ(list_admitted_instances(), "") << command;
  }
}

TEST_F(LocationFenceTest, OutlastsTheAssignmentUntilItIsRemoved) {
  const json unassignment{{"type", "client.unassign"}, {"name", "vm-0"}};
  const json grant = make_grant();
  for (const auto& [kind, name] : {std::pair{"host", "host-0"}, {"site", "east"}}) {
    assign_client("a", "host-0");
    map.apply_valid_command(make_fence(kind, name));
    for (const auto& [command, expected_ids] : {std::pair{unassignment, "bc"},
                                                {grant, "bc"},
                                                {make_assignment("b", "host-2"), "b"},
                                                {make_assignment("ab", "host-2"), "b"},
                                                {make_assignment("c", "host-2"), "c"},
                                                {unassignment, "bc"}}) {
      map.apply_valid_command(command);
      EXPECT_EQ(list_admitted_instances(), expected_ids) << command;
    }
    EXPECT_EQ(count_clients_on("host-0"), 0);
    map.apply_valid_command(make_fence(kind, name, "unfence"));
    EXPECT_EQ(list_admitted_instances(), "abc");
    assign_client("a", "host-3");
    EXPECT_EQ(get_item("/v1/clients/vm-0").at("locations").size(), 1);
    EXPECT_EQ(count_clients_on("host-3"), 1);
    assign_client("");
  }
}

TEST_F(LocationFenceTest, OutlastsTheClientUntilItIsRemoved) {
  const json revocation{{"type", "client.revoke"}, {"name", "vm-0"}};
  assign_client("a", "host-0");
  assign_client("ab", "host-2");
  map.apply_valid_command(make_fence("host", "host-0"));
  map.apply_valid_command(revocation, "orchestrator");
  map.apply_valid_command(make_grant(), "orchestrator");
  EXPECT_EQ(list_admitted_instances(), "bc");
  map.apply_valid_command(make_batch({revocation, make_grant(), make_assignment("a", "host-2")}));
  EXPECT_EQ(list_admitted_instances(), "");
  EXPECT_FALSE(has_archive());

  map.apply_valid_command(revocation);
  map.apply_valid_command(make_fence("site", "west"));
  map.apply_valid_command(make_fence("site", "west", "unfence"));
  EXPECT_TRUE(has_archive());
  map.apply_valid_command(make_fence("host", "host-0", "unfence"));
  EXPECT_FALSE(has_archive());
  map.apply_valid_command(make_grant());
  EXPECT_EQ(list_admitted_instances(), "abc");
}

TEST_F(LocationFenceTest, DeniesAnyNumberOfFormerInstancesAndKeepsTheRecordSmall) {
  const json unassignment{{"type", "client.unassign"}, {"name", "vm-0"}};
  assign_client("");
  assign_client("abc", "host-0");
  for (int index = 0; index < 300; ++index) {
    map.apply_valid_command(make_fence("site", "east"));
    json assignment = make_assignment("", "host-0");
    assignment["instance_ids"] = {std::to_string(index)};
    map.apply_valid_command(assignment);
  }
  EXPECT_EQ(get_item("/v1/clients/vm-0").at("locations").size(), 17);
  EXPECT_EQ(apply_json(unassignment), "failed_precondition name");
  assign_client("a", "host-2");
  EXPECT_EQ(list_admitted_instances(), "");
  map.apply_valid_command({{"type", "client.revoke"}, {"name", "vm-0"}});
  map.apply_valid_command(make_grant());
  EXPECT_EQ(list_admitted_instances(), "");

  map.apply_valid_command(make_fence("site", "east", "unfence"));
  map.apply_valid_command(unassignment);
  EXPECT_EQ(list_admitted_instances(), "abc");
  EXPECT_FALSE(has_archive());
}

TEST_F(LocationFenceTest, RollbackDeletesTheRecordsThatTheEarlierModuleWouldNotMaintain) {
  assign_client("a", "host-0");
  map.apply_valid_command(
      make_batch({make_fence("host", "host-0"),
                  {{"type", "client.revoke"}, {"name", "vm-0"}},
                  {{"type", "pool.delete"}, {"name", "archive"}, {"confirm", "archive"}, {"force", true}}}));
  for (const uint32_t format : {6, 5}) {
    map.records = *map.migrate_records({6, format});
    EXPECT_EQ(has_archive(), format == 6);
    EXPECT_EQ(map::list_deleted_pools(map.records).size(), format == 6 ? 1 : 0);
  }
}

TEST_F(LocationFenceTest, LocationTellsSinceWhenItsInstanceMayHaveRun) {
  const auto get_version = [this] { return get_item("/v1/clients/vm-0").at("version").get<uint64_t>(); };
  map.apply_valid_command({{"type", "client.revoke"}, {"name", "vm-0"}});
  map.apply_valid_command(make_grant());
  const uint64_t creation_version = get_version();
  map.apply_valid_command(make_grant());
  assign_client("a", "host-0");
  EXPECT_EQ(get_min_start_version("a"), creation_version);
  assign_client("b", "host-0");
  EXPECT_EQ(get_min_start_version("b"), 0);
  assign_client("c");
  const uint64_t assignment_version = get_version();
  assign_client("c", "host-0");
  EXPECT_EQ(get_min_start_version("c"), assignment_version);
}

TEST_F(LocationFenceTest, TwoInstancesThatMayBeRunningDoNotGetOneHost) {
  EXPECT_EQ(apply_json(make_assignment("ab", "host-2")), "failed_precondition host");
  assign_client("ab");
  EXPECT_EQ(apply_json(make_assignment("ab", "host-2")), "failed_precondition host");
  assign_client("");
  EXPECT_EQ(apply_json(make_assignment("ab", "host-2")), "applied");
  const json revocation{{"type", "client.revoke"}, {"name", "vm-0"}};
  map.apply_valid_command(revocation);
  EXPECT_EQ(apply_json(make_batch({make_grant(), make_assignment("ab", "host-2")})), "applied");
}

TEST_F(LocationFenceTest, SourceOfAMigrationDoesNotGetTheHostOfTheTarget) {
  assign_client("a");
  EXPECT_FALSE(is_feature_required(map.records, Feature::kLocationFences));
  assign_client("ab", "host-2");
  EXPECT_TRUE(is_feature_required(map.records, Feature::kLocationFences));
  const uint64_t version = get_item("/v1/clients/vm-0").at("version");
  EXPECT_EQ(get_item("/v1/clients/vm-0").at("locations"),
            (json{{{"instance_id", "b"}, {"host", "host-2"}, {"site", "west"}, {"version", version}}}));
  assign_client("ab", "host-2");
  EXPECT_EQ(get_item("/v1/clients/vm-0").at("locations").size(), 1) << "after a repetition";
  assign_client("ab", "host-0");
  EXPECT_EQ(count_clients_on("host-0") + count_clients_on("host-2"), 2);
  map.apply_valid_command(make_fence("host", "host-0"));
  EXPECT_EQ(list_admitted_instances(), "b");
  assign_client("b");
  EXPECT_EQ(count_clients_on("host-0"), 0);
  map.apply_valid_command({{"type", "client.unassign"}, {"name", "vm-0"}});
  EXPECT_EQ(count_clients_on("host-2"), 0);
}

TEST_F(LocationFenceTest, HostWithoutDaemonsHasTheSiteOfItsAgent) {
  assign_client("a", "compute");
  map.apply_valid_command(
      {{"type", "agent.add"}, {"host", "compute"}, {"rack", "rack-0"}, {"public_key", make_public_key(99)}});
  assign_client("ab", "compute");
  map.apply_valid_command(make_fence("site", "east"));
  EXPECT_EQ(list_admitted_instances(), "");
}

TEST_F(LocationFenceTest, BatchFencesWhatItHasAssignedAndAssignsNothingThereAfterwards) {
  map.apply_valid_command(
      make_batch({make_assignment("a", "host-0"), make_fence("host", "host-0"), make_assignment("ab", "host-2")}));
  EXPECT_EQ(list_admitted_instances(), "b");
  EXPECT_THAT(apply_json(make_batch({make_fence("site", "east"), make_assignment("c", "host-1")})),
              testing::StartsWith("failed_precondition"));
}

TEST_F(LocationFenceTest, OnlyTheAssignmentWaitsForTheFeature) {
  json boot = make_daemon_boot(0, 1);
  boot["features"] = kSupportedFeatures & ~to_mask(Feature::kLocationFences);
  map.apply_valid_command(boot, kControllerPrincipal);
  EXPECT_THAT(apply_json(make_assignment("a", "host-0")), testing::StartsWith("failed_precondition"));
  EXPECT_EQ(apply_json(make_assignment("a")), "applied");
  EXPECT_EQ(apply_json(make_fence("host", "host-0")), "applied");
}

TEST_F(LocationFenceTest, TokenWithAScopeCannotFence) {
  map.apply_valid_command({{"type", "token.create"},
                           {"name", "tenant"},
                           {"role", "orchestrator"},
                           {"client_prefix", "vm-"},
                           {"token_sha256", make_token_hash("tenant")}});
  EXPECT_THAT(apply_json(make_fence("site", "east"), "tenant"), testing::StartsWith("forbidden"));
}

TEST_F(LocationFenceTest, MalformedFenceDeniesEveryInstanceOfItsScope) {
  assign_client("a", "host-0");
  assign_client("ab", "host-2");
  map.records.put_record(map::make_location_fence_key("host:host-0"), "text");
  EXPECT_EQ(list_admitted_instances(), "b");
  map.apply_valid_command(make_fence("host", "host-0", "unfence"));
  EXPECT_EQ(list_admitted_instances(), "ab");
}

// A cell has 2.5 times the daemons, overrides and blocklist entries of the reference map, and 250,000 VMs on 8,250
// hosts.
TEST(CellBudgetTest, DefaultBudgetAdmitsTwoVolumesAndAnAssignmentForEachVm) {
  const auto measure_map = [](const TestMap& map) {
    std::array<double, 2> size{};
    map.records.scan_records({}, {}, [&](std::string_view key, std::string_view value) {
      size = {size[0] + 1, size[1] + static_cast<double>(key.size() + value.size())};
      return true;
    });
    return size;
  };
  TestMap map = make_reference_map(1);
  const auto reference_size = measure_map(map);
  const std::string uuid = "123e4567-e89b-12d3-a456-426614174000";
  const std::string host = "compute-0001.east.example.com";
  const std::string rack = map.run_query("/v1/daemons/0").at("item").at("rack");
  map.apply_valid_command({{"type", "rack.move"}, {"rack", rack}, {"site", "east"}, {"force", true}});
  map.apply_valid_command({{"type", "agent.add"}, {"host", host}, {"rack", rack}, {"public_key", make_public_key(1)}});
  map.apply_valid_command({{"type", "client.assign"}, {"name", "vm-0"}, {"instance_ids", {uuid}}, {"host", host}});
  const auto size_without_vm = measure_map(map);
  map.apply_valid_command({{"type", "client.grant"},
                           {"name", uuid},
                           {"public_keys", {make_public_key(2)}},
                           {"pools", {{"pool-0", "rw"}, {"pool-1", "rw"}}},
                           {"sections", {"topology", "pools"}}});
  map.apply_valid_command({{"type", "client.assign"}, {"name", uuid}, {"instance_ids", {uuid}}, {"host", host}});
  const auto size_with_vm = measure_map(map);

  // The reference map's own clients stay in the sum, and exceed the agents and the sites.
  const auto estimate_cell = [&](size_t index) {
    return 2.5 * reference_size[index] + 250'000 * (size_with_vm[index] - size_without_vm[index]);
  };
  constexpr double kBudgetLowRatio = 0.8;
  EXPECT_LT(estimate_cell(0), kBudgetLowRatio * kDefaultMapBudget.record_count);
  EXPECT_LT(estimate_cell(1), kBudgetLowRatio * kDefaultMapBudget.byte_count);
  RecordProperty("record_count", std::to_string(estimate_cell(0)));
  RecordProperty("byte_count", std::to_string(estimate_cell(1)));
}

}  // namespace
}  // namespace clustermap::module_support

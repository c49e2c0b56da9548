// daemon.update, and pool.update of the failure domain and the device class.
#include <set>

#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

class RelocationTest : public ModuleTest {
 protected:
  using Placements = std::vector<std::set<DaemonId>>;

  Placements list_placements(std::string_view pool) {
    Placements placements;
    for (int pg = 0; pg < 64; ++pg) {
      placements.push_back(map.run_query(fmt::format("/v1/placement?pool={}&pg={}", pool, pg))["daemons"]);
    }
    return placements;
  }

  // Applies `body` to a map whose only pool is "volumes", and expects that its dry run counts the moved PGs.
  // Returns the earlier placements of those.
  Placements apply_and_list_moves(std::string_view body) {
    const Placements previous = list_placements("volumes");
    const auto preview = map.run_operation(abi::Operation::kPreview, make_command(body));
    EXPECT_EQ(apply_text(body), "applied");
    const Placements current = list_placements("volumes");
    Placements moved;
    for (size_t pg = 0; pg < current.size(); ++pg) {
      if (current[pg] != previous[pg]) moved.push_back(previous[pg]);
    }
    EXPECT_EQ(json::parse(preview.response())["moved_pg_count"], moved.size()) << body;
    return moved;
  }

  void SetUp() override {
    map.apply_valid_command(R"({"type": "pool.delete", "name": "archive", "confirm": "archive"})"_json);
  }
};

size_t count_racks(const std::set<DaemonId>& ids) {
  std::set<DaemonId> racks;
  for (const DaemonId id : ids) racks.insert(id / 4);
  return racks.size();
}

TEST_F(RelocationTest, StricterFailureDomainMovesOnlyThePgsThatViolateIt) {
  EXPECT_EQ(apply_text(R"({"type": "pool.update", "name": "volumes", "failure_domain": "host"})"),
            "unsafe_change failure_domain");
  apply_and_list_moves(R"({"type": "pool.update", "name": "volumes", "failure_domain": "host", "force": true})");
  ASSERT_EQ(apply_text(R"({"type": "override.set", "pool": "volumes", "pg": 1, "daemons": [0, 2, 8]})"), "applied");
  const Placements moved =
      apply_and_list_moves(R"({"type": "pool.update", "name": "volumes", "failure_domain": "rack"})");
  EXPECT_THAT(moved, testing::Not(testing::IsEmpty()));
  for (const auto& ids : moved) EXPECT_LT(count_racks(ids), 3);
  for (const auto& ids : list_placements("volumes")) EXPECT_EQ(count_racks(ids), 3);
  EXPECT_EQ(list_field("/v1/overrides", "pg"), json::array({0}));
}

TEST_F(RelocationTest, DeviceClassMovesOnlyThePgsOutsideIt) {
  ASSERT_EQ(apply_text(R"({"type": "override.set", "pool": "volumes", "pg": 1, "daemons": [1, 4, 8]})"), "applied");
  const auto is_hdd = [](DaemonId id) { return id % 2 == 0; };
  for (const auto& ids : apply_and_list_moves(R"({"type": "pool.update", "name": "volumes", "device_class": "hdd"})")) {
    EXPECT_FALSE(std::ranges::all_of(ids, is_hdd));
  }
  for (const auto& ids : list_placements("volumes")) EXPECT_TRUE(std::ranges::all_of(ids, is_hdd));
  EXPECT_EQ(list_field("/v1/overrides", "pg"), json::array({0}));
  EXPECT_THAT(apply_and_list_moves(R"({"type": "pool.update", "name": "volumes", "device_class": "hdd"})"),
              testing::IsEmpty());
  apply_and_list_moves(R"({"type": "pool.update", "name": "volumes", "device_class": ""})");
  EXPECT_EQ(get_item("/v1/pools/volumes")["device_class"], nullptr);
}

TEST_F(RelocationTest, PoolWithTooFewDomainsNeedsForce) {
  expect_force_required(R"({"type": "pool.update", "name": "volumes", "device_class": "tape"})"_json, "device_class");
  map.apply_valid_command(
      R"({"type": "pool.create", "name": "wide", "pg_count": 8, "size": 7, "failure_domain": "host"})"_json);
  expect_force_required(R"({"type": "pool.update", "name": "wide", "failure_domain": "rack"})"_json, "failure_domain");
}

TEST_F(RelocationTest, ClassOfADaemonMovesNothingInAPoolOfEveryClass) {
  EXPECT_THAT(apply_and_list_moves(R"({"type": "daemon.update", "id": 0, "device_class": "nvme"})"),
              testing::IsEmpty());
  EXPECT_THAT(apply_and_list_moves(R"({"type": "daemon.update", "id": 0, "device_class": ""})"), testing::IsEmpty());
  EXPECT_THAT(get_item("/v1/daemons/0"), has_members(R"({"device_class": null, "up": true, "in": true})"));
  EXPECT_EQ(list_field("/v1/overrides", "pg"), json::array({0}));
}

TEST_F(RelocationTest, DaemonTakesTheRackOfItsNewHost) {
  EXPECT_EQ(apply_text(R"({"type": "daemon.update", "id": 0, "rack": "rack-1"})"), "failed_precondition rack");
  EXPECT_EQ(apply_text(R"({"type": "daemon.update", "id": 0, "host": "host-2", "rack": "rack-0"})"),
            "failed_precondition rack");
  EXPECT_EQ(apply_text(R"({"type": "daemon.update", "id": 0, "host": "Host-2"})"), "unsafe_change host");
  const Placements previous = list_placements("volumes");
  apply_and_list_moves(R"({"type": "daemon.update", "id": 0, "host": "host-2"})");
  EXPECT_THAT(get_item("/v1/daemons/0"), has_members(R"({"host": "host-2", "rack": "rack-1"})"));
  // Daemons 0 and 4 now share a rack.
  EXPECT_EQ(list_field("/v1/overrides", "pg"), json::array());
  const Placements current = list_placements("volumes");
  const auto uses_changed_host = [](const std::set<DaemonId>& ids) {
    return std::ranges::any_of(ids, [](DaemonId id) { return id / 2 == 0 || id / 2 == 2; });
  };
  for (size_t pg = 0; pg < current.size(); ++pg) {
    EXPECT_TRUE(current[pg] == previous[pg] || uses_changed_host(current[pg]) || uses_changed_host(previous[pg])) << pg;
  }
  ASSERT_EQ(apply_text(R"({"type": "daemon.update", "id": 0, "host": "new"})"), "applied");
  EXPECT_EQ(get_item("/v1/daemons/0")["rack"], "rack-1");
  ASSERT_EQ(apply_text(R"({"type": "daemon.update", "id": 0, "rack": "rack-3"})"), "applied");
  EXPECT_EQ(get_item("/v1/daemons/0")["rack"], "rack-3");
}

TEST_F(RelocationTest, DaemonThatLeavesAPoolTooFewDomainsNeedsForce) {
  map.apply_valid_command(R"({"type": "pool.create", "name": "fast", "pg_count": 8, "erasure": {"k": 10, "m": 2},
                              "failure_domain": "host", "device_class": "ssd"})"_json);
  EXPECT_EQ(apply_text(R"({"type": "daemon.update", "id": 1, "host": "host-1"})"), "unsafe_change");
  EXPECT_EQ(apply_text(R"({"type": "daemon.update", "id": 1, "device_class": "hdd"})"), "unsafe_change");
  EXPECT_EQ(apply_text(R"({"type": "daemon.update", "id": 1, "host": "new"})"), "applied");
  EXPECT_EQ(apply_text(R"({"type": "daemon.update", "id": 2, "host": "host-0"})"), "applied");
}

}  // namespace
}  // namespace clustermap::module_support

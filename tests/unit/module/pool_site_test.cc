#include <set>

#include "base/system_keys.h"
#include "map/copies.h"
#include "map/keys.h"
#include "map/placement.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

// Daemon N is in "site-(N/8)".
class PoolSiteTest : public ModuleTest {
 protected:
  PoolSiteTest() {
    for (int rack = 0; rack < 6; ++rack) map.apply_valid_command(make_move(rack, rack / 2));
  }

  static json make_move(int rack, int site) {
    return {{"type", "rack.move"}, {"rack", fmt::format("rack-{}", rack)}, {"site", fmt::format("site-{}", site)}};
  }
  static json make_command(std::string_view type, std::string_view name, std::string_view fields) {
    json command = json::parse(fmt::format("{{{}}}", fields));
    command.update({{"type", type}, {"name", name}});
    if (type == "pool.create") command["pg_count"] = 64;
    return command;
  }
  std::string create_pool(std::string_view fields) { return apply_json(make_command("pool.create", "new", fields)); }
  std::string set_override(uint32_t pg, const json& daemons) {
    return apply_json({{"type", "override.set"}, {"pool", "new"}, {"pg", pg}, {"daemons", daemons}});
  }
  json list_placements(std::string_view pool) {
    json placements;
    for (int pg = 0; pg < 64; ++pg)
      placements.push_back(map.run_query(fmt::format("/v1/placement?pool={}&pg={}", pool, pg))["daemons"]);
    return placements;
  }
  std::string list_warnings(std::string_view code) {
    std::string messages;
    for (const json health = map.run_query("/v1/health"); const json& warning : health["warnings"]) {
      if (warning["code"].get<std::string>() == code) messages += warning["message"].get<std::string>() + "\n";
    }
    return messages;
  }
};

TEST_F(PoolSiteTest, AnUpgradedClusterKeepsVersion1UntilTheFeatureIsRequired) {
  EXPECT_EQ(create_pool(R"("size": 3)"), "applied");
  EXPECT_EQ(get_item("/v1/pools/new")["placement_version"], 1);
  EXPECT_THAT(list_field("/v1/features", "feature"), IsEmpty());
  map.apply_valid_command(make_command("pool.create", "second", R"("size": 3, "failure_domain": "site")"));
  EXPECT_THAT(list_field("/v1/features", "feature"), ElementsAre("placement_v2"));
  map.apply_valid_command(make_command("pool.create", "third", R"("size": 3)"));
  EXPECT_EQ(get_item("/v1/pools/third")["placement_version"], 2);
}

TEST_F(PoolSiteTest, TheFirstPoolOfANewClusterHasVersion2UnlessAnOlderDaemonIsUp) {
  for (const bool has_older_daemon : {false, true}) {
    map = TestMap();
    map.records.put_record(kCreatedWithPlacementV2Key, "1");
    map.apply_valid_command(make_daemon_creation(0, 0, 0));
    json boot = make_daemon_boot(0);
    if (has_older_daemon) boot["features"] = 7;
    map.apply_valid_command(boot, kControllerPrincipal);
    EXPECT_EQ(create_pool(R"("size": 3)"), "applied");
    EXPECT_EQ(get_item("/v1/pools/new")["placement_version"], has_older_daemon ? 1 : 2);
  }
  EXPECT_EQ(apply_json(make_command("pool.update", "new", R"("placement_version": 2, "force": true)")),
            "failed_precondition");
}

TEST_F(PoolSiteTest, ARuleMustBeConsistent) {
  EXPECT_EQ(create_pool(R"("size": 3, "failure_domain": "site", "sites": ["site-0", "site-1"])"),
            "invalid_argument sites");
  EXPECT_EQ(create_pool(R"("size": 3, "sites": ["site-9"])"), "unsafe_change sites");
  EXPECT_EQ(create_pool(R"("size": 3, "copies_per_site": 1, "placement_version": 1)"),
            "failed_precondition copies_per_site");
  EXPECT_EQ(apply_json(make_command("pool.update", "volumes", R"("failure_domain": "site")")),
            "failed_precondition failure_domain");
  EXPECT_EQ(create_pool(R"("size": 4, "sites": ["site-2", "site-0"], "copies_per_site": 2)"), "applied");
  EXPECT_THAT(get_item("/v1/pools/new"),
              has_members(R"({"sites": ["site-0", "site-2"], "copies_per_site": 2, "failure_domain": "rack"})"));
  EXPECT_EQ(apply_json(make_command("pool.update", "new", R"("size": 5)")), "failed_precondition sites");
  EXPECT_EQ(apply_json(make_command("pool.update", "new", R"("placement_version": 1)")),
            "failed_precondition placement_version");
}

TEST_F(PoolSiteTest, TheDefaultFailureDomainCountsOnlyUsableRacks) {
  EXPECT_EQ(create_pool(R"("size": 3, "sites": ["site-0"])"), "applied");
  EXPECT_EQ(get_item("/v1/pools/new")["failure_domain"], "host");
}

TEST_F(PoolSiteTest, AnOverrideObeysTheRule) {
  ASSERT_EQ(create_pool(R"("size": 4, "sites": ["site-0", "site-1"], "copies_per_site": 2, "failure_domain": "host")"),
            "applied");
  EXPECT_EQ(set_override(0, {0, 2, 4, 8}), "failed_precondition daemons");
  EXPECT_EQ(set_override(0, {0, 2, 8, 16}), "failed_precondition daemons");
  EXPECT_EQ(set_override(0, {0, 2, 8, 12}), "applied");
  EXPECT_EQ(set_override(1, {4, 6, -1, -1}), "applied");
  EXPECT_EQ(apply_json(make_move(4, 1)), "applied");
  EXPECT_EQ(apply_json(make_move(3, 0)), "applied");
  EXPECT_THAT(list_field("/v1/overrides?pool=new", "pg"), ElementsAre(1));
}

TEST_F(PoolSiteTest, APoolFromAnotherSystemKeepsItsIdItsHashAndItsPinnedPgs) {
  EXPECT_EQ(create_pool(R"("size": 3, "id": 20000)"), "failed_precondition id");
  EXPECT_EQ(create_pool(R"("size": 3, "object_hash": "rjenkins", "placement_version": 1)"),
            "failed_precondition object_hash");
  ASSERT_EQ(create_pool(R"("size": 3, "id": 8, "object_hash": "rjenkins", "device_class": "hdd", "force": true)"),
            "applied");
  EXPECT_THAT(get_item("/v1/pools/new"),
              has_members(R"({"id": 8, "object_hash": "rjenkins", "placement_version": 2})"));
  EXPECT_EQ(map.run_query("/v1/placement?pool=new&object=a")["pg"], 0x4818 % 64);
  json pin = {{"type", "override.set"}, {"pool", "volumes"}, {"pg", 1}, {"daemons", {0, 1, 2}}, {"pinned", true}};
  EXPECT_EQ(apply_json(pin), "failed_precondition pinned");
  pin["pool"] = "new";
  const int pg_count = get_item("/v1/daemons/1")["pg_count"];
  expect_force_required(pin, "daemons");
  EXPECT_EQ(get_item("/v1/daemons/1")["pg_count"], pg_count + 1);
  // Only a PG whose pin breaks the rule already needs no force.
  const auto apply_pin = [&](uint32_t pg, const json& daemons) {
    pin.update({{"pg", pg}, {"daemons", daemons}});
    return apply_json(pin);
  };
  EXPECT_EQ(apply_pin(1, {1, 0, 2}), "applied");
  EXPECT_EQ(apply_pin(1, {0, 1, 2}), "applied");
  EXPECT_EQ(apply_pin(2, list_placements("new")[2]), "applied");
  EXPECT_EQ(apply_pin(2, {0, 1, 2}), "unsafe_change daemons");
  EXPECT_EQ(apply_json(make_command("pool.update", "new", R"("failure_domain": "site")")), "applied");
  EXPECT_EQ(list_placements("new")[1], json({0, 1, 2}));
  // The guards must count on the pool's copy on daemon 1, which is an ssd.
  const auto& pool = *clustermap::map::find_decoded<fb::Pool>(map.records, clustermap::map::make_pool_key(8));
  EXPECT_TRUE(clustermap::map::may_use_classes(pool, std::array{std::string_view("ssd")}));
  map.apply_valid_command(make_command("pool.create", "next", R"("size": 3)"));
  EXPECT_EQ(get_item("/v1/pools/next")["id"], 9);
}

TEST_F(PoolSiteTest, ADaemonWithoutAKeyGetsItsFirst) {
  json creation = make_daemon_creation(100, 100, 0);
  creation.erase("public_key");
  map.apply_valid_command(creation);
  for (const auto& [seed, result] : {std::pair(100, "applied"), std::pair(101, "failed_precondition public_key")})
    EXPECT_EQ(apply_json({{"type", "daemon.set_key"}, {"id", 100}, {"public_key", make_public_key(seed)}}), result);
}

TEST_F(PoolSiteTest, ChangesOfADaemonThatIsOutMoveNoOverriddenPg) {
  ASSERT_EQ(create_pool(R"("size": 3, "failure_domain": "site")"), "applied");
  ASSERT_EQ(set_override(0, {1, 9, 17}), "applied");
  map.apply_valid_command(R"({"type": "daemon.mark_out", "id": 9})"_json);
  const json placements = list_placements("new");
  for (const char* body : {R"({"type": "daemon.reweight", "id": 9, "weight": 2})",
                           R"({"type": "daemon.update", "id": 9, "host": "host-0"})",
                           R"({"type": "daemon.remove", "id": 9, "force": true})"}) {
    EXPECT_EQ(apply_text(body), "applied");
    EXPECT_EQ(list_placements("new"), placements) << body;
  }
  EXPECT_EQ(list_field("/v1/overrides?pool=new", "daemons")[0], json({1, -1, 17}));
}

TEST_F(PoolSiteTest, GuardsKeepEnoughSitesAndTheirSeparation) {
  ASSERT_EQ(create_pool(R"("size": 3, "failure_domain": "site")"), "applied");
  EXPECT_EQ(apply_json(make_move(4, 0)), "applied");
  EXPECT_EQ(apply_json(make_move(5, 0)), "unsafe_change");
  json commands;
  for (int id = 20; id < 24; ++id) commands.push_back({{"type", "daemon.mark_out"}, {"id", id}});
  EXPECT_THAT(map.apply_command(make_batch(commands)).error().message(), testing::HasSubstr("pool new needs 3 sites"));
  EXPECT_EQ(apply_json(make_command("pool.update", "new", R"("size": 4)")), "unsafe_change size");
  EXPECT_EQ(apply_json(make_command("pool.update", "new", R"("failure_domain": "rack", "copies_per_site": 1)")),
            "applied");
  EXPECT_EQ(apply_json(make_move(5, 0)), "unsafe_change");
  expect_force_required(make_command("pool.update", "new", R"("copies_per_site": 2)"), "copies_per_site");
  EXPECT_EQ(apply_json(make_command("pool.update", "new", R"("sites": ["site-1", "site-2"])")), "applied");
  EXPECT_EQ(apply_json(make_move(2, 0)), "unsafe_change");
}

TEST_F(PoolSiteTest, HealthNamesThePoolsThatWouldNotSurviveASite) {
  using testing::HasSubstr;
  const auto list_vulnerable = [this] { return list_warnings("pool_vulnerable_to_site_loss"); };
  EXPECT_THAT(list_vulnerable(), testing::AllOf(HasSubstr("pool volumes"), HasSubstr("pool archive")));
  map.apply_valid_command(
      make_command("pool.update", "volumes", R"("placement_version": 2, "failure_domain": "site")"));
  map.apply_valid_command(make_command("pool.update", "archive", R"("placement_version": 2, "copies_per_site": 2)"));
  EXPECT_THAT(list_vulnerable(), testing::AllOf(Not(HasSubstr("pool volumes")), HasSubstr("keep only 4")));
  map.apply_valid_command(make_command("pool.update", "archive", R"("min_size": 4, "force": true)"));
  ASSERT_EQ(create_pool(R"("size": 3, "sites": ["site-0"])"), "applied");
  EXPECT_EQ(list_vulnerable(), "");
  map.apply_valid_command(make_command("pool.create", "wide", R"("size": 4, "failure_domain": "site")"));
  EXPECT_THAT(list_warnings("pool_unsatisfiable"), HasSubstr("pool wide needs 4 sites"));
}

TEST_F(PoolSiteTest, AConversionMovesOnlyTheReleasedPgs) {
  const json initial = list_placements("volumes");
  map.apply_valid_command(
      make_command("pool.update", "volumes", R"("placement_version": 2, "failure_domain": "site")"));
  EXPECT_EQ(get_item("/v1/pools/volumes")["pinned_pg_count"], 64);
  EXPECT_EQ(list_placements("volumes"), initial);
  EXPECT_EQ(apply_json(make_command("pool.release_pgs", "volumes", R"("pinned_pg_count": 40)"), kControllerPrincipal),
            "applied");
  const json placements = list_placements("volumes");
  for (size_t pg = 0; pg < 64; ++pg) {
    std::set<int> sites;
    for (const int id : placements[pg]) sites.insert(id / 8);
    EXPECT_TRUE(pg < 40 ? placements[pg] == initial[pg] : sites.size() == 3) << "pg " << pg;
  }
  EXPECT_EQ(apply_json(make_command("pool.update", "volumes", R"("pinned_pg_count": 41)")),
            "failed_precondition pinned_pg_count");
  // The override [0, 4, 8] of PG 0 has two daemons in one site.
  EXPECT_THAT(list_field("/v1/overrides", "pg"), Contains(0));
  map.apply_valid_command(make_command("pool.update", "volumes", R"("pinned_pg_count": 0)"));
  EXPECT_THAT(list_field("/v1/overrides", "pg"), IsEmpty());
}

// The route reads only the daemons with an early draw.
TEST_F(PoolSiteTest, ThePlacementRouteEqualsTheLibraryOnALargeMap) {
  for (DaemonId id = 100; id < 1000; ++id) {
    json creation = make_daemon_creation(3 * id, id / 10 + 100, id / 50 + 10);
    creation.update({{"site", fmt::format("site-{}", id / 50 % 3)}, {"weight", 1 + id % 9}});
    map.apply_valid_command(creation);
    if (id % 7 != 0) map.apply_valid_command({{"type", "daemon.mark_in"}, {"id", 3 * id}});
  }
  map.apply_valid_command(
      make_command("pool.create", "shards", R"("erasure": {"k": 4, "m": 2}, "copies_per_site": 2)"));
  ASSERT_EQ(create_pool(R"("size": 3, "failure_domain": "site")"), "applied");
  ASSERT_EQ(set_override(0, {1, 9, 17}), "applied");
  ASSERT_EQ(set_override(1, {1, -1, 17}), "applied");
  const clustermap::map::Topology topology(map.records, "");
  for (const std::string name : {"shards", "new"}) {
    const auto& pool = *clustermap::map::find_decoded<fb::Pool>(
        map.records, clustermap::map::make_pool_key(get_item("/v1/pools/" + name)["id"].get<uint32_t>()));
    const json placements = list_placements(name);
    for (uint32_t pg = 0; pg < 64; ++pg) {
      const auto expected = clustermap::map::locate_pg(map.records, topology, pool, pg);
      EXPECT_EQ(clustermap::map::decode_daemon_list(placements[pg].get<std::vector<uint32_t>>()), expected->daemons);
    }
  }
}

}  // namespace
}  // namespace clustermap::module_support

#include "map/flags.h"
#include "map/racks.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Rack N is in "site-(N/2)".
class SiteTest : public ModuleTest {
 protected:
  SiteTest() {
    for (int rack = 0; rack < 6; ++rack)
      map.apply_valid_command(make_move(fmt::format("rack-{}", rack), fmt::format("site-{}", rack / 2)));
  }

  static json make_move(std::string_view rack, std::string_view site) {
    return {{"type", "rack.move"}, {"rack", rack}, {"site", site}};
  }
  static json make_creation(DaemonId id, uint32_t rack_index, std::string_view site) {
    json command = make_daemon_creation(id, id, rack_index);
    if (!site.empty()) command["site"] = site;
    return command;
  }
};

TEST_F(SiteTest, DaemonsHaveTheSiteOfTheirRack) {
  EXPECT_THAT(list_field("/v1/daemons?site=site-1", "id"), ElementsAre(8, 9, 10, 11, 12, 13, 14, 15));
  EXPECT_THAT(list_field("/v1/daemons?site=site-1&rack=rack-0", "id"), IsEmpty());
  EXPECT_EQ(list_field("/v1/topology", "site", "racks")[5], "site-2");
  EXPECT_EQ(apply_text(R"({"type": "host.move", "host": "host-5", "rack": "rack-5"})"), "applied");
  EXPECT_EQ(get_item("/v1/daemons/10")["site"], "site-2");
  EXPECT_EQ(apply_text(R"({"type": "daemon.update", "id": 10, "host": "host-0"})"), "applied");
  EXPECT_EQ(get_item("/v1/daemons/10")["site"], "site-0");
  EXPECT_EQ(apply_json(make_move("rack-0", "")), "applied");
  EXPECT_FALSE(get_item("/v1/daemons/10").contains("site"));
  EXPECT_EQ(list_field("/v1/racks", "rack").size(), 5);
}

TEST_F(SiteTest, RackThatExceedsOneRequestMovesOnceItIsSplit) {
  for (uint32_t host = 100; host < 116; ++host) {
    json commands = json::array();
    for (uint32_t index = 0; index < 1000; ++index)
      commands.push_back(make_daemon_creation(DaemonId(host * 1000 + index), host, 100));
    map.apply_valid_command(make_batch(commands));
  }
  EXPECT_EQ(apply_json(make_move("rack-100", "site-0")), "limit_exceeded rack");
  map.apply_valid_command({{"type", "host.move"}, {"host", "host-100"}, {"rack", "part"}, {"force", true}});
  EXPECT_EQ(apply_json(make_move("part", "site-0")), "applied");
}

TEST_F(SiteTest, CreationSetsOnlyTheSiteOfANewRack) {
  EXPECT_EQ(apply_json(make_creation(100, 0, "site-1")), "failed_precondition site");
  EXPECT_EQ(apply_json(make_creation(100, 0, "")), "applied");
  EXPECT_EQ(get_item("/v1/daemons/100")["site"], "site-0");
  EXPECT_EQ(apply_json(make_creation(101, 7, "site-3")), "applied");
  EXPECT_EQ(clustermap::map::find_rack_site(map.records, "rack-7"), "site-3");
  EXPECT_EQ(apply_json(make_creation(102, 8, "")), "applied");
  EXPECT_EQ(apply_json(make_creation(103, 8, "site-3")), "failed_precondition site");
  EXPECT_EQ(apply_json(make_creation(103, 9, "Site-3")), "unsafe_change site");
}

TEST_F(SiteTest, ARackOfVmHostsHasASite) {
  EXPECT_EQ(apply_json(make_move("compute", "site-0")), "not_found rack");
  map.apply_valid_command(
      {{"type", "agent.add"}, {"host", "hypervisor"}, {"public_key", make_public_key(0)}, {"rack", "compute"}});
  EXPECT_EQ(apply_json(make_move("compute", "site-0")), "applied");
  EXPECT_EQ(clustermap::map::find_host_site(map.records, "hypervisor"), "site-0");
}

TEST_F(SiteTest, AFlagAppliesToASiteUntilItsLastDaemonLeaves) {
  EXPECT_EQ(apply_text(R"({"type": "flag.set", "flag": "noup", "scope": "site:site-3"})"), "not_found scope");
  EXPECT_EQ(apply_text(R"({"type": "flag.set", "flag": "noup", "scope": "site:site-0"})"), "applied");
  EXPECT_EQ(apply_text(R"({"type": "maintenance.enter", "scope": "site:site-0"})"), "applied");
  EXPECT_TRUE(clustermap::map::is_flag_set(map.records, "noup", "host-2", "rack-1"));
  EXPECT_FALSE(clustermap::map::is_flag_set(map.records, "noup", "host-4", "rack-2"));
  EXPECT_EQ(apply_json(make_move("rack-0", "site-1")), "applied");
  EXPECT_EQ(list_field("/v1/flags", "scope").size(), 2);
  EXPECT_EQ(apply_json(make_move("rack-1", "site-1")), "applied");
  EXPECT_THAT(list_field("/v1/flags", "scope"), IsEmpty());
}

TEST_F(SiteTest, ARestoredDaemonGetsTheCurrentSiteOfItsRack) {
  map.apply_valid_command(R"({"type": "daemon.remove", "id": 23, "force": true})"_json);
  map.apply_valid_command(make_move("rack-5", "site-0"));
  EXPECT_EQ(apply_text(R"({"type": "daemon.restore_disk", "id": 23})"), "applied");
  EXPECT_EQ(get_item("/v1/daemons/23")["site"], "site-0");
}

}  // namespace
}  // namespace clustermap::module_support

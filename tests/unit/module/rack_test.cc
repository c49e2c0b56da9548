#include "map/racks.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

using RackTest = ModuleTest;

json make_agent(std::string_view host, std::string_view rack) {
  return {{"type", "agent.add"}, {"host", host}, {"public_key", make_public_key(0)}, {"rack", rack}};
}

TEST_F(RackTest, AHostWithDaemonsIsInTheirRack) {
  const std::string host = get_item("/v1/daemons/0")["host"];
  const std::string rack = get_item("/v1/daemons/0")["rack"];
  EXPECT_EQ(apply_json(make_agent(host, "other")), "failed_precondition rack");
  EXPECT_EQ(apply_json(make_agent(host, rack)), "applied");
  EXPECT_EQ(apply_json(make_agent("hypervisor", "other")), "applied");
  map.apply_valid_command({{"type", "host.move"}, {"host", host}, {"rack", "new"}, {"force", true}});
  EXPECT_EQ(clustermap::map::find_host_rack(map.records, host), "new");
  EXPECT_EQ(clustermap::map::find_host_rack(map.records, "hypervisor"), "other");
  EXPECT_EQ(clustermap::map::find_host_rack(map.records, "unknown"), "");
}

TEST_F(RackTest, TheRelayOfARackHasNoAddressForRelease02) {
  ASSERT_EQ(apply_text(R"({"type": "relay.add", "name": "a", "address": "relay:1", "rack": "other"})"), "applied");
  ASSERT_EQ(apply_json(make_agent("hypervisor", "other")), "applied");
  EXPECT_EQ(list_field("/v1/relays", "address").front(), "relay:1");
  EXPECT_EQ(clustermap::map::find_relay(map.records, "a")->address()->size(), 0);

  ASSERT_EQ(apply_text(R"({"type": "relay.add", "name": "a", "address": "relay:1", "rack": ""})"), "applied");
  EXPECT_EQ(clustermap::map::find_relay(map.records, "a")->address()->str(), "relay:1");
}

}  // namespace
}  // namespace clustermap::module_support

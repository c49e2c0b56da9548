#include "feed/relay_directory.h"

#include <gmock/gmock.h>

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::feed {
namespace {

using net::Endpoint;
using testing::ElementsAre;

std::vector<Endpoint> list_endpoints(const RelayOrder& order) {
  std::vector<Endpoint> endpoints;
  for (size_t index = 0; index < order.get_period(); ++index) {
    const Endpoint& endpoint = order.get_endpoint(index);
    if (std::ranges::count(endpoints, endpoint) == 0) endpoints.push_back(endpoint);
  }
  return endpoints;
}

TEST(RelayOrder, AlternatesWithMembersAfterTwoStandaloneRelays) {
  const RelayOrder order({{"a"}, {"b"}, {"c"}, {"d"}, {"e"}}, {{"1"}, {"2"}});
  std::string hosts;
  for (size_t index = 0; index < order.get_period(); ++index) hosts += order.get_endpoint(index).host;
  EXPECT_EQ(hosts, "ab1c2d1e2a1b");
}

TEST(RelayDirectory, PrefersStandaloneRelaysAndLearnsMembersFromTheNewestMap) {
  RelayDirectory directory({{"configured", 100}});
  EXPECT_THAT(list_endpoints(directory.get_order(1)), ElementsAre(Endpoint{"configured", 102}));

  EpochState state{.epoch = 2};
  state.records.put_record(map::make_member_key(1), map::encode_record(fb::MemberT{.address = "configured:100"}));
  state.records.put_record(map::make_member_key(2), map::encode_record(fb::MemberT{.address = "added:200"}));
  state.records.put_record(map::make_relay_key("a"), map::encode_record(fb::RelayT{.name = "a", .address = "relay:9"}));
  state.records.put_record(map::make_relay_key("b"), "malformed");
  directory.update_from_map(state);
  directory.update_from_map({.epoch = 1});
  EXPECT_EQ(directory.get_order(1).get_endpoint(0), (Endpoint{"relay", 9}));
  EXPECT_THAT(list_endpoints(directory.get_order(1)),
              testing::UnorderedElementsAre(Endpoint{"relay", 9}, Endpoint{"configured", 102}, Endpoint{"added", 202}));

  RelayDirectory preferring_directory({}, std::vector{Endpoint{"upstream", 7}});
  preferring_directory.update_from_map(state);
  EXPECT_THAT(list_endpoints(preferring_directory.get_order(1)),
              ElementsAre(Endpoint{"upstream", 7}, testing::_, testing::_));
  RelayDirectory fixed_directory = RelayDirectory::make_fixed({{"upstream", 7}});
  fixed_directory.update_from_map(state);
  EXPECT_THAT(list_endpoints(fixed_directory.get_order(1)), ElementsAre(Endpoint{"upstream", 7}));
}

TEST(RelayDirectory, LearnsStandaloneRelaysOnceFromAFreshGreetingThatIsNewerThanTheMap) {
  EpochState state;
  for (uint16_t port = 1; port <= 100; ++port) {
    const fb::RelayT relay{.name = std::to_string(port), .address = net::format_endpoint({"relay", port})};
    state.records.put_record(map::make_relay_key(relay.name), map::encode_record(relay));
  }
  pb::RelayEvent::Greeting greeting;
  list_standalone_relays(state.records, 0, greeting);
  EXPECT_EQ(greeting.standalone_relays_size(), 64);
  list_standalone_relays(state.records, 1, greeting);
  EXPECT_EQ(std::set(greeting.standalone_relays().begin(), greeting.standalone_relays().end()).size(), 100);

  RelayDirectory directory({{"member", 100}});
  directory.update_from_map({.epoch = 5});
  greeting.set_epoch(5);
  EXPECT_FALSE(directory.update_from_greeting(greeting));
  greeting.set_epoch(6);
  greeting.set_stale(true);
  EXPECT_FALSE(directory.update_from_greeting(greeting));
  greeting.set_stale(false);
  EXPECT_FALSE(RelayDirectory({}, std::vector<Endpoint>()).update_from_greeting(greeting));
  EXPECT_TRUE(directory.update_from_greeting(greeting));
  EXPECT_EQ(directory.get_order(1).get_endpoint(0).host, "relay");
  EXPECT_FALSE(directory.update_from_greeting(greeting));
  directory.update_from_map({.epoch = 7});
  EXPECT_EQ(directory.get_order(1).get_endpoint(0).host, "member");
}

}  // namespace
}  // namespace clustermap::feed

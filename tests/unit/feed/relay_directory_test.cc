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

}  // namespace
}  // namespace clustermap::feed

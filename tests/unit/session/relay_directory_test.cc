#include <gmock/gmock.h>

#include "client/session_relays.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::client {
namespace {

using net::Endpoint;
using testing::ElementsAre;

TEST(RelayDirectory, PrefersStandaloneRelaysAndLearnsMembersFromTheNewestMap) {
  RelayDirectory directory({.members = {{"configured", 100}}});
  EXPECT_THAT(directory.list_candidates({}), ElementsAre(Endpoint{"configured", 102}));

  EpochState state{.epoch = 2};
  state.records.put_record(map::make_member_key(1), map::encode_record(fb::MemberT{.address = "configured:100"}));
  state.records.put_record(map::make_member_key(2), map::encode_record(fb::MemberT{.address = "added:200"}));
  state.records.put_record(map::make_relay_key("a"), map::encode_record(fb::RelayT{.name = "a", .address = "relay:9"}));
  state.records.put_record(map::make_relay_key("b"), "malformed");
  directory.update_from_map(state);
  directory.update_from_map({.epoch = 1});
  EXPECT_THAT(directory.list_candidates({}), ElementsAre(Endpoint{"relay", 9}));
  EXPECT_THAT(directory.list_candidates({{"relay", 9}}),
              ElementsAre(Endpoint{"configured", 102}, Endpoint{"added", 202}));
}

}  // namespace
}  // namespace clustermap::client

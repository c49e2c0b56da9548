#include "feed/publisher/host_addresses.h"

#include <gtest/gtest.h>

#include "map/keys.h"
#include "unit/publisher/publisher_fixture.h"

namespace clustermap::feed {
namespace {

// The instance "a" of the client "vm" is assigned to host0, and "b" has no location.
class HostAddressesTest : public testing::Test {
 protected:
  HostAddressesTest() {
    fb::ClientT client;
    client.name = "vm";
    client.public_keys = {0};
    client.locations.push_back(
        std::make_unique<fb::InstanceLocationT>(fb::InstanceLocationT{.instance_id = "a", .host = "host0"}));
    records.put_record(map::make_client_key("vm"), map::encode_record(client));
    put_daemon(0, "host0", "192.0.2.0");
    put_daemon(1, "host1", "192.0.2.1");
  }

  void put_daemon(uint32_t id, const std::string& host, const std::string& address, bool is_in = true) {
    const fb::DaemonT daemon{.id = id, .host = host, .rack = "rack", .is_in = is_in, .addresses = {address + ":6800"}};
    records.put_record(map::make_daemon_key(id), map::encode_record(daemon));
    addresses.record_write(records, map::make_daemon_key(id));
  }

  bool is_admitted(const std::string& address, const std::string& instance_id = "a") {
    const Identity identity{.name = "vm", .instance_id = instance_id, .address = {*map::parse_ip_address(address)}};
    return static_cast<bool>(addresses.check_source_address(records, identity));
  }

  RecordSet records;
  HostAddresses addresses;
};

TEST_F(HostAddressesTest, DeniesALocatedInstanceOnlyAtTheAddressOfAnotherHost) {
  put_daemon(2, "host2", "127.0.0.1");
  EXPECT_FALSE(is_admitted("192.0.2.1"));
  EXPECT_TRUE(is_admitted("192.0.2.1", "b"));
  for (const char* address : {"192.0.2.0", "192.0.2.9", "127.0.0.1"}) EXPECT_TRUE(is_admitted(address)) << address;
}

TEST_F(HostAddressesTest, FollowsTheDaemons) {
  EXPECT_TRUE(is_admitted("192.0.2.2"));
  put_daemon(1, "host1", "192.0.2.2");
  EXPECT_FALSE(is_admitted("192.0.2.2"));
  EXPECT_TRUE(is_admitted("192.0.2.1"));
  put_daemon(3, "host0", "192.0.2.2");
  EXPECT_TRUE(is_admitted("192.0.2.2"));
  put_daemon(3, "host0", "192.0.2.0");
  put_daemon(1, "host1", "192.0.2.2", /*is_in=*/false);
  EXPECT_TRUE(is_admitted("192.0.2.2"));
}

// The fixture's connections have the source address 0.0.0.0.
TEST_F(PublisherFixture, RefusesAnInstanceThatConnectsFromAnotherHost) {
  const fb::DaemonT daemon{.host = "host1", .rack = "rack", .up = true, .addresses = {"0.0.0.0:6800"}};
  state.records.put_record(map::make_daemon_key(0), map::encode_record(daemon));
  start_publisher();
  for (const std::string host : {"host0", "host1"}) {
    fb::ClientT client = map::unpack_record(*map::find_decoded<fb::Client>(state.records, map::make_client_key("vm")));
    client.locations.clear();
    client.locations.push_back(
        std::make_unique<fb::InstanceLocationT>(fb::InstanceLocationT{.instance_id = "boot", .host = host}));
    state.records.put_record(map::make_client_key("vm"), map::encode_record(client));
    const Connection& connection = send_hello();
    end_barriers(true);
    EXPECT_EQ(connection.events.back().disconnect().code(), host == "host0" ? "blocklisted" : "");
  }
}

}  // namespace
}  // namespace clustermap::feed

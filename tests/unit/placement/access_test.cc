#include "map/access.h"

#include <gtest/gtest.h>

#include "unit/placement/map_builder.h"

namespace clustermap::map {
namespace {

using namespace test;

TEST(AccessTest, BlocklistsAddressesAndRanges) {
  RecordSet records;
  const auto is_blocklisted = [&](const char* text) {
    return is_address_blocklisted(records, *parse_ip_address(text));
  };
  for (const char* address : {"10.0.0.1", "10.2.0.0/15", "2001:db8::/127"}) {
    put_object(records, fb::BlocklistEntryT{.address = address});
  }
  for (const char* text : {"10.0.0.1", "::ffff:10.3.255.255", "2001:db8::1"}) EXPECT_TRUE(is_blocklisted(text)) << text;
  for (const char* text : {"10.0.0.10", "10.4.0.0", "2001:db8::2"}) EXPECT_FALSE(is_blocklisted(text)) << text;
  records.put_record(make_address_blocklist_key("0.0.0.0/0"), "malformed");
  EXPECT_TRUE(is_blocklisted("10.4.0.0"));
  EXPECT_FALSE(is_blocklisted("2001:db8::2"));
}

TEST(AccessTest, MatchesOnlyWholeKeys) {
  const std::string keys = std::string(32, 'a') + std::string(32, 'b');
  RecordSet records;
  put_object(records, make_client("vm", keys, {}));
  EXPECT_TRUE(is_client_key(records, "vm", "1", keys.substr(0, 32)));
  EXPECT_TRUE(is_client_key(records, "vm", "1", keys.substr(32)));
  EXPECT_FALSE(is_client_key(records, "vm", "1", keys.substr(16, 32)));
  EXPECT_FALSE(is_client_key(records, "vm", "1", ""));

  fb::DaemonT daemon = make_daemon(0);
  put_object(records, daemon);
  EXPECT_FALSE(is_daemon_key(records, 0, ""));
  daemon.public_key.assign(32, 'a');
  put_object(records, daemon);
  EXPECT_TRUE(is_daemon_key(records, 0, keys.substr(0, 32)));
  EXPECT_FALSE(is_daemon_key(records, 0, keys.substr(32)));
}

TEST(AccessTest, MalformedClientDeniesOnlyItself) {
  RecordSet records;
  put_object(records, make_client("vm", std::string(32, 'a'), {{1, kReadAccess}, {4, kWriteAccess}}));
  records.put_record(make_client_key("other"), "malformed");
  EXPECT_EQ(get_pool_access(*find_decoded<fb::Client>(records, make_client_key("vm")), 4), kWriteAccess);
  EXPECT_EQ(get_pool_access(*find_decoded<fb::Client>(records, make_client_key("vm")), 2), 0U);
  EXPECT_TRUE(admits_instance(records, "vm", "1"));
  EXPECT_FALSE(admits_instance(records, "other", "1"));
  EXPECT_FALSE(is_client_key(records, "other", "1", std::string(32, 'a')));
}

}  // namespace
}  // namespace clustermap::map

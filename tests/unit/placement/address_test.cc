#include "map/address.h"

#include <gtest/gtest.h>

#include <random>

namespace clustermap::map {
namespace {

using namespace std::string_view_literals;
using Cases = std::initializer_list<std::pair<const char*, const char*>>;

TEST(AddressTest, FormatsRangesCanonically) {
  for (const auto& [text, expected] : Cases{{" 10.1.2.3\n", "10.1.2.3"},
                                            {"10.1.2.3/32", "10.1.2.3"},
                                            {"10.1.255.3/17", "10.1.128.0/17"},
                                            {"1.2.3.4/0", "0.0.0.0/0"},
                                            {"2001:0DB8:0:0:0:0:0:0001", "2001:db8::1"},
                                            {"[2001:db8::1]/64", "2001:db8::/64"},
                                            {"1:0:2:3:4:5:6:7", "1:0:2:3:4:5:6:7"},
                                            {"0:0:1:0:0:2:3:4", "::1:0:0:2:3:4"},
                                            {"1:0:0:2:0:0:0:3", "1:0:0:2::3"},
                                            {"::", "::"},
                                            {"::1.2.3.4", "::102:304"},
                                            {"::FFFF:10.1.2.3", "10.1.2.3"},
                                            {"::ffff:a01:203/120", "10.1.2.0/24"},
                                            {"::ffff:10.1.2.3/95", "::fffe:0:0/95"}}) {
    const auto range = parse_address_range(text);
    ASSERT_TRUE(range) << text;
    EXPECT_EQ(format_address_range(*range), expected);
  }
}

TEST(AddressTest, RejectsMalformedRanges) {
  for (const char* text : {"", " ", "/8", "host", "10.1.2", "10.1.2.256", "010.1.2.3", "10.1.2.3/", "10.1.2.3/33",
                           "10.1.2.3/-1", "10.1.2.3/65544", "10.1.2.3:80", "::1/129", "1::2::3", "[::1", "[:]"}) {
    EXPECT_FALSE(parse_address_range(text)) << text;
  }
  EXPECT_FALSE(parse_address_range("10.1.2.3\0x"sv));
  EXPECT_FALSE(parse_ip_address("10.1.2.0/24"));
}

TEST(AddressTest, ParsesSocketAddresses) {
  for (const auto& [text, expected] : Cases{{" 10.1.2.3:6800 ", "10.1.2.3:6800"},
                                            {"[2001:DB8:0::1]:65535", "[2001:db8::1]:65535"},
                                            {"[::ffff:10.1.2.3]:1", "10.1.2.3:1"}}) {
    const auto address = parse_socket_address(text);
    ASSERT_TRUE(address) << text;
    EXPECT_EQ(format_socket_address(*address), expected);
  }
  for (const char* text :
       {"", ":80", "10.1.2.3", "10.1.2.3:0", "10.1.2.3:65536", "::1:80", "[::1]", "[::1:80", "a:80"}) {
    EXPECT_FALSE(parse_socket_address(text)) << text;
  }
}

TEST(AddressTest, RangeContainsOnlyItsOwnFamilyAndPrefix) {
  const auto contains = [](const char* range, const char* address) {
    return contains_address(*parse_address_range(range), *parse_ip_address(address));
  };
  EXPECT_TRUE(contains("10.1.128.0/17", "::ffff:10.1.255.255"));
  EXPECT_FALSE(contains("10.1.128.0/17", "10.1.127.255"));
  EXPECT_TRUE(contains("::/0", "2001:db8::1"));
  EXPECT_FALSE(contains("::/0", "10.1.2.3"));
  EXPECT_FALSE(contains("0.0.0.0/0", "::1"));
}

TEST(AddressTest, ParsesItsOwnOutput) {
  std::mt19937 random(1);
  for (int iteration = 0; iteration < 10'000; ++iteration) {
    IpAddress address{.is_ipv6 = true};
    for (uint8_t& byte : address.bytes) byte = random() % 4 == 0 ? random() % 255 : 0;
    const AddressRange range = make_address_range(address, random() % 129);
    ASSERT_EQ(*parse_address_range(format_address_range(range)), range) << format_address_range(range);
  }
}

}  // namespace
}  // namespace clustermap::map

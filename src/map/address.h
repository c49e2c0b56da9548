#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

// IP addresses, CIDR ranges and IP:PORT pairs. The parsers ignore surrounding whitespace, accept brackets around an
// IPv6 address, convert an IPv4-mapped address to IPv4, and return `invalid_argument` without a field name.
// The formatters return the canonical text (RFC 5952 for IPv6), which record keys contain.
namespace clustermap::map {

struct IpAddress {
  bool is_ipv6 = false;
  std::array<uint8_t, 16> bytes{};  // Network byte order; IPv4 uses the first 4.

  uint32_t get_bit_count() const { return is_ipv6 ? 128 : 32; }
  bool operator==(const IpAddress&) const = default;
};

struct AddressRange {
  IpAddress network;  // The bits after the prefix are zero.
  uint32_t prefix_length = 0;

  bool operator==(const AddressRange&) const = default;
};

struct SocketAddress {
  IpAddress ip;
  uint16_t port = 0;

  bool operator==(const SocketAddress&) const = default;
};

Result<IpAddress> parse_ip_address(std::string_view text);
// Accepts IP and IP/PREFIX_LENGTH, and clears the bits after the prefix.
Result<AddressRange> parse_address_range(std::string_view text);
// Accepts IPV4:PORT and [IPV6]:PORT, with a port from 1 to 65535.
Result<SocketAddress> parse_socket_address(std::string_view text);

std::string format_ip_address(const IpAddress& address);
// Omits the prefix length if the range is a single address.
std::string format_address_range(const AddressRange& range);
std::string format_socket_address(const SocketAddress& address);

// Returns the range around `address`. `prefix_length` must not exceed address.get_bit_count().
AddressRange make_address_range(const IpAddress& address, uint32_t prefix_length);
// An IPv6 range contains no IPv4 address.
bool contains_address(const AddressRange& range, const IpAddress& address);

}  // namespace clustermap::map

#include "map/address.h"

#include <arpa/inet.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <span>

namespace clustermap::map {
namespace {

constexpr std::array<uint8_t, 12> kIpv4MappedPrefix = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff};
constexpr uint32_t kIpv4MappedPrefixLength = 96;

Error make_syntax_error(std::string_view expected) {
  return {.code = ErrorCode::kInvalidArgument, .message = "expected " + std::string(expected)};
}

std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n";
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhitespace) + 1);
}

std::optional<uint16_t> parse_decimal(std::string_view text) {
  uint16_t number = 0;
  const auto result = std::from_chars(text.data(), text.data() + text.size(), number);
  if (result.ec != std::errc() || result.ptr != text.data() + text.size()) return std::nullopt;
  return number;
}

// Leaves an IPv4-mapped address as IPv6.
std::optional<IpAddress> parse_literal(std::string_view text) {
  IpAddress address{.is_ipv6 = text.find(':') != std::string_view::npos};
  if (address.is_ipv6 && text.starts_with('[') && text.ends_with(']')) text = text.substr(1, text.size() - 2);
  if (text.find('\0') != std::string_view::npos) return std::nullopt;
  const int family = address.is_ipv6 ? AF_INET6 : AF_INET;
  if (inet_pton(family, std::string(text).c_str(), address.bytes.data()) != 1) return std::nullopt;
  return address;
}

AddressRange unmap_ipv4(const AddressRange& range) {
  const auto& bytes = range.network.bytes;
  if (!std::equal(kIpv4MappedPrefix.begin(), kIpv4MappedPrefix.end(), bytes.begin())) return range;
  return {.network = {.bytes = {bytes[12], bytes[13], bytes[14], bytes[15]}},
          .prefix_length = range.prefix_length - kIpv4MappedPrefixLength};
}

template <typename Number>
std::string join_numbers(std::span<const Number> numbers, char separator, int base) {
  std::string text;
  for (const Number number : numbers) {
    if (!text.empty()) text += separator;
    std::array<char, 4> digits{};
    text.append(digits.data(), std::to_chars(digits.data(), digits.data() + digits.size(), number, base).ptr);
  }
  return text;
}

// inet_ntop is unsuitable for record keys: the output of glibc differs from that of the module's libc.
std::string format_ipv6(const IpAddress& address) {
  std::array<uint16_t, 8> storage{};
  size_t zero_count = 0;
  size_t longest_zero_count = 0;
  size_t longest_zero_end = 0;
  for (size_t index = 0; index < storage.size(); ++index) {
    storage[index] = static_cast<uint16_t>(address.bytes[2 * index] << 8 | address.bytes[2 * index + 1]);
    zero_count = storage[index] == 0 ? zero_count + 1 : 0;
    if (zero_count > longest_zero_count) {
      longest_zero_count = zero_count;
      longest_zero_end = index + 1;
    }
  }
  const std::span<const uint16_t> groups = storage;
  if (longest_zero_count < 2) return join_numbers(groups, ':', 16);
  return join_numbers(groups.first(longest_zero_end - longest_zero_count), ':', 16) +
         "::" + join_numbers(groups.subspan(longest_zero_end), ':', 16);
}

}  // namespace

Result<IpAddress> parse_ip_address(std::string_view text) {
  const auto address = parse_literal(trim_whitespace(text));
  if (!address) return make_syntax_error("an IP address, such as 192.0.2.7 or 2001:db8::7");
  return unmap_ipv4({*address, address->get_bit_count()}).network;
}

Result<AddressRange> parse_address_range(std::string_view text) {
  text = trim_whitespace(text);
  const size_t slash_index = text.find('/');
  const auto address = parse_literal(text.substr(0, slash_index));
  if (!address) return make_syntax_error("an IP address or a CIDR range, such as 192.0.2.7 or 2001:db8::/64");
  const uint32_t bit_count = address->get_bit_count();
  if (slash_index == std::string_view::npos) return unmap_ipv4({*address, bit_count});
  const auto prefix_length = parse_decimal(text.substr(slash_index + 1));
  if (!prefix_length || *prefix_length > bit_count) {
    return make_syntax_error("a prefix length from 0 to " + std::to_string(bit_count) + " after '/'");
  }
  return unmap_ipv4(make_address_range(*address, *prefix_length));
}

Result<SocketAddress> parse_socket_address(std::string_view text) {
  text = trim_whitespace(text);
  const size_t colon_index = text.find(':', text.starts_with('[') ? text.find(']') : 0);
  const auto ip = parse_ip_address(text.substr(0, colon_index));
  if (!ip || colon_index == std::string_view::npos) {
    return make_syntax_error("IP:PORT, such as 192.0.2.7:6800 or [2001:db8::7]:6800");
  }
  const auto port = parse_decimal(text.substr(colon_index + 1));
  if (!port || *port == 0) return make_syntax_error("a port from 1 to 65535 after ':'");
  return SocketAddress{*ip, *port};
}

std::string format_ip_address(const IpAddress& address) {
  return address.is_ipv6 ? format_ipv6(address) : join_numbers(std::span(address.bytes.data(), 4), '.', 10);
}

std::string format_address_range(const AddressRange& range) {
  std::string text = format_ip_address(range.network);
  if (range.prefix_length < range.network.get_bit_count()) text.append("/").append(std::to_string(range.prefix_length));
  return text;
}

std::string format_socket_address(const SocketAddress& address) {
  const std::string ip = format_ip_address(address.ip);
  return (address.ip.is_ipv6 ? "[" + ip + "]" : ip) + ":" + std::to_string(address.port);
}

AddressRange make_address_range(const IpAddress& address, uint32_t prefix_length) {
  AddressRange range{address, prefix_length};
  uint32_t remaining_bit_count = prefix_length;
  for (uint8_t& byte : range.network.bytes) {
    const uint32_t kept_bit_count = std::min(remaining_bit_count, 8U);
    byte &= 0xff00U >> kept_bit_count;
    remaining_bit_count -= kept_bit_count;
  }
  return range;
}

bool contains_address(const AddressRange& range, const IpAddress& address) {
  return range.network.is_ipv6 == address.is_ipv6 && make_address_range(address, range.prefix_length) == range;
}

}  // namespace clustermap::map

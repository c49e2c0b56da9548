#include "net/socket_address.h"

#include <arpa/inet.h>

#include <array>
#include <cstring>

namespace clustermap::net {

SocketAddress::SocketAddress(const sockaddr& address) {
  std::memcpy(&storage_, &address, address.sa_family == AF_INET ? sizeof storage_.ipv4 : sizeof storage_.ipv6);
  if (get_family() == AF_INET6 && IN6_IS_ADDR_V4MAPPED(&storage_.ipv6.sin6_addr)) {
    storage_.ipv4 = {AF_INET, storage_.ipv6.sin6_port, {storage_.ipv6.sin6_addr.s6_addr32[3]}, {}};
  }
}

std::string SocketAddress::format_host() const {
  std::array<char, INET6_ADDRSTRLEN> text{};
  const void* bytes = &storage_.ipv6.sin6_addr;
  if (get_family() == AF_INET) bytes = &storage_.ipv4.sin_addr;
  return inet_ntop(get_family(), bytes, text.data(), text.size());
}

// The port has the same offset in both families.
void SocketAddress::set_port(uint16_t port) { storage_.ipv6.sin6_port = htons(port); }

bool SocketAddress::operator==(const SocketAddress& other) const {
  return std::memcmp(get_pointer(), other.get_pointer(), get_size()) == 0;
}

std::optional<SocketAddress> parse_socket_address(const std::string& ip_address, uint16_t port) {
  if (sockaddr_in ipv4{AF_INET, htons(port), {}, {}}; inet_pton(AF_INET, ip_address.c_str(), &ipv4.sin_addr) == 1) {
    return SocketAddress(reinterpret_cast<const sockaddr&>(ipv4));
  }
  if (sockaddr_in6 ipv6{AF_INET6, htons(port), 0, {}, 0};
      inet_pton(AF_INET6, ip_address.c_str(), &ipv6.sin6_addr) == 1) {
    return SocketAddress(reinterpret_cast<const sockaddr&>(ipv6));
  }
  return std::nullopt;
}

}  // namespace clustermap::net

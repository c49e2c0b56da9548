#pragma once

#include <netinet/in.h>

#include <optional>
#include <string>

namespace clustermap::net {

// An IPv4 or IPv6 address with a port.
class SocketAddress {
 public:
  // `address` has the family AF_INET or AF_INET6. An IPv4-mapped IPv6 address becomes the IPv4 address.
  explicit SocketAddress(const sockaddr& address);

  int get_family() const { return storage_.ipv6.sin6_family; }
  const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&storage_); }
  socklen_t get_size() const { return get_family() == AF_INET ? sizeof storage_.ipv4 : sizeof storage_.ipv6; }
  std::string format_host() const;
  void set_port(uint16_t port);

  bool operator==(const SocketAddress& other) const;

 private:
  union {
    sockaddr_in6 ipv6;
    sockaddr_in ipv4;
  } storage_{};
};

// Returns nullopt unless `ip_address` is an IPv4 or IPv6 address without brackets.
std::optional<SocketAddress> parse_socket_address(const std::string& ip_address, uint16_t port = 0);

}  // namespace clustermap::net

#include "agent/local_address.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <cerrno>
#include <cstring>

#include "os/descriptors.h"

namespace clustermap::agent {
namespace {

// Connecting a UDP socket sends nothing. The kernel selects the destination as the source only if it is the host's own.
template <typename SocketAddress, typename Address>
bool is_own_source(SocketAddress destination, Address SocketAddress::* field, const map::IpAddress& address) {
  std::memcpy(&(destination.*field), address.bytes.data(), sizeof(Address));
  const int descriptor = socket(address.is_ipv6 ? AF_INET6 : AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return errno != EAFNOSUPPORT;
  const UniqueDescriptor owner(descriptor);
  if (connect(descriptor, reinterpret_cast<const sockaddr*>(&destination), sizeof destination) != 0) {
    return errno != ENETUNREACH && errno != EHOSTUNREACH;
  }
  SocketAddress source{};
  socklen_t size = sizeof source;
  return getsockname(descriptor, reinterpret_cast<sockaddr*>(&source), &size) != 0 ||
         std::memcmp(&(source.*field), address.bytes.data(), sizeof(Address)) == 0;
}

}  // namespace

// getifaddrs() would need AF_NETLINK, which the agent's unit forbids.
bool is_local_address(const map::IpAddress& address) {
  return address.is_ipv6 ? is_own_source(sockaddr_in6{.sin6_family = AF_INET6}, &sockaddr_in6::sin6_addr, address)
                         : is_own_source(sockaddr_in{.sin_family = AF_INET}, &sockaddr_in::sin_addr, address);
}

}  // namespace clustermap::agent

#include "agent/local_address.h"

#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <vector>

#include "os/descriptors.h"

namespace clustermap::agent {
namespace {

// Lists the addresses, because the kernel selects the primary address of a subnet as the source for a secondary one.
bool has_ipv4_address(int descriptor, const map::IpAddress& address) {
  ifconf list{};
  if (ioctl(descriptor, SIOCGIFCONF, &list) != 0) return true;
  // The spare entry shows whether the list has grown since the first call, and may be truncated.
  std::vector<ifreq> entries(list.ifc_len / sizeof(ifreq) + 1);
  list.ifc_len = static_cast<int>(entries.size() * sizeof(ifreq));
  list.ifc_req = entries.data();
  if (ioctl(descriptor, SIOCGIFCONF, &list) != 0 || list.ifc_len / sizeof(ifreq) == entries.size()) return true;
  entries.resize(list.ifc_len / sizeof(ifreq));
  return std::ranges::any_of(entries, [&](const ifreq& entry) {
    sockaddr_in local{};
    std::memcpy(&local, &entry.ifr_addr, sizeof local);
    return std::memcmp(&local.sin_addr, address.bytes.data(), sizeof local.sin_addr) == 0;
  });
}

// Connecting a UDP socket sends nothing. The kernel selects the destination as the source only if it is the host's own.
bool has_ipv6_address(int descriptor, const map::IpAddress& address) {
  sockaddr_in6 destination{.sin6_family = AF_INET6};
  std::memcpy(&destination.sin6_addr, address.bytes.data(), sizeof(in6_addr));
  if (connect(descriptor, reinterpret_cast<const sockaddr*>(&destination), sizeof destination) != 0) {
    return errno != ENETUNREACH && errno != EHOSTUNREACH;
  }
  sockaddr_in6 source{};
  socklen_t size = sizeof source;
  return getsockname(descriptor, reinterpret_cast<sockaddr*>(&source), &size) != 0 ||
         std::memcmp(&source.sin6_addr, address.bytes.data(), sizeof(in6_addr)) == 0;
}

}  // namespace

// getifaddrs() would need AF_NETLINK, which the agent's unit forbids.
bool is_local_address(const map::IpAddress& address) {
  const int descriptor = socket(address.is_ipv6 ? AF_INET6 : AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  if (descriptor < 0) return errno != EAFNOSUPPORT;
  const UniqueDescriptor owner(descriptor);
  return address.is_ipv6 ? has_ipv6_address(descriptor, address) : has_ipv4_address(descriptor, address);
}

}  // namespace clustermap::agent

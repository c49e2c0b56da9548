#include "net/local_peer.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <string>

namespace clustermap::net {
namespace {

// Returns the 4 or 16 bytes of the IP address that `get_name`, getsockname() or getpeername(), yields.
std::string read_ip_address(auto get_name, int descriptor) {
  sockaddr_storage storage{};
  socklen_t size = sizeof storage;
  get_name(descriptor, reinterpret_cast<sockaddr*>(&storage), &size);
  if (storage.ss_family == AF_INET) {
    return {reinterpret_cast<const char*>(&reinterpret_cast<const sockaddr_in&>(storage).sin_addr), sizeof(in_addr)};
  }
  const in6_addr& address = reinterpret_cast<const sockaddr_in6&>(storage).sin6_addr;
  const std::string bytes(reinterpret_cast<const char*>(&address), sizeof address);
  return IN6_IS_ADDR_V4MAPPED(&address) ? bytes.substr(sizeof address - sizeof(in_addr)) : bytes;
}

}  // namespace

// A connection within one machine has a loopback peer, or by default the same address at both ends.
bool has_local_peer(int descriptor) {
  const std::string peer = read_ip_address(::getpeername, descriptor);
  return (peer.size() == sizeof(in_addr) && peer[0] == IN_LOOPBACKNET) ||
         peer == read_ip_address(::getsockname, descriptor);
}

}  // namespace clustermap::net

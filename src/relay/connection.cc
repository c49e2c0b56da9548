#include "relay/connection.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace clustermap::relay {

feed::Duration Connection::get_min_round_trip_time() const {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(socket.get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return std::chrono::microseconds(info.tcpi_min_rtt);
}

void Connection::end_output() const { ::shutdown(socket.get_descriptor(), SHUT_WR); }

}  // namespace clustermap::relay

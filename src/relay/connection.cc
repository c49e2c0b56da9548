#include "relay/connection.h"

#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

namespace clustermap::relay {
namespace {

tcp_info read_tcp_info(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

std::optional<bool> Connection::sample_loss(feed::Duration time_since_write) {
  const tcp_info info = read_tcp_info(socket.get_descriptor());
  // Without an acknowledgement since the last write, the peer may have failed, which is no sign of congestion.
  if (std::chrono::milliseconds(info.tcpi_last_ack_recv) > time_since_write && info.tcpi_unacked > 0) {
    return std::nullopt;
  }
  // A retransmission that the peer reports as a duplicate followed a late acknowledgement, not a loss.
  const int64_t count = int64_t{info.tcpi_total_retrans} - info.tcpi_dsack_dups;
  const std::optional<int64_t> previous_count = std::exchange(loss_count, count);
  return previous_count ? std::optional(count > *previous_count) : std::nullopt;
}

bool Connection::has_unacknowledged_bytes() const {
  int byte_count = 0;
  ::ioctl(socket.get_descriptor(), SIOCOUTQ, &byte_count);
  return byte_count > 0;
}

feed::Duration Connection::measure_queueing_delay() const {
  const tcp_info info = read_tcp_info(socket.get_descriptor());
  return std::chrono::microseconds(info.tcpi_rtt - std::min(info.tcpi_rtt, info.tcpi_min_rtt));
}

void Connection::end_output() const { ::shutdown(socket.get_descriptor(), SHUT_WR); }

}  // namespace clustermap::relay

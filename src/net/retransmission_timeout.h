#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

namespace clustermap::net {

// After seconds of congestion, TCP waits about as long again before it retransmits on a link that has recovered. This
// bounds the wait of the socket `descriptor`, or of those that it accepts. It has no effect before Linux 6.15, where a
// subscriber recovers by its failover alone.
inline void limit_retransmission_timeout(int descriptor) {
  constexpr int kTcpRtoMaxMs = 44;  // TCP_RTO_MAX_MS, which older headers lack.
  constexpr int kMaxTimeoutMs = 2000;
  setsockopt(descriptor, IPPROTO_TCP, kTcpRtoMaxMs, &kMaxTimeoutMs, sizeof kMaxTimeoutMs);
}

}  // namespace clustermap::net

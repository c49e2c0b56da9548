#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

namespace clustermap {

inline constexpr uint32_t kSubscriberProtocolVersion = 2;
// The size limits of a SubscriberRequest, and of one from an admitted agent or relay.
inline constexpr size_t kMaxSubscriberRequestBytes = 4 << 10;
inline constexpr size_t kMaxDownstreamReportBytes = 64 << 10;
// The subscribers that an agent may report, and all connections of a rack's relay to one process.
inline constexpr size_t kMaxAgentSessions = 4096;
inline constexpr size_t kMaxRackSessions = 1 << 17;
// The statuses of this many agents fit into one report.
inline constexpr int kMaxAgentsPerReport = 200;
inline constexpr size_t kMaxReleaseBytes = 32;

// The ALPN list of the TLS ClientHello of a daemon, an agent or a relay. It lets a busy relay serve that handshake
// first, and grants nothing.
inline constexpr std::string_view kDaemonAlpnList = "\021clustermap-daemon";

// See Heartbeat.overdue_epoch.
inline constexpr std::chrono::milliseconds kOverdueAge{125};

// The bytes that SignedHello.signature covers. `channel_binding` has 32 bytes.
inline std::string make_signed_hello_message(std::string_view channel_binding, std::string_view encoded_hello) {
  return std::string("clustermap subscriber v2").append(channel_binding).append(encoded_hello);
}

}  // namespace clustermap

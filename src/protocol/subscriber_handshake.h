#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace clustermap {

inline constexpr uint32_t kSubscriberProtocolVersion = 1;

// The ALPN list of a daemon's TLS ClientHello. It lets a busy relay serve that handshake first, and grants nothing.
inline constexpr std::string_view kDaemonAlpnList = "\021clustermap-daemon";

// The bytes that SubscriberHello.signature covers.
inline std::string make_signed_message(std::string_view cluster_id, std::string_view challenge) {
  return std::string("clustermap subscriber v1").append(cluster_id).append(challenge);
}

}  // namespace clustermap

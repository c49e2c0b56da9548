#pragma once

#include <string_view>

namespace clustermap {

// The ALPN list of a daemon's TLS ClientHello. It lets a busy relay serve that handshake first, and grants nothing.
inline constexpr std::string_view kDaemonAlpnList = "\021clustermap-daemon";

}  // namespace clustermap

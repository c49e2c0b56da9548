#pragma once

#include <chrono>
#include <cstddef>

#include "config/config.h"
#include "feed/publisher/context.h"

namespace clustermap::relay {

// The table [relay]; see docs/relays.md. Limits apply to each process.
struct Settings {
  int process_count = 0;
  feed::PublisherSettings publisher;
  size_t max_handshakes = 0;
  std::chrono::milliseconds handshake_timeout{};
  std::chrono::milliseconds stall_timeout{};
};

// Throws std::runtime_error for an unknown or out-of-range setting.
Settings load_settings(const NodeConfig& config);

}  // namespace clustermap::relay

#pragma once

#include <chrono>
#include <cstddef>

#include "config/config.h"

namespace clustermap::relay {

// The table [relay]; see docs/relays.md. Limits apply to each process.
struct Settings {
  int process_count = 0;
  size_t max_subscribers = 0;
  size_t max_handshakes = 0;
  size_t history_bytes = 0;
  std::chrono::milliseconds daemon_interval{};
  std::chrono::milliseconds client_interval{};
  int64_t pacing_percent = 0;
  double catch_up_bytes_per_second = 0;
  std::chrono::milliseconds handshake_timeout{};
  std::chrono::milliseconds stall_timeout{};
};

// Throws std::runtime_error for an unknown or out-of-range setting.
Settings load_settings(const NodeConfig& config);

}  // namespace clustermap::relay

#pragma once

#include <chrono>

#include "config/config.h"

namespace clustermap::gateway {

// The table [gateway] of config.toml. docs/rest-api.md describes each setting.
struct Settings {
  size_t worker_count;
  size_t max_connections;
  std::chrono::milliseconds request_timeout;
  std::chrono::milliseconds idle_timeout;
};

// Throws std::runtime_error for an unknown or out-of-range setting.
Settings load_settings(RoleSettings table);

}  // namespace clustermap::gateway

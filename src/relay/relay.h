#pragma once

#include "config/config.h"

namespace clustermap::relay {

// The number of relay processes that share the node's port.
// Throws std::runtime_error if [relay] has an unknown or out-of-range setting.
int get_process_count(const NodeConfig& config);

// Empty, or a path without which only the first of those processes is needed. By default the relay of a rack has one
// process, because it shares an ordinary host; the first one creates it when the map gives it no rack.
std::filesystem::path get_scale_out_marker(const NodeConfig& config);

// Runs one relay process until SIGTERM and returns the exit status.
int run_relay(const NodeConfig& config);

}  // namespace clustermap::relay

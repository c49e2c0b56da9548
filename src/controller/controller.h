#pragma once

#include "config/config.h"

namespace clustermap::controller {

// Throws std::runtime_error if [controller] has an unknown or out-of-range setting.
void check_settings(const NodeConfig& config);

// Runs until SIGTERM and returns the exit status. Every member runs one; only the leader's submits commands.
int run_controller(const NodeConfig& config);

}  // namespace clustermap::controller

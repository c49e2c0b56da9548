#pragma once

#include <string_view>

#include "config/config.h"

namespace clustermap::gateway {

// Throws std::runtime_error if [gateway] has an unknown or out-of-range setting.
void check_settings(const NodeConfig& config);

// Runs until SIGTERM and returns the exit status. `offered_wasm` is the module that finalization activates.
int run_gateway(const NodeConfig& config, std::string_view offered_wasm);

}  // namespace clustermap::gateway

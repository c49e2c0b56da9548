#pragma once

#include <string>

#include "config/config.h"
#include "protocol/epoch.pb.h"

namespace clustermap::replica {

// Throws std::runtime_error if [replica] has an unknown or out-of-range setting.
void check_settings(const NodeConfig& config);

// Runs until SIGTERM, on which a leader first transfers leadership. Returns the exit status.
// `offered_module_hash` is hexadecimal. The first leader of a new cluster commits `bootstrap_writes` as epoch 1.
int run_replica(const NodeConfig& config, const std::string& offered_module_hash, const pb::WriteSet& bootstrap_writes);

}  // namespace clustermap::replica

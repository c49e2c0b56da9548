#pragma once

#include <string>
#include <vector>

#include "config/config.h"

// Commands over a running member's Unix socket, which need no token. They throw std::runtime_error unless applied.
namespace clustermap::server {

// Creates an admin token called `name` and returns its secret.
std::string create_admin_token(const NodeConfig& config, const std::string& name);

// Writes records without the module and returns the epoch that holds them. An assignment is KEY=BASE64.
EpochNumber repair_records(const NodeConfig& config, const std::vector<std::string>& assignments,
                           const std::vector<std::string>& deleted_keys);

}  // namespace clustermap::server

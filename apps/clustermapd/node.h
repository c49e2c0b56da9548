#pragma once

#include <filesystem>
#include <string>

#include "config/config.h"

// The long-running processes of a member or a relay.
namespace clustermap::server {

// Holds the node's lock until this process ends. Throws std::runtime_error if the node is running.
void lock_node(const NodeConfig& config);
void lock_node(const std::filesystem::path& directory);

// Supervises all roles of the node.
void run_node(const NodeConfig& config);

// Runs one role under run_node and returns its exit status.
int run_role(const NodeConfig& config, const std::string& role);

// Runs every member of `directory`, after creating five on loopback from `base_port` if there are none.
// With `base_port` 0, it selects unused ports.
void run_development_cluster(const std::filesystem::path& directory, uint16_t base_port);

}  // namespace clustermap::server

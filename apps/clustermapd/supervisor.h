#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "net/endpoint.h"

namespace clustermap::server {

struct ChildSpecification {
  std::string role;
  std::vector<std::string> arguments;
  std::filesystem::path required_path{};  // Unless empty, the child is first started when this exists.
};

// Runs each child, and restarts it with capped backoff whenever it exits, until SIGINT or SIGTERM.
// Kills a child that has passed its inherited descriptor to net::enable_heartbeats() when its heartbeats stop.
// Keeps the number of restarts by role in `restart_counts_file`, unless that is empty.
// Notifies the service manager once all of `endpoints` accept connections.
void supervise_children(const std::vector<ChildSpecification>& specifications,
                        const std::filesystem::path& restart_counts_file, std::vector<net::Endpoint> endpoints = {});

}  // namespace clustermap::server

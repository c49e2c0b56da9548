#pragma once

#include <CLI/CLI.hpp>

namespace clustermap::server {

// For `clustermapd agent` and for `clustermap-agent`, which has none of a member's libraries.
void define_agent_command(CLI::App& command);

}  // namespace clustermap::server

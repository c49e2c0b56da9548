#pragma once

#include <CLI/CLI.hpp>

namespace clustermap::server {

void add_agent_command(CLI::App& app);

}  // namespace clustermap::server

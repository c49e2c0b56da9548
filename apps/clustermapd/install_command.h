#pragma once

#include <CLI/CLI.hpp>

namespace clustermap::server {

// Adds `install`, which replaces a node's files with those of a tar archive, each atomically and durably.
void add_install_command(CLI::App& app);

}  // namespace clustermap::server

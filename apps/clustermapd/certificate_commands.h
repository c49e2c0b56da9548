#pragma once

#include <CLI/CLI.hpp>

namespace clustermap::server {

// Adds the subcommands `certificate` and `ca`.
void add_certificate_commands(CLI::App& app);

}  // namespace clustermap::server

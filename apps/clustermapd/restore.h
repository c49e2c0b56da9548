#pragma once

#include <CLI/App.hpp>

namespace clustermap::server {

// Adds `restore` to `backup`. It starts a new generation on one stopped member, and prints a summary as JSON.
void add_restore_command(CLI::App& backup);

}  // namespace clustermap::server

#pragma once

#include <CLI/CLI.hpp>

namespace clustermap::server {

// Adds `member export` and `member adopt`, which work on the directory of a stopped member.
void add_member_commands(CLI::App& app);

}  // namespace clustermap::server

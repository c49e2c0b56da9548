#pragma once

#include <CLI/CLI.hpp>

#include "cluster_directory.h"

namespace clustermap::server {

void add_external_ca_option(CLI::App& command, CertificateOptions& options);

// Adds the subcommands `certificate` and `ca`.
void add_certificate_commands(CLI::App& app);

}  // namespace clustermap::server

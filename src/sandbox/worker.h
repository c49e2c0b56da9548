#pragma once

#include <filesystem>

#include "sandbox/embedded_module.h"

namespace clustermap::sandbox {

// Serves WorkerRequest frames on the socket `descriptor` until it closes. Returns the exit status.
int run_worker(int descriptor, const std::filesystem::path& module_directory, const EmbeddedModule& embedded_module);

}  // namespace clustermap::sandbox

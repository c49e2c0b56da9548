#pragma once

#include <filesystem>

#include "sandbox/embedded_module.h"
#include "sandbox/executor.h"

namespace clustermap::sandbox {

// Runs a worker's zygote (see protocol/worker.proto) for the WorkerClient at the other end of the socket `descriptor`.
// The process must have no other thread. It exits when the socket closes, without running exit handlers, whose system
// calls are forbidden by then. With an empty `module_directory`, no module is kept.
[[noreturn]] int run_worker(int descriptor, const std::filesystem::path& module_directory,
                            const EmbeddedModule& embedded_module, WriteCheck* write_check = nullptr);

}  // namespace clustermap::sandbox

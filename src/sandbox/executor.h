#pragma once

#include "sandbox/invoker.h"

namespace clustermap::sandbox {

// Confines this process and serves an executor's requests on the socket `descriptor`, the only one besides the standard
// streams that stays open.
[[noreturn]] void run_executor(int descriptor, Invoker& invoker, WriteCheckRunner& check_runner);

}  // namespace clustermap::sandbox

#pragma once

#include "sandbox/invoker.h"

namespace clustermap::sandbox {

// Runs the native code that would process the writes of a command after their commit, to see whether it returns. A
// crash, an exception or an endless loop is a fault of the executor, so the command is rejected. It is confined too.
using WriteCheck = void (*)(const Writes& writes);

// Confines this process and serves an executor's requests on the socket `descriptor`, the only one besides the standard
// streams that stays open. `check_writes` may be null.
[[noreturn]] void run_executor(int descriptor, Invoker& invoker, WriteCheck check_writes);

}  // namespace clustermap::sandbox

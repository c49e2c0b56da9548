#pragma once

#include <sys/types.h>

#include <chrono>
#include <functional>

namespace clustermap::os {

// Calls fork() on a new thread, so that a pthread_atfork() handler blocks the caller for at most `timeout`. The child
// calls `run_child` and exits. Returns its process id, or -1 and sets errno. After ETIMEDOUT the thread completes the
// fork() when it can, and reaps the child itself.
pid_t fork_on_thread(const std::function<void()>& run_child, std::chrono::nanoseconds timeout);

}  // namespace clustermap::os

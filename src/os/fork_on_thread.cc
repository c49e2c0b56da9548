#include "os/fork_on_thread.h"

#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <thread>

#include "os/signal_blocker.h"

namespace clustermap::os {
namespace {

struct ForkRequest {
  std::atomic<bool> is_closed = false;  // By the return of fork() or by the timeout, whichever is first.
  std::promise<pid_t> result;           // A process id, or a negated errno.
};

// `run_child` is valid only until the request is closed.
void serve_request(const std::shared_ptr<ForkRequest>& request, const std::function<void()>* run_child) {
  const pid_t process_id = fork();
  if (process_id == 0) {
    if (!request->is_closed) (*run_child)();
    _exit(0);
  }
  const pid_t result = process_id < 0 ? -errno : process_id;
  const bool has_timed_out = request->is_closed.exchange(true);
  request->result.set_value(result);
  // The exit of this thread would send the child its PR_SET_PDEATHSIG.
  siginfo_t info{};
  if (process_id > 0) TEMP_FAILURE_RETRY(waitid(P_PID, process_id, &info, WEXITED | (has_timed_out ? 0 : WNOWAIT)));
}

pid_t request_fork(const std::function<void()>& run_child, std::chrono::nanoseconds timeout) try {
  const auto request = std::make_shared<ForkRequest>();
  std::future<pid_t> result = request->result.get_future();
  {
    const SignalBlocker signal_blocker;
    std::thread(serve_request, request, &run_child).detach();
  }
  result.wait_for(timeout);
  return request->is_closed.exchange(true) ? result.get() : -ETIMEDOUT;
} catch (const std::system_error&) {
  return -EAGAIN;
}

}  // namespace

pid_t fork_on_thread(const std::function<void()>& run_child, std::chrono::nanoseconds timeout) {
  const pid_t result = request_fork(run_child, timeout);
  if (result > 0) return result;
  errno = -result;
  return -1;
}

}  // namespace clustermap::os

#include "client/index/crash_guard.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <system_error>
#include <tuple>

#include "os/fork_on_thread.h"

namespace clustermap::client {
namespace {

using namespace std::chrono_literals;

// The longest step, which indexes a map at the budget, takes well under a second.
constexpr itimerval kCpuLimit{.it_value = {.tv_sec = 10}};
constexpr auto kExitCheckInterval = 100ms;
constexpr int kStallCheckCount = 3;
// For each kExitCheckInterval. A child that waits for a lock of tcmalloc wakes up to poll it.
constexpr auto kMaxIdleCpuTime = 2ms;
// fork() takes up to 150 ms for each GiB of the application.
constexpr auto kForkTimeout = 10s;

// The application's handlers must not run in the child.
void restore_default_signals() {
  sigset_t blocked_signals;
  sigfillset(&blocked_signals);
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGABRT, SIGALRM, SIGVTALRM}) {
    std::signal(signal_number, SIG_DFL);
    sigdelset(&blocked_signals, signal_number);
  }
  pthread_sigmask(SIG_SETMASK, &blocked_signals, nullptr);
}

[[noreturn]] void run_child(const CrashGuard::Trial& trial, int result_descriptor) noexcept {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  prctl(PR_SET_DUMPABLE, 0);
  // A socket or a file lock that the application closes must not stay open here.
  syscall(SYS_close_range, 0, result_descriptor - 1, 0);
  syscall(SYS_close_range, result_descriptor + 1, ~0U, 0);
  restore_default_signals();
  const auto timeout = std::chrono::ceil<std::chrono::seconds>(trial.deadline - net::Clock::now());
  alarm(std::clamp(timeout, 1s, kMaxTrialDuration).count());
  do {
    setitimer(ITIMER_VIRTUAL, &kCpuLimit, nullptr);
  } while (trial.run_step());
  std::ignore = write(result_descriptor, "", 1);
  _exit(0);
}

// Returns the child's process id, or -1 and sets errno.
pid_t fork_child(const CrashGuard::Trial& trial, int result_descriptor, bool runs_fork_handlers) {
  if (runs_fork_handlers) {
    return os::fork_on_thread([&] { run_child(trial, result_descriptor); },
                              std::min<net::Clock::duration>(kForkTimeout, trial.deadline - net::Clock::now()));
  }
  const pid_t process_id = _Fork();
  if (process_id == 0) run_child(trial, result_descriptor);
  return process_id;
}

// For a call that has just set errno.
Error make_start_error(const char* function_name) {
  const std::string reason = std::generic_category().message(errno);
  return {ErrorCode::kUnavailable,
          fmt::format("it must be tried in a child process, but {} failed: {}", function_name, reason)};
}

}  // namespace

void CrashGuard::cancel_trials() {
  start_timer_.cancel();
  waiting_trials_.clear();
  for (const Child& child : children_) {
    // The application may have reaped the child, or this process may be the result of its own fork().
    if (waitpid(child.process_id, nullptr, WNOHANG) == 0) kill(child.process_id, SIGKILL);
    release_child(child);
  }
  children_.clear();
}

void CrashGuard::add_trial(Trial trial) {
  if (waiting_trials_.empty()) start_timer_.start_at(net::Clock::now(), [this] { start_next_trial(); });
  waiting_trials_.push_back(std::move(trial));
}

void CrashGuard::start_next_trial() {
  if (waiting_trials_.empty()) return;  // add_trial() has started the timer, and then lacked memory.
  const Trial trial = std::move(waiting_trials_.front());
  waiting_trials_.pop_front();
  const net::Clock::time_point start_time = net::Clock::now();
  const Status status = start_child(trial);
  // fork() copies the application's page tables, so concurrent requests get half of the event loop's time for it.
  const net::Clock::time_point now = net::Clock::now();
  if (!waiting_trials_.empty()) start_timer_.start_at(now + (now - start_time), [this] { start_next_trial(); });
  if (!status) trial.on_result(status);
}

Status CrashGuard::start_child(const Trial& trial) {
  std::array<int, 2> descriptors{};
  if (pipe2(descriptors.data(), O_CLOEXEC | O_NONBLOCK) != 0) return make_start_error("pipe2");
  UniqueDescriptor read_end(descriptors[0]);
  const UniqueDescriptor write_end(descriptors[1]);
  const pid_t process_id = fork_child(trial, write_end.get(), runs_fork_handlers_);
  if (process_id < 0) runs_fork_handlers_ = false;
  if (process_id < 0 && errno != EAGAIN && errno != ENOMEM && errno != ETIMEDOUT && trial.passes_without_fork) {
    trial.on_result({});
    return {};
  }
  if (process_id < 0) return make_start_error("fork");
  const auto child = children_.insert(children_.end(), {process_id, std::move(read_end), trial, !runs_fork_handlers_});
  // epoll reports a hang-up without being asked to.
  poller_.watch_descriptor(child->pipe.get(), 0, [this, child] { finish_child(child); });
  if (children_.size() == 1) schedule_exit_check();
  return {};
}

// A pipe is not hung up if a concurrent fork() of the application has copied its write end.
void CrashGuard::schedule_exit_check() {
  exit_timer_.start_at(net::Clock::now() + kExitCheckInterval, [this] {
    if (!children_.empty()) schedule_exit_check();
    for (auto next_child = children_.begin(); next_child != children_.end();) {
      const auto child = next_child++;
      const pid_t result = waitpid(child->process_id, &child->exit_status, WNOHANG);
      if (result > 0 || (result < 0 && errno == ECHILD)) {
        finish_child(child);
      } else if (child->stall_detector.count_idle_checks(child->process_id, child->may_inherit_locks,
                                                         kMaxIdleCpuTime) >= kStallCheckCount) {
        replace_stalled_child(child);
      }
    }
  });
}

void CrashGuard::replace_stalled_child(std::list<Child>::iterator child) {
  kill(child->process_id, SIGKILL);
  release_child(*child);
  runs_fork_handlers_ = true;
  add_trial(std::move(child->trial));
  children_.erase(child);
}

void CrashGuard::finish_child(std::list<Child>::iterator child) {
  const Status status = reap_child(*child);
  const auto on_result = std::move(child->trial.on_result);
  children_.erase(child);
  on_result(status);
}

int CrashGuard::release_child(const Child& child) {
  poller_.unwatch_descriptor(child.pipe.get());
  int exit_status = child.exit_status;
  TEMP_FAILURE_RETRY(waitpid(child.process_id, &exit_status, 0));
  return exit_status;
}

// Success is read from the pipe, because the application may reap the child or ignore SIGCHLD.
Status CrashGuard::reap_child(const Child& child) {
  const int exit_status = release_child(child);
  if (char result = 0; read(child.pipe.get(), &result, 1) == 1) return {};
  if (WIFSIGNALED(exit_status) && (WTERMSIG(exit_status) == SIGKILL || WTERMSIG(exit_status) == SIGALRM)) {
    return Error{ErrorCode::kUnavailable, "the child process that tried it was killed or timed out"};
  }
  return Error{ErrorCode::kIndexFailed, "this library crashes or loops on it"};
}

Status run_trial(const std::function<void()>& step, bool passes_without_fork, std::chrono::seconds timeout) {
  net::Poller poller;
  CrashGuard guard(poller);
  std::optional<Status> result;
  guard.add_trial({.run_step = [&] { return step(), false; },
                   .deadline = net::Clock::now() + timeout,
                   .on_result = [&](const Status& status) { result = status; },
                   .passes_without_fork = passes_without_fork});
  while (!result.has_value()) {
    pollfd descriptor{poller.get_descriptor(), POLLIN, 0};
    poll(&descriptor, 1, -1);
    poller.process_events();
  }
  return *result;
}

}  // namespace clustermap::client

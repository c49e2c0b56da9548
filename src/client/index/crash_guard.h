#pragma once

#include <functional>
#include <list>

#include "base/result.h"
#include "net/poller.h"
#include "os/stall_detector.h"

namespace clustermap::client {

inline constexpr std::chrono::seconds kMaxTrialDuration = std::chrono::minutes(10);

// Keeps a past map that only this library fails on from ending or blocking the application: a step on such maps first
// runs in a child of fork(). A signal handler could not replace that, because the application owns the signals, and a
// crash may follow a stray write. Not thread-safe.
//
// The caller may hold a mutex that a pthread_atfork() handler of the application locks, so no handler runs on its
// thread: the child comes from _Fork(). Such a child may inherit a held lock of the allocator. If it stalls, it is
// replaced by a child of fork() on another thread.
class CrashGuard {
 public:
  struct Trial {
    // Is repeated until it returns false, with a limit on the CPU time of each call. It may change only private memory,
    // and use no descriptor.
    std::function<bool()> run_step;
    net::Clock::time_point deadline;
    // Takes `index_failed` if a step crashed or looped, and `unavailable` if its process could not start, was killed
    // or has passed `deadline`. It is never called from add_trial().
    std::function<void(const Status&)> on_result;
    // If a seccomp filter forbids fork(), the trial succeeds without running: a daemon could otherwise never peer.
    bool passes_without_fork = true;
  };

  explicit CrashGuard(net::Poller& poller) : poller_(poller), start_timer_(poller) {}
  CrashGuard(const CrashGuard&) = delete;
  ~CrashGuard() { cancel_trials(); }

  void add_trial(Trial trial);
  // Ends all trials without a result.
  void cancel_trials();

 private:
  struct Child {
    pid_t process_id;
    UniqueDescriptor pipe;  // Gets one byte after the last step, and is hung up at the child's exit.
    Trial trial;
    bool may_inherit_locks;
    int exit_status = 0;
    os::StallDetector stall_detector{};
  };

  void start_next_trial();
  Status start_child(const Trial& trial);
  void schedule_exit_check();
  void replace_stalled_child(std::list<Child>::iterator child);
  void finish_child(std::list<Child>::iterator child);
  // Waits for the exit of `child`, and returns its status. Allocates no memory.
  int release_child(const Child& child);
  Status reap_child(const Child& child);

  net::Poller& poller_;
  net::Poller::Timer start_timer_;
  net::Poller::Timer exit_timer_{poller_};
  std::list<Trial> waiting_trials_;
  std::list<Child> children_;
  bool runs_fork_handlers_ = false;  // From a stalled child until a failure of fork().
};

// Runs `step` as a trial, and waits for its result.
Status run_trial(const std::function<void()>& step, bool passes_without_fork,
                 std::chrono::seconds timeout = kMaxTrialDuration);

}  // namespace clustermap::client

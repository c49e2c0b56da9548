#include "os/fork_blocker.h"

#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "os/close_on_fork.h"

namespace clustermap::os {
namespace {

// Each fork() runs a handler of the application, which waits until another thread has created a ForkBlocker.
[[noreturn]] void fork_with_waiting_handler() {
  alarm(30);
  pthread_atfork([] { std::thread([] { const ForkBlocker fork_blocker; }).join(); }, nullptr, nullptr);
  {
    const ForkBlocker fork_blocker;  // Registers the handler that runs first.
  }
  for (int index = 0; index < 2; ++index) {
    const pid_t process_id = fork();
    if (process_id == 0) _exit(0);
    if (process_id < 0 || waitpid(process_id, nullptr, 0) != process_id) _exit(1);
  }
  _exit(0);
}

TEST(ForkBlockerDeathTest, ApplicationsHandlerMayWaitForAThreadThatCreatesOne) {
  EXPECT_EXIT(fork_with_waiting_handler(), testing::ExitedWithCode(0), "");
}

// The threads have a pending cancellation request, and wait for each other's fork().
[[noreturn]] void fork_with_pending_cancellation() {
  constexpr int kThreadCount = 4;
  constexpr int kChildExitCode = 42;
  alarm(30);
  const CloseOnFork close_on_fork(dup(STDERR_FILENO));
  std::atomic<int> started_count = 0;
  std::thread threads[kThreadCount];
  {
    const ForkBlocker fork_blocker;
    for (std::thread& thread : threads) {
      thread = std::thread([&] {
        pthread_cancel(pthread_self());
        ++started_count;
        if (fork() == 0) _exit(kChildExitCode);
        pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
      });
    }
    while (started_count < kThreadCount) std::this_thread::yield();
  }
  for (std::thread& thread : threads) thread.join();
  for (int index = 0, status = 0; index < kThreadCount; ++index) {
    if (wait(&status) < 0 || WEXITSTATUS(status) != kChildExitCode) _exit(1);
  }
  _exit(0);
}

TEST(ForkBlockerDeathTest, ForkIsNoCancellationPoint) {
  EXPECT_EXIT(fork_with_pending_cancellation(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace clustermap::os

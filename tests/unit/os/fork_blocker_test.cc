#include "os/fork_blocker.h"

#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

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

}  // namespace
}  // namespace clustermap::os

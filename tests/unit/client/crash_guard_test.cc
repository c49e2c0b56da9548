#include "client/index/crash_guard.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "client/index/first_index_guard.h"
#include "temporary_directory.h"

namespace clustermap::client {
namespace {

void make_fork_fail(uint32_t error_number) {
  std::array instructions{sock_filter BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                          sock_filter BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clone, 0, 1),
                          sock_filter BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | error_number),
                          sock_filter BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  const sock_fprog program{instructions.size(), instructions.data()};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  if (prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program) != 0) _exit(2);
}

// Exits with 0 if the trial succeeds.
[[noreturn]] void run_trial_without_fork(uint32_t error_number) {
  make_fork_fail(error_number);
  net::Poller poller;
  CrashGuard guard(poller);
  guard.add_trial({.run_step = [] { return false; },
                   .deadline = net::Clock::now() + std::chrono::minutes(1),
                   .on_result = [](const Status& status) { _exit(status ? 0 : 1); }});
  while (true) {
    pollfd descriptor{poller.get_descriptor(), POLLIN, 0};
    poll(&descriptor, 1, -1);
    poller.process_events();
  }
}

TEST(CrashGuardDeathTest, SkipsTheTrialOnlyIfTheProcessMayNeverFork) {
  EXPECT_EXIT(run_trial_without_fork(EPERM), testing::ExitedWithCode(0), "");
  EXPECT_EXIT(run_trial_without_fork(EAGAIN), testing::ExitedWithCode(1), "");
}

std::mutex allocator_mutex;
std::mutex application_mutex;

// Returns a step that needs a held lock, which only a pthread_atfork() handler releases in the child.
std::function<void()> make_step_with_inherited_lock() {
  allocator_mutex.lock();
  pthread_atfork(nullptr, nullptr, [] { std::construct_at(&allocator_mutex); });
  return [] { allocator_mutex.lock(); };
}

void lock_mutex_of_fork_handler() {
  const auto unlock_mutex = [] { application_mutex.unlock(); };
  pthread_atfork([] { application_mutex.lock(); }, unlock_mutex, unlock_mutex);
  application_mutex.lock();
}

// Exits with 0 if the trial succeeds.
[[noreturn]] void run_trial_under_mutex() {
  alarm(30);
  lock_mutex_of_fork_handler();
  while (!run_trial([] {}, /*passes_without_fork=*/false)) {  // A child that gets no CPU time counts as stalled.
  }
  _exit(0);
}

TEST(CrashGuardDeathTest, TheCallerMayHoldTheMutexOfAForkHandler) {
  EXPECT_EXIT(run_trial_under_mutex(), testing::ExitedWithCode(0), "");
}

// Exits with 0 if the trial is `unavailable` under the mutex, and succeeds after its release.
[[noreturn]] void run_stalling_trial_under_mutex() {
  alarm(30);
  const std::function<void()> step = make_step_with_inherited_lock();
  lock_mutex_of_fork_handler();
  const Status status = run_trial(step, /*passes_without_fork=*/true, std::chrono::seconds(1));
  if (status || status.error().code != ErrorCode::kUnavailable) _exit(1);
  application_mutex.unlock();
  _exit(run_trial(step, /*passes_without_fork=*/false) ? 0 : 2);
}

TEST(CrashGuardDeathTest, ATrialThatNeedsABlockedForkHandlerTimesOut) {
  EXPECT_EXIT(run_stalling_trial_under_mutex(), testing::ExitedWithCode(0), "");
}

// Exits with 0 if a trial succeeds although its step polls an inherited lock, as tcmalloc does.
[[noreturn]] void run_trial_with_polled_lock() {
  alarm(30);
  std::ignore = make_step_with_inherited_lock();
  const auto poll_lock = [] {
    while (!allocator_mutex.try_lock()) usleep(20'000);
  };
  _exit(run_trial(poll_lock, /*passes_without_fork=*/false) ? 0 : 1);
}

TEST(CrashGuardDeathTest, AChildThatPollsAnInheritedLockIsReplaced) {
  EXPECT_EXIT(run_trial_with_polled_lock(), testing::ExitedWithCode(0), "");
}

// Exits with 0 if a trial succeeds although a child of the application holds its pipe.
[[noreturn]] void run_trial_with_concurrent_fork() {
  alarm(30);
  const auto fork_idle_child = [] {
    const pid_t parent_id = getpid();
    if (_Fork() != 0) return;
    while (getppid() == parent_id) poll(nullptr, 0, 10);
    _exit(0);
  };
  pthread_atfork(fork_idle_child, nullptr, nullptr);
  _exit(run_trial(make_step_with_inherited_lock(), /*passes_without_fork=*/false) ? 0 : 1);
}

TEST(CrashGuardDeathTest, AConcurrentForkDoesNotBlockATrial) {
  EXPECT_EXIT(run_trial_with_concurrent_fork(), testing::ExitedWithCode(0), "");
}

// Exits with 0 once this process indexes the epoch, or with 1 after 30 s.
[[noreturn]] void index_marked_cache_without_fork(const std::filesystem::path& directory) {
  CacheWriter cache(directory);
  cache.get_cache().store_first_index_mark(true);
  FirstIndexGuard guard(cache);
  make_fork_fail(ENOMEM);
  for (int attempt = 0; attempt < 3000; ++attempt) {
    try {
      guard.run_indexing(1, [] { _exit(0); });
    } catch (const std::system_error&) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  }
  _exit(1);
}

TEST(CrashGuardDeathTest, TheNewestMapIsIndexedIfForkKeepsFailing) {
  const test::TemporaryDirectory directory;
  EXPECT_EXIT(index_marked_cache_without_fork(directory.get_path()), testing::ExitedWithCode(0), "");
  const CacheWriter cache(directory.get_path());  // Its destructor removes the mark's copy from /dev/shm.
}

}  // namespace
}  // namespace clustermap::client

#include "os/fork_blocker.h"

#include <pthread.h>

#include <atomic>
#include <chrono>
#include <mutex>
#include <thread>

#include "os/cancellation_blocker.h"

namespace clustermap::os {
namespace {

using Clock = std::chrono::steady_clock;

// A pthread_atfork() handler of the application may run after prepare_fork(), and wait for a thread that is creating a
// ForkBlocker. A fork() therefore loses the lock after this time.
constexpr auto kForkTimeout = std::chrono::seconds(1);
constexpr auto kPollInterval = std::chrono::microseconds(100);

// A reader-writer lock that a child can reset. Waiters pass in ticket order, so neither side starves the other.
std::atomic<int> blocking_thread_count = 0;
std::atomic<int> pending_fork_count = 0;
std::atomic<int> next_ticket = 0;
std::atomic<int> current_ticket = 0;
std::atomic<bool> has_inherited_handlers = false;
std::atomic<Clock::time_point> fork_deadline = Clock::time_point::max();  // Of the fork() that holds the lock.
thread_local Clock::time_point own_fork_deadline;
thread_local int nesting_depth = 0;

void (*thread_exit_handler)() = nullptr;
pthread_key_t thread_exit_key;

void wait_for_value(const std::atomic<int>& variable, int expected) {
  for (int value = variable; value != expected; value = variable) variable.wait(value);
}

void release_ticket_lock() { ++current_ticket; }

// Does nothing unless the fork() with `deadline` still holds the lock.
void release_fork_lock(Clock::time_point deadline) {
  if (!fork_deadline.compare_exchange_strong(deadline, Clock::time_point::max())) return;
  --pending_fork_count;
  release_ticket_lock();
}

void acquire_ticket_lock() {
  const CancellationBlocker cancellation_blocker;  // Nothing would release the ticket of a cancelled thread.
  for (const int ticket = next_ticket++; current_ticket != ticket; std::this_thread::sleep_for(kPollInterval)) {
    if (const Clock::time_point deadline = fork_deadline; Clock::now() >= deadline) release_fork_lock(deadline);
  }
}

void unblock_forks() {
  if (--blocking_thread_count == 0) blocking_thread_count.notify_all();
}

// A fork() counts in `nesting_depth`, so that no thread waits for itself: a signal handler may fork within a
// ForkBlocker, and the application's pthread_atfork() handlers may create one.
void prepare_fork() {
  if (nesting_depth++ > 0) return;
  ++pending_fork_count;
  acquire_ticket_lock();
  wait_for_value(blocking_thread_count, 0);
  fork_deadline = own_fork_deadline = Clock::now() + kForkTimeout;
}

void resume_parent() {
  if (nesting_depth == 1) release_fork_lock(own_fork_deadline);
  --nesting_depth;
}

void reset_child() {
  blocking_thread_count = --nesting_depth > 0 ? 1 : 0;
  pending_fork_count = next_ticket = current_ticket = 0;
  fork_deadline = Clock::time_point::max();
  has_inherited_handlers = true;
}

// A child repeats a std::call_once() that was in progress in its parent.
void register_handlers() {
  if (!has_inherited_handlers) pthread_atfork(prepare_fork, resume_parent, reset_child);
}

}  // namespace

ForkBlocker::ForkBlocker() {
  static std::once_flag registration;
  std::call_once(registration, register_handlers);
  if (nesting_depth++ > 0) return;
  if (thread_exit_handler != nullptr) pthread_setspecific(thread_exit_key, &thread_exit_key);
  ++blocking_thread_count;
  if (pending_fork_count == 0) return;
  unblock_forks();
  acquire_ticket_lock();
  ++blocking_thread_count;
  release_ticket_lock();
}

ForkBlocker::~ForkBlocker() {
  if (nesting_depth == 1) unblock_forks();
  --nesting_depth;
}

// glibc runs the destructors in key order, and a new key is the lowest unused one.
void ForkBlocker::set_thread_exit_handler(void (*handler)()) {
  const auto run_handler = [](void*) {
    thread_exit_handler();
    pthread_setspecific(thread_exit_key, nullptr);  // The handler's own ForkBlocker must not cause another call.
  };
  if (pthread_key_create(&thread_exit_key, run_handler) == 0) thread_exit_handler = handler;
}

}  // namespace clustermap::os

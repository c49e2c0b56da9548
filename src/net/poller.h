#pragma once

#include <sys/types.h>

#include <map>
#include <optional>

#include "net/event_loop.h"
#include "os/descriptors.h"

namespace clustermap::net {

// Descriptors and timers behind one pollable descriptor, for code that runs inside another event loop. In a child of
// fork() it may only be destroyed, which leaves the parent's registrations intact. Not thread-safe.
class Poller {
  using Schedule = std::multimap<Clock::time_point, Callback>;

 public:
  class Timer {
   public:
    explicit Timer(Poller& poller) : poller_(poller) {}
    Timer(const Timer&) = delete;
    ~Timer() { cancel(); }

    // Replaces the previous schedule. `callback` may destroy this timer.
    void start_at(Clock::time_point time, Callback callback);
    void cancel();

   private:
    Poller& poller_;
    std::optional<Schedule::iterator> position_;
  };

  // Throws std::system_error.
  Poller();

  // Readable while process_events() has work.
  int get_descriptor() const { return epoll_.get(); }
  // Runs a bounded number of the callbacks that are due. Never blocks.
  void process_events();

  // Replaces the previous registration of `descriptor`. `events` are those of epoll, level-triggered.
  void watch_descriptor(int descriptor, uint32_t events, Callback callback);
  // Call it before closing `descriptor`.
  void unwatch_descriptor(int descriptor);

  // As Timer::start_at() of one built-in timer, but allocates no memory.
  void start_recovery_timer(Clock::time_point time, Callback callback);

 private:
  void run_first_timer();
  void arm_timer_descriptor();

  pid_t process_id_;
  UniqueDescriptor epoll_;
  UniqueDescriptor timer_descriptor_;
  std::map<int, Callback> callbacks_;
  Schedule schedule_;
  Clock::time_point recovery_time_ = Clock::time_point::max();
  Callback recovery_callback_;
};

}  // namespace clustermap::net

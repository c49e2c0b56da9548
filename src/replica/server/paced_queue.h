#pragma once

#include <deque>

#include "net/event_loop.h"

namespace clustermap::replica {

// Runs tasks one at a time, in at most a third of the event loop's time, so that they delay other work by at most one.
class PacedQueue {
 public:
  explicit PacedQueue(net::EventLoop& loop) : timer_(loop) {}

  size_t get_size() const { return tasks_.size(); }

  void add_task(net::Callback task) {
    tasks_.push_back(std::move(task));
    if (tasks_.size() == 1) schedule_task();
  }

 private:
  void schedule_task() {
    timer_.start_once(ready_time_ - net::Clock::now(), [this] {
      const auto start_time = net::Clock::now();
      tasks_.front()();
      tasks_.pop_front();
      ready_time_ = start_time + 3 * std::min<net::Clock::duration>(net::Clock::now() - start_time, kMaxCountedTime);
      if (!tasks_.empty()) schedule_task();
    });
  }

  // A task during which the process was stopped must not suspend the queue.
  static constexpr std::chrono::milliseconds kMaxCountedTime{100};

  std::deque<net::Callback> tasks_;
  net::Clock::time_point ready_time_ = net::Clock::now();
  net::Timer timer_;
};

}  // namespace clustermap::replica

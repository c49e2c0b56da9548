#pragma once

#include <deque>

#include "base/token_bucket.h"
#include "net/event_loop.h"

namespace clustermap::replica {

// Runs one task per turn of the event loop, and after a short burst in at most a third of its time.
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
    const auto now = net::Clock::now();
    timer_.start_once(std::max(busy_seconds_.get_ready_time(0), now) - now, [this] {
      const auto start_time = net::Clock::now();
      tasks_.front()();
      tasks_.pop_front();
      const std::chrono::duration<double> duration = net::Clock::now() - start_time;
      busy_seconds_.take_tokens(std::min(duration.count(), kMaxCountedSeconds), start_time);
      if (!tasks_.empty()) schedule_task();
    });
  }

  // A task during which the process was stopped must not suspend the queue.
  static constexpr double kMaxCountedSeconds = 0.1;
  // Enough for one rewind of the reference map.
  static constexpr double kBurstSeconds = 0.15;

  std::deque<net::Callback> tasks_;
  TokenBucket busy_seconds_{1.0 / 3, kBurstSeconds};
  net::Timer timer_;
};

}  // namespace clustermap::replica

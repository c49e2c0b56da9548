#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "client/subscription_status.h"

namespace clustermap::client {

inline constexpr size_t kMaxUpdateQueueSize = 1024;

// A consumer that has fallen this far behind would otherwise stay behind.
template <typename T>
void append_or_skip(std::deque<T>& queue, const T& element) {
  if (queue.size() == kMaxUpdateQueueSize) queue.clear();
  queue.push_back(element);
}

// Runs the application's callbacks apart from the network thread, so a slow callback delays neither get_map() nor a
// daemon's beacons. A full queue skips to its newest element. Thread-safe.
class CallbackDispatcher {
 public:
  CallbackDispatcher(std::function<void(const EpochUpdate&)> on_epoch,
                     std::function<void(const SubscriptionStatus&)> on_status_change)
      : on_epoch_(std::move(on_epoch)), on_status_change_(std::move(on_status_change)) {}

  void queue_map(const ClusterMap& map) { append_bounded(maps_, map); }
  void queue_status(const SubscriptionStatus& status) { append_bounded(statuses_, status); }

  // Runs callbacks on the calling thread until stop().
  void run();
  void stop();

 private:
  template <typename T>
  void append_bounded(std::deque<T>& queue, const T& element) {
    const std::lock_guard lock(mutex_);
    append_or_skip(queue, element);
    condition_.notify_one();
  }

  std::function<void(const EpochUpdate&)> on_epoch_;
  std::function<void(const SubscriptionStatus&)> on_status_change_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<ClusterMap> maps_;
  std::deque<SubscriptionStatus> statuses_;
  bool is_stopping_ = false;
};

}  // namespace clustermap::client

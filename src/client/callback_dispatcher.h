#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "clustermap/client.h"

namespace clustermap::client {

// Runs the application's callbacks apart from the network thread, so a slow callback delays neither get_map() nor a
// daemon's beacons. Each queue drops its oldest element when it is full. Thread-safe.
class CallbackDispatcher {
 public:
  static constexpr size_t kMaxQueueSize = 1024;

  CallbackDispatcher(std::function<void(const EpochUpdate&)> on_epoch,
                     std::function<void(const ClientStatus&)> on_status_change)
      : on_epoch_(std::move(on_epoch)), on_status_change_(std::move(on_status_change)) {}

  void queue_map(const ClusterMap& map) { append_bounded(maps_, map); }
  void queue_status(const ClientStatus& status) { append_bounded(statuses_, status); }

  // Runs callbacks on the calling thread until stop().
  void run();
  void stop();

 private:
  template <typename T>
  void append_bounded(std::deque<T>& queue, const T& element) {
    const std::lock_guard lock(mutex_);
    if (queue.size() == kMaxQueueSize) queue.pop_front();
    queue.push_back(element);
    condition_.notify_one();
  }

  std::function<void(const EpochUpdate&)> on_epoch_;
  std::function<void(const ClientStatus&)> on_status_change_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<ClusterMap> maps_;
  std::deque<ClientStatus> statuses_;
  bool is_stopping_ = false;
};

}  // namespace clustermap::client

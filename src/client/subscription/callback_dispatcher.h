#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>

#include "client/past/retained_maps.h"
#include "client/subscription/subscription_status.h"

namespace clustermap::client {

// Runs the application's callbacks apart from the network thread, so a slow callback delays neither get_map() nor a
// daemon's beacons. A full queue skips to its newest element. Thread-safe.
class CallbackDispatcher {
 public:
  CallbackDispatcher(std::function<void(const EpochUpdate&)> on_epoch,
                     std::function<void(const SubscriptionStatus&)> on_status_change)
      : on_epoch_(std::move(on_epoch)), on_status_change_(std::move(on_status_change)) {}

  void queue_map(const ClusterMap& map);
  void queue_status(const SubscriptionStatus& status);

  // Runs callbacks on the calling thread until stop().
  void run();
  void stop();

 private:
  std::function<void(const EpochUpdate&)> on_epoch_;
  std::function<void(const SubscriptionStatus&)> on_status_change_;
  std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<ClusterMap> maps_;
  std::deque<SubscriptionStatus> statuses_;
  bool is_stopping_ = false;
};

}  // namespace clustermap::client

#pragma once

#include <condition_variable>

#include "client/subscription/subscription.h"

namespace clustermap::client {

// Runs a Subscription on a thread of its own, for the blocking functions of Client. Thread-safe.
class SubscriptionThread {
 public:
  using Deadline = std::chrono::steady_clock::time_point;
  using Task = std::function<void(Subscription&)>;

  // `on_status` takes each new status on the subscription's thread. Returns once an agent, if there is one, has
  // answered, or after a short timeout.
  SubscriptionThread(const ClientConfig& config, SubscriptionOptions options,
                     std::function<void(const SubscriptionStatus&)> on_status);

  // The body of the thread; returns after stop().
  void run();
  void stop();

  // Other threads may call only its thread-safe functions.
  Subscription& get_subscription() { return subscription_; }
  SubscriptionStatus get_status() const;
  // Runs `task` on the subscription's thread. Blocks while too many tasks are queued. Throws ClientError `forked`.
  void post_task(Task task);
  // Returns the newest map once the tasks posted so far have run and `is_satisfied` holds. `description` names the
  // condition in an error message. Throws ClientError `timeout`, `cancelled`, `forked`, or the code of a denial that
  // arrives meanwhile.
  ClusterMap wait_until(const std::function<bool(const SubscriptionStatus&, const ClusterMap&)>& is_satisfied,
                        Deadline deadline, std::string_view description);
  // Sets `request.on_result`, and waits for the result. `request.epoch` must not exceed the newest epoch.
  ClusterMap fetch_past_map(PastMaps::Request request);

 private:
  void publish_status();
  void wake_thread() const;

  std::function<void(const SubscriptionStatus&)> on_status_;
  UniqueDescriptor wakeup_descriptor_;
  Subscription subscription_;
  uint64_t started_task_count_ = 0;

  // Guards the remaining members.
  mutable std::mutex mutex_;
  std::condition_variable condition_;
  SubscriptionStatus status_;
  uint64_t denial_count_ = 0;
  Error last_denial_;
  std::vector<Task> tasks_;
  uint64_t posted_task_count_ = 0;
  uint64_t finished_task_count_ = 0;
  size_t waiter_count_ = 0;
  bool is_stopping_ = false;
};

}  // namespace clustermap::client

#pragma once

#include <condition_variable>
#include <mutex>

#include "client/callback_dispatcher.h"
#include "client/map_cache.h"
#include "client/past_maps.h"
#include "client/session.h"

namespace clustermap::client {

// Runs one Session and its cache on the network thread, and publishes their state to the application's threads.
class Subscription final : private SessionListener {
 public:
  using Deadline = std::chrono::steady_clock::time_point;

  struct PublishedState {
    ClusterMap map;
    ClientStatus status;
    bool is_daemon_up = false;
  };

  // Loads and publishes the cached epoch. `cache` may be null; `dispatcher` must outlive the subscription.
  Subscription(const ClientConfig& config, SectionMask sections, SessionOptions options,
               std::unique_ptr<MapCache> cache, CallbackDispatcher& dispatcher);

  // The body of the network thread; returns after stop(). The other functions are for any other thread.
  void run();
  void stop();

  // Runs `task` on the network thread. Blocks while too many tasks are queued.
  void post_task(std::function<void(Session&)> task);
  ClusterMap get_map() const;
  ClientStatus get_status() const;
  // Returns the published map once `is_satisfied` holds. `description` names the condition in an error message.
  // Throws ClientError `timeout`, `cancelled`, or the code of a denial that arrives meanwhile.
  ClusterMap wait_until(const std::function<bool(const PublishedState&)>& is_satisfied, Deadline deadline,
                        std::string_view description);
  // `epoch` must not exceed the published epoch.
  ClusterMap fetch_past_map(EpochNumber epoch, const ClusterMap& base_map, Deadline deadline);

 private:
  void handle_epoch(const VerifiedEpochPtr& epoch) override;
  void handle_status_change() override { publish_state(); }
  void handle_disconnect(const Error& error) override;
  void handle_past_epoch(EpochNumber epoch, const pb::EpochDelta* delta) override {
    past_maps_.handle_delta(epoch, delta);
  }

  void install_epoch(const VerifiedEpochPtr& epoch);
  // Returns whether the application may see newest_map_, and if so raises the cache's high-water mark.
  bool try_release_map();
  void publish_state();

  // Only the network thread uses these, apart from SessionGroup::interrupt_wait().
  CallbackDispatcher& dispatcher_;
  std::unique_ptr<MapCache> cache_;
  ClusterMap newest_map_;  // Unpublished until try_release_map() succeeds.
  EpochNumber cached_epoch_ = 0;
  PastMaps past_maps_;
  Error connection_error_;
  SessionGroup group_;
  std::optional<Session> session_;

  // Guards the remaining members.
  mutable std::mutex mutex_;
  std::condition_variable condition_;
  PublishedState published_;
  std::shared_ptr<const Error> last_denial_;
  std::vector<std::function<void(Session&)>> tasks_;
  bool is_stopping_ = false;
};

}  // namespace clustermap::client

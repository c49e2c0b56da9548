#pragma once

#include <atomic>
#include <optional>

#include "client/subscription/subscription.h"

namespace clustermap::client {

// Applies the rule of map/serving.h to the own process. Thread-safe.
class ServingGate {
 public:
  // Call each before the notice is sent.
  void record_shutdown_request() { min_peering_boot_epoch_ = UINT64_MAX; }
  void record_boot_request(const Subscription& subscription);

  // Returns the newest map if the process may serve by it.
  std::optional<ClusterMap> get_serving_map(const Subscription& subscription) const;

 private:
  // An earlier boot serves by freshness, because the cluster may have recorded its shutdown.
  std::atomic<Epoch> min_peering_boot_epoch_ = 0;
};

}  // namespace clustermap::client

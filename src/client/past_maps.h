#pragma once

#include <chrono>
#include <deque>
#include <functional>
#include <map>
#include <set>

#include "client/map_state.h"

namespace clustermap::client {

// Rebuilds past maps from checkpoints and the cluster's retained deltas, one request at a time. Not thread-safe.
class PastMaps {
 public:
  struct Request {
    EpochNumber epoch = 0;  // Must not exceed the last recorded epoch.
    ClusterMap base_map;
    std::chrono::steady_clock::time_point deadline;  // After it, the request may be dropped without a result.
    std::function<void(Result<ClusterMap>)> on_result;
  };

  // Each call of `request_delta` must lead to one later call of handle_delta().
  explicit PastMaps(std::function<void(EpochNumber)> request_delta) : request_delta_(std::move(request_delta)) {}

  // Takes every map in ascending order, starting with that of epoch 0.
  void record_map(const ClusterMap& map);
  void add_request(Request request);
  // `delta` is nullptr if the cluster does not retain `epoch`.
  void handle_delta(EpochNumber epoch, const pb::EpochDelta* delta);

 private:
  void serve_requests();
  // Returns nullopt while a delta is missing.
  std::optional<Result<ClusterMap>> advance_request(Request& request);

  std::function<void(EpochNumber)> request_delta_;
  std::deque<ClusterMap> checkpoints_;  // The first is epoch 0 and the last is the newest map.
  std::deque<Request> requests_;
  std::set<EpochNumber> unanswered_epochs_;
  std::map<EpochNumber, std::optional<pb::EpochDelta>> deltas_;
};

}  // namespace clustermap::client

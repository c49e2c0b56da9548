#pragma once

#include <deque>

#include "gateway/queries/fence_coverage.h"
#include "net/background_thread.h"
#include "protocol/relay_control.pb.h"
#include "records/epoch_state.h"

namespace clustermap::gateway {

// Computes the coverage of fences off the event loop. All requests that arrive during one scan share the next, so none
// waits for more than two, whatever their number.
class CoverageScanner {
 public:
  // Receives the state that was scanned, and null if that has no fence of the scope.
  using ResultHandler = std::function<void(const EpochState&, const FenceCoverage*)>;

  // `state` follows the replica.
  CoverageScanner(net::EventLoop& loop, const EpochState& state) : state_(state), thread_(loop) {}

  void request_coverage(std::string scope, ResultHandler on_result);
  // Remembers the latest misplaced ones. An agent of release 0.6 or earlier admits those, and any agent has admitted
  // one that gets a false host while it runs.
  void record_instances(const pb::InstanceBatch& batch);

 private:
  void start_scan();

  const EpochState& state_;
  std::vector<std::pair<std::string, ResultHandler>> requests_;  // For the next scan.
  bool is_scanning_ = false;
  std::set<FenceCoverage::Instance> misplaced_instances_;
  std::deque<std::set<FenceCoverage::Instance>::iterator> misplaced_order_;  // Oldest first.
  net::BackgroundThread thread_;
};

}  // namespace clustermap::gateway

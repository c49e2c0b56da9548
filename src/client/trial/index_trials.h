#pragma once

#include "client/index/map_state.h"
#include "client/trial/trial_process.h"

namespace clustermap::client {

// Tries the epochs of a feed before this process indexes them. One helper follows the feed, so a trial takes time in
// proportion to the delta, and none if that has no record which the indexes depend on. Not thread-safe.
class IndexTrials {
 public:
  // `program_descriptor` must outlive this object. If it is negative, nothing is tried.
  explicit IndexTrials(int program_descriptor) : program_descriptor_(program_descriptor) {}

  // Call it before each advance_map(`previous`, `epoch`). It waits for the helper, and throws std::runtime_error if
  // that crashes or loops. Returns false if no helper can run, so that the caller proceeds at its own risk. After a
  // failure, however, it throws until a trial has passed.
  bool run_trial(const ClusterMap& previous, const VerifiedEpoch& epoch);

 private:
  TrialResult run_in_helper(const ClusterMap& previous, const VerifiedEpoch& epoch);

  int program_descriptor_;
  std::unique_ptr<TrialProcess> process_;  // If it is running, it has the records of the last epoch that was passed.
  EpochNumber failed_epoch_ = 0;           // 0 if a trial has passed since the last failure.
  bool has_failed_on_delta_ = false;
  std::chrono::steady_clock::time_point next_start_time_;
};

}  // namespace clustermap::client

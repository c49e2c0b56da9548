#pragma once

#include "client/cache/cache_writer.h"

namespace clustermap::client {

// Keeps a newest map that this library crashes on from ending the application at every start. The cache has a mark
// while a process indexes its first map from the cluster. A process that finds the mark tries maps in a forked child,
// until one passes or three have no result. Not thread-safe.
class FirstIndexGuard {
 public:
  explicit FirstIndexGuard(CacheWriter& cache)
      : cache_(cache), needs_trial_(cache.get_cache().has_first_index_mark()) {}

  // Calls `index_epoch`, or throws if its trial fails: std::system_error if a later trial may pass.
  void run_indexing(EpochNumber epoch, const std::function<void()>& index_epoch);

 private:
  void require_trial(EpochNumber epoch, const std::function<void()>& index_epoch);

  CacheWriter& cache_;
  bool needs_trial_;
  bool has_indexed_ = false;
  int inconclusive_trial_count_ = 0;
  std::exception_ptr trial_error_;
  EpochNumber crashing_epoch_ = 0;
  std::chrono::steady_clock::time_point next_trial_time_;
};

}  // namespace clustermap::client

#pragma once

#include <vector>

#include "client/cache/map_cache.h"
#include "client/index/map_state.h"
#include "client/trial/index_trials.h"
#include "feed/freshness.h"

namespace clustermap::client {

// Indexes the epochs of a session, before its owner caches or publishes them, so that an epoch which this release fails
// on does not outlast its repair.
class EpochIndexer {
 public:
  enum class State : uint8_t {
    // Only the epoch at which the session has caught up is indexed. A process starts here, because an epoch of its
    // backlog may have ended its predecessor.
    kSkipping,
    kFollowing,  // Each epoch is indexed.
    kFailed,     // The newest epoch is tried again at intervals.
  };

  // Starts in kSkipping if `map` has epoch 0. `on_failure` is that of run_indexing(), and only an agent has one. With
  // `trial_program`, unless that descriptor is negative, each epoch is first tried in a helper process.
  explicit EpochIndexer(ClusterMap map, std::function<void()> on_failure = {}, int trial_program = -1);

  // Starts from `epoch`, which is that of `cache`, and returns true if it is now get_map(). `cache` must outlive this
  // object. A library that can run no trial does not index an epoch during which an earlier process has ended.
  bool try_index_cached_epoch(VerifiedEpochPtr epoch, const MapCache& cache, feed::TimePoint now);
  // Call try_advance() after it.
  void add_epoch(VerifiedEpochPtr epoch);
  // Returns true if the newest epoch has now become get_map(). Call it whenever the session's status has changed too.
  bool try_advance(bool has_caught_up, feed::TimePoint now);

  // Empty unless the cached epoch was not indexed, and no other has been since.
  std::string describe_unused_cache() const {
    return marked_cache_ != nullptr ? marked_cache_->describe_indexing_mark() : "";
  }
  State get_state() const { return state_; }
  // get_map() is the session's epoch, so the session's confirmations hold for it.
  bool is_current() const { return !newest_epoch_; }
  // The epoch of get_map(), unless is_current().
  std::optional<EpochNumber> get_lagging_epoch() const {
    return is_current() ? std::nullopt : std::optional<EpochNumber>(map_.get_epoch());
  }
  // In kFailed: `index_failed`, or `io_error` for a lack of memory.
  const Error& get_error() const { return error_; }
  const ClusterMap& get_map() const { return map_; }
  // The latest epochs that this object has indexed without a gap.
  EpochRange get_indexed_epochs() const { return indexed_epochs_; }
  // That of get_map(). It has no delta if epochs were skipped.
  const VerifiedEpochPtr& get_epoch() const { return epoch_; }
  // After try_advance() has returned true: passes what a cache needs to reach get_map(), in order.
  void drain_epochs(const auto& store_epoch) {
    for (const VerifiedEpochPtr& epoch : uncached_epochs_) store_epoch(epoch);
    uncached_epochs_.clear();
  }

 private:
  bool try_index_epoch(VerifiedEpochPtr epoch, feed::TimePoint now, const MapCache* cache = nullptr);

  State state_;
  std::function<void()> on_failure_;
  IndexTrials trials_;
  ClusterMap map_;
  EpochRange indexed_epochs_;
  VerifiedEpochPtr epoch_;
  VerifiedEpochPtr newest_epoch_;  // Null if it is `epoch_`.
  std::vector<VerifiedEpochPtr> uncached_epochs_;
  const MapCache* marked_cache_ = nullptr;  // See MapCache::try_mark_indexing().
  Error error_;
  feed::TimePoint retry_time_;
};

}  // namespace clustermap::client

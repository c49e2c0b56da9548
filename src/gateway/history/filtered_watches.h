#pragma once

#include <deque>

#include "gateway/history/pool_history.h"
#include "gateway/history/watch_index.h"

namespace clustermap::gateway {

// Long polls for the changes that match a filter. While there are any, it names each change of the feed once and keeps
// the recent epochs, so a watch costs nothing for an epoch that does not match it, and reads none from the replica.
class FilteredWatches {
 public:
  struct RecentEpoch {
    pb::EpochDelta delta;
    std::vector<ChangeName> changes;  // For each write, with the pool names of that epoch.
    size_t byte_count = 0;
  };
  // Gets the first epoch that may match. It is above the current one after a timeout.
  using ResumeHandler = std::function<void(EpochNumber)>;

  FilteredWatches(net::EventLoop& loop, ReplicaClient& replica, const PoolHistory& pool_history)
      : loop_(loop), replica_(replica), pool_history_(pool_history), timer_(loop) {}

  // Call these after those of PoolHistory.
  void handle_snapshot();
  void handle_delta(const pb::EpochDelta& delta);

  // Calls `on_resume` once: at once if an epoch from `first_epoch` on matches or is not among the recent ones.
  void wait_for_match(const ChangeFilter& filter, EpochNumber first_epoch, net::Clock::duration timeout,
                      ResumeHandler on_resume);
  // Returns null for an epoch that is not recent. Valid until the next delta or snapshot.
  const RecentEpoch* find_epoch(EpochNumber epoch) const;
  // The oldest that the replica retained about a second ago, or 0 if that is unknown.
  EpochNumber get_oldest_epoch() const { return oldest_epoch_; }

 private:
  struct Watch {
    ChangeFilter filter;
    EpochNumber first_epoch;
    ResumeHandler on_resume;
    std::unique_ptr<net::Timer> timer;
  };

  EpochNumber get_next_epoch() const { return first_epoch_ + epochs_.size(); }
  void restart_epochs();
  void resume_watch(WatchIndex::WatchId id, EpochNumber epoch);
  void handle_timer();

  net::EventLoop& loop_;
  ReplicaClient& replica_;
  const PoolHistory& pool_history_;
  net::Timer timer_;  // Pending while it keeps epochs.
  net::Clock::time_point last_use_time_;
  std::deque<RecentEpoch> epochs_;
  EpochNumber first_epoch_ = 0;  // Of `epochs_`.
  size_t byte_count_ = 0;
  EpochNumber oldest_epoch_ = 0;
  std::map<WatchIndex::WatchId, Watch> watches_;
  WatchIndex index_;
  WatchIndex::WatchId next_id_ = 0;
};

}  // namespace clustermap::gateway

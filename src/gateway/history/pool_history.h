#pragma once

#include "gateway/history/past_pools.h"
#include "replica_client/replica_client.h"

namespace clustermap::gateway {

// Records refer to pools by id, so describing a past epoch needs the renames and deletions of pools since then. This
// learns them from the feed, and on demand from the replica's history, which it scans backward and only once.
class PoolHistory {
 public:
  using StatusHandler = std::function<void(const Status&)>;

  explicit PoolHistory(ReplicaClient& replica) : replica_(replica) {}

  void handle_snapshot();
  void handle_delta(const pb::EpochDelta& delta);

  // For the epochs up to the current one.
  std::shared_ptr<PastPools> make_past_pools() const;
  // Calls `on_done` once make_past_pools() covers `epoch`, or a snapshot has restarted the history.
  void extend_to_epoch(EpochNumber epoch, StatusHandler on_done);

 private:
  using Names = std::map<std::string, std::string>;  // By the key of a pool. Empty for an absent one.

  // The scan of the epochs from `first_epoch` to before first_known_epoch_.
  struct Window {
    EpochNumber first_epoch;
    EpochNumber next_epoch;
    Names names{};  // Before `next_epoch`.
    pb::HistoryPage page{};
    int page_index = 0;  // Of `next_epoch`.
  };

  void record_changes(const pb::EpochDelta& delta, Names& names);
  void start_window();
  void continue_window();
  void read_page(bool rewinds);
  void handle_previous_records(const pb::HistoryPage& page);
  // Answers the waiters for `first_epoch` and later ones.
  void release_waiters(EpochNumber first_epoch, const Status& status);

  ReplicaClient& replica_;
  Names current_names_;
  std::shared_ptr<const FormerPoolNames> former_names_ = std::make_shared<FormerPoolNames>();
  EpochNumber first_known_epoch_ = 1;
  std::shared_ptr<Window> window_;
  std::multimap<EpochNumber, StatusHandler> waiters_;
};

}  // namespace clustermap::gateway

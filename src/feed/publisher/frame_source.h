#pragma once

#include <deque>
#include <set>

#include "feed/publisher/context.h"
#include "feed/publisher/delta_compressor.h"
#include "feed/publisher/merged_delta.h"
#include "feed/publisher/range_source.h"
#include "feed/publisher/snapshot_cache.h"

namespace clustermap::feed {

inline constexpr size_t kMaxWriteBytes = 64 << 10;

// Decides what a downstream is sent next, and moves its cursor.
class FrameSource {
 public:
  FrameSource(PublisherContext& context, EpochHistory& history, RangeSource& ranges)
      : context_(context),
        history_(history),
        ranges_(ranges),
        snapshots_(history, context.counters),
        compressor_(history) {}

  // Reads the upstream's freshness, which the following frames report. Returns true if is_stale() has changed.
  bool update_freshness();
  bool is_stale() const { return is_stale_; }
  // Whether `downstream` holds an epoch that the cluster, by a later confirmation, does not have.
  bool is_ahead(const Downstream& downstream) const;
  // Returns `hash_mismatch` if the cached epoch is of another branch. The check is deferred while that epoch is
  // outside the history.
  Status check_cached_hash(Downstream& downstream) const;

  // Appends up to kMaxWriteBytes. Returns true if `buffer` then holds everything that `downstream` lacks.
  bool fill_buffer(Downstream& downstream, std::string& buffer);
  // Call it when the history has gained an epoch.
  void record_epoch();
  // The newest epoch that the history has had for kOverdueAge, or 0.
  EpochNumber find_overdue_epoch() const;
  Frame take_heartbeat(Downstream& downstream);
  // `request_time` is not before the downstream sent `nonce`.
  Frame make_confirmation(const Downstream& downstream, uint64_t nonce, TimePoint request_time) const;

  // Required after the upstream has skipped epochs. No snapshot starts until end_history_loading(), because a history
  // that is extended backwards may make it unnecessary.
  void start_history_loading();
  void end_history_loading() { is_history_loading_ = false; }
  void set_merged_delta(std::optional<MergedDelta> delta) { merged_delta_ = std::move(delta); }
  bool can_start_snapshot_transfer() const;
  // Encodes one chunk for the first downstream that waits for a snapshot or its remainder. Returns it once it can be
  // served.
  Downstream* start_snapshot_transfer(TimePoint now);
  // Call it periodically. Also releases the snapshots and the deltas that no download needs.
  void expire_snapshot_slots(TimePoint now);

 private:
  using SnapshotQueue = DownstreamQueue<&Downstream::snapshot_hook>;

  Frame take_next_frame(Downstream& downstream);
  Frame take_snapshot_chunk(Downstream& downstream);
  Frame take_merged_delta(Downstream& downstream);
  Frame take_delta(Downstream& downstream);
  // Whether deltas or a range lead from the cursor to the newest epoch.
  bool can_resume(const Downstream& downstream);
  Frame take_range(Downstream& downstream);
  void queue_for_snapshot(Downstream& downstream);
  const Frame* find_next_delta(const Downstream& downstream);
  void retain_download_deltas();

  PublisherContext& context_;
  EpochHistory& history_;
  RangeSource& ranges_;
  SnapshotCache snapshots_;
  DeltaCompressor compressor_;
  std::optional<MergedDelta> merged_delta_;
  bool is_stale_ = true;
  TimePoint confirmation_time_ = kNeverConfirmed;
  bool is_history_loading_ = false;
  SnapshotQueue awaiting_snapshot_;
  SnapshotQueue snapshot_transfers_;
  std::set<DownstreamId> downloading_ids_;  // From the start of a snapshot until the newest epoch has been sent.
  std::deque<std::pair<TimePoint, EpochNumber>> recent_epochs_;  // Not yet overdue, with the time of their arrival.
  EpochNumber overdue_epoch_ = 0;
  EpochNumber heartbeat_epoch_ = 0;
  std::array<Frame, 2> heartbeats_;  // By staleness.
};

}  // namespace clustermap::feed

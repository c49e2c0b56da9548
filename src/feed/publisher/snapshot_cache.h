#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "feed/freshness.h"
#include "feed/publisher/counters.h"
#include "feed/publisher/epoch_history.h"
#include "protocol/epoch_codec.h"

namespace clustermap::feed {

struct Snapshot {
  EpochNumber epoch = 0;
  std::vector<Frame> chunks;
  size_t byte_count = 0;
};

// One compressed snapshot per set of sections, shared for as long as the deltas after it are small beside it.
class SnapshotCache {
 public:
  SnapshotCache(const EpochHistory& history, Counters& counters) : history_(history), counters_(counters) {}

  // Returns a complete snapshot from which `history` continues. If there is none, encodes one more chunk and returns
  // nullptr, so the caller can interleave other work. `state` is the newest epoch of `history`.
  std::shared_ptr<const Snapshot> poll_snapshot(const EpochState& state, SectionMask sections, TimePoint now);
  // False for a while after a quarantined record has ended an encoding.
  bool can_poll_snapshot(TimePoint now) const { return now >= retry_time_; }
  // Required after `state` has skipped epochs.
  void clear_snapshots() { entries_ = {}; }

 private:
  struct Entry {
    std::shared_ptr<Snapshot> snapshot;
    std::optional<SnapshotEncoder> encoder;  // Present until the snapshot is complete.
    TimePoint encode_time;
  };

  bool is_reusable(const Entry& entry, TimePoint now) const;

  const EpochHistory& history_;
  Counters& counters_;
  std::array<Entry, kPublishedSections + 1> entries_;
  TimePoint retry_time_{};
};

}  // namespace clustermap::feed

#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "net/event_loop.h"
#include "protocol/epoch_codec.h"
#include "relay/counters.h"
#include "relay/epoch_history.h"

namespace clustermap::relay {

struct Snapshot {
  EpochNumber epoch = 0;
  std::vector<Frame> chunks;
  size_t byte_count = 0;
};

// One compressed snapshot per set of sections, shared for as long as the deltas after it are small beside it.
class SnapshotCache {
 public:
  // `state` is the newest epoch of `history`.
  SnapshotCache(const EpochState& state, const EpochHistory& history, Counters& counters)
      : state_(state), history_(history), counters_(counters) {}

  // Returns a complete snapshot from which `history` continues. If there is none, encodes one more chunk and returns
  // nullptr, so the caller can interleave other work.
  std::shared_ptr<const Snapshot> poll_snapshot(SectionMask sections, net::Clock::time_point now);
  // Required after `state` has skipped epochs.
  void clear_snapshots() { entries_ = {}; }

 private:
  struct Entry {
    std::shared_ptr<Snapshot> snapshot;
    std::optional<SnapshotEncoder> encoder;  // Present until the snapshot is complete.
    net::Clock::time_point encode_time;
  };

  bool is_reusable(const Entry& entry, net::Clock::time_point now) const;

  const EpochState& state_;
  const EpochHistory& history_;
  Counters& counters_;
  std::array<Entry, kPublishedSections + 1> entries_;
};

}  // namespace clustermap::relay

#pragma once

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "feed/freshness.h"
#include "feed/publisher/counters.h"
#include "feed/publisher/epoch_history.h"
#include "protocol/epoch_codec.h"

namespace clustermap::feed {

// Consecutive chunks of a snapshot.
struct Snapshot {
  EpochNumber epoch = 0;
  std::vector<Frame> chunks{};
  size_t byte_count = 0;
  std::optional<SnapshotEncoder> remainder{};    // Encodes the following chunks, if there are any.
  mutable std::weak_ptr<const Snapshot> next{};  // The first result of `remainder`, while someone holds it.
};

// One compressed snapshot per set of sections, shared while downstreams ask for it and the deltas after it are small
// beside it. Of a large map it holds only the first chunks and the latest that were encoded, so a relay's memory does
// not grow with the map. Downloads that run at about the same position share each further chunk.
class SnapshotCache {
 public:
  // In place of a set of sections: the filtered map of an interest without clients.
  static constexpr SectionMask kCommonRecords = 0;

  SnapshotCache(const EpochHistory& history, Counters& counters) : history_(history), counters_(counters) {}

  // Returns the start of a snapshot from which `history` continues. If there is none, encodes one more chunk and
  // returns nullptr, so the caller can interleave other work. `state` is the newest epoch of `history`.
  std::shared_ptr<const Snapshot> poll_snapshot(const EpochState& state, SectionMask sections, TimePoint now);
  // Returns the chunk after those of `snapshot`, which has a remainder, or nullptr if a record is quarantined.
  std::shared_ptr<const Snapshot> continue_snapshot(const Snapshot& snapshot, SectionMask sections, TimePoint now);
  void release_unused_snapshots(TimePoint now);
  // False for a while after a quarantined record has ended an encoding.
  bool can_poll_snapshot(TimePoint now) const { return now >= retry_time_; }
  // Required after `state` has skipped epochs.
  void clear_snapshots() {
    entries_ = {};
    recent_chunks_ = {};
  }

 private:
  struct Entry {
    std::shared_ptr<Snapshot> snapshot;
    TimePoint encode_time;
    TimePoint request_time;
  };

  struct RecentChunks {
    std::deque<std::shared_ptr<const Snapshot>> chunks;
    size_t byte_count = 0;
    TimePoint encode_time;
  };

  bool try_encode_chunk(Snapshot& snapshot, SectionMask sections, TimePoint now);
  void retain_chunk(std::shared_ptr<const Snapshot> chunk, TimePoint now);
  bool is_reusable(const Entry& entry, TimePoint now) const;

  const EpochHistory& history_;
  Counters& counters_;
  std::array<Entry, kPublishedSections + 1> entries_;
  RecentChunks recent_chunks_;
  TimePoint retry_time_{};
};

}  // namespace clustermap::feed

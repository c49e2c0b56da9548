#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/epoch_codec.h"

namespace clustermap::client {

// An immutable epoch whose hash matches its records.
struct VerifiedEpoch {
  EpochState state;
  std::optional<pb::EpochDelta> delta{};  // Absent if the epoch came from a snapshot or a cache.
};
using VerifiedEpochPtr = std::shared_ptr<const VerifiedEpoch>;

// Verifies deltas and snapshots for the sessions of one thread. A frame that is byte for byte one that has already been
// verified against the same parent yields the same VerifiedEpoch without being decoded again.
class EpochVerifier {
 public:
  struct Snapshot;
  // One session's position in a snapshot.
  struct Download {
    std::shared_ptr<Snapshot> snapshot;
    size_t chunk_count = 0;
  };

  // Remembers the frames of the newest `shared_epoch_count` epochs.
  EpochVerifier(SectionMask sections, size_t shared_epoch_count);

  // Returns the successor of `parent` if `payload` is the remembered frame of that successor, and otherwise nullptr.
  VerifiedEpochPtr find_successor(const VerifiedEpoch& parent, std::string_view payload) const;
  // `delta` is the contents of `payload`. Errors are those of apply_delta().
  Result<VerifiedEpochPtr> verify_delta(const VerifiedEpoch& parent, pb::EpochDelta delta, std::string_view payload);
  // The same two functions for `compressed_deltas`. The list of find_successors() is valid until verify_batch().
  const std::vector<VerifiedEpochPtr>* find_successors(const VerifiedEpoch& parent, std::string_view payload) const;
  Result<std::vector<VerifiedEpochPtr>> verify_batch(const VerifiedEpoch& parent, std::string_view compressed_deltas,
                                                     std::string_view payload);
  // `chunk` is the contents of `payload`. Returns nullptr before the last chunk.
  Result<VerifiedEpochPtr> verify_chunk(Download& download, const pb::SnapshotChunk& chunk, std::string_view payload);

 private:
  struct SharedDelta {
    std::string payload;
    VerifiedEpochPtr epoch;
  };

  struct SharedBatch {
    std::string payload;
    std::vector<VerifiedEpochPtr> epochs;
  };

  // Removes the first frame from `frames`.
  Result<VerifiedEpochPtr> verify_next_frame(const VerifiedEpoch& parent, std::string_view& frames);
  size_t get_batch_index(const VerifiedEpoch& parent, std::string_view payload) const;
  std::shared_ptr<Snapshot> open_snapshot(std::string_view first_payload);

  SectionMask sections_;
  std::vector<SharedDelta> deltas_;  // Indexed by epoch modulo its size.
  std::vector<SharedBatch> batches_;
  std::deque<std::shared_ptr<Snapshot>> snapshots_;
};

}  // namespace clustermap::client

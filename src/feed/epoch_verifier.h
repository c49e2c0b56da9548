#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "protocol/epoch_codec.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::feed {

// An immutable epoch whose hash matches its records.
struct VerifiedEpoch {
  EpochState state;
  std::optional<Delta> delta{};  // Absent if the epoch came from a snapshot or a cache.
  // The chunks that it came from, if any. A cache stores them instead of encoding the records again.
  std::shared_ptr<const std::string> snapshot_frames{};
  // The merged delta that it came from, if any. A relay passes it on; for all else the epoch follows a gap.
  std::shared_ptr<const pb::EpochDelta> merged_delta{};
};
using VerifiedEpochPtr = std::shared_ptr<const VerifiedEpoch>;
// The epochs of one frame, in order. Never empty.
using EpochBatch = std::shared_ptr<const std::vector<VerifiedEpochPtr>>;

// Error: `hash_mismatch`.
Result<VerifiedEpochPtr> verify_merged_delta(const EpochState& base, pb::EpochDelta delta);

// Turns frames into verified epochs. `payload` is always the frame that the other argument was parsed from, so that a
// subclass can share its results among many subscribers.
class EpochVerifier {
 public:
  // Takes the chunks of one snapshot in order, and returns nullptr before the last.
  using ChunkVerifier = std::function<Result<VerifiedEpochPtr>(const pb::SnapshotChunk&, std::string_view payload)>;

  explicit EpochVerifier(RecordSet::Memory snapshot_memory = RecordSet::Memory::kPrivate)
      : snapshot_memory_(snapshot_memory) {}
  virtual ~EpochVerifier() = default;

  // Returns the result of verify_deltas() if that is a success that needs no pb::RelayEvent, and otherwise nullptr.
  virtual EpochBatch try_verify_payload(const VerifiedEpoch& parent, std::string_view payload) const;
  // `event` has `delta` or `compressed_deltas`. Errors are `malformed` and those of apply_delta().
  virtual Result<EpochBatch> verify_deltas(const VerifiedEpoch& parent, pb::RelayEvent event, std::string_view payload);
  // `payload` is that of the first chunk. `held` are the subscriber's records, which the result shares if most are
  // equal.
  virtual ChunkVerifier start_snapshot(SectionMask sections, const RecordSet& held, std::string_view payload);

 private:
  // Removes the first frame from `frames`.
  Result<EpochBatch> verify_next_frame(const VerifiedEpoch& parent, std::string_view& frames);

  RecordSet::Memory snapshot_memory_;
};

}  // namespace clustermap::feed

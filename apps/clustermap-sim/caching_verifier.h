#pragma once

#include <deque>

#include "feed/epoch_verifier.h"

namespace clustermap::sim {

// Lets the sessions of one thread share verified epochs. A frame that is byte for byte one that has already been
// verified against the same parent yields the same epochs without being decoded again.
class CachingVerifier final : public feed::EpochVerifier {
 public:
  // Remembers the frames of about the newest `epoch_count` epochs, and of more once a session lags further.
  explicit CachingVerifier(size_t epoch_count) : deltas_(epoch_count), batches_(epoch_count) {}

  feed::EpochBatch try_verify_payload(const feed::VerifiedEpoch& parent, std::string_view payload) const override;
  Result<feed::EpochBatch> verify_deltas(const feed::VerifiedEpoch& parent, pb::RelayEvent event,
                                         std::string_view payload) override;
  ChunkVerifier start_snapshot(SectionMask sections, const RecordSet& held, std::string_view payload) override;

 private:
  struct CachedFrame {
    std::string payload;
    feed::EpochBatch epochs;
  };

  struct CachedDelta {
    std::vector<std::string> payloads;  // Relays encode a delta with or without reused suffixes.
    feed::EpochBatch epochs;
  };

  struct CachedSnapshot {
    ChunkVerifier verify_chunk;
    std::vector<std::string> payloads{};  // Of the chunks that `verify_chunk` has consumed.
    feed::VerifiedEpochPtr epoch{};       // Set by the last chunk.
  };

  // Returns the shared epoch that equals the one in `epochs`.
  feed::EpochBatch add_delta(feed::EpochBatch epochs, std::string_view payload);
  void double_delta_capacity();
  Result<feed::VerifiedEpochPtr> verify_chunk(const std::shared_ptr<CachedSnapshot>& snapshot, size_t index,
                                              const pb::SnapshotChunk& chunk, std::string_view payload);

  std::vector<CachedDelta> deltas_;   // Indexed by the epoch.
  std::vector<CachedFrame> batches_;  // Indexed by the parent's epoch plus the payload's size.
  std::deque<std::shared_ptr<CachedSnapshot>> snapshots_;
};

}  // namespace clustermap::sim

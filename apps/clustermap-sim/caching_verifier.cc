#include "clustermap-sim/caching_verifier.h"

#include <fmt/format.h>

#include <algorithm>

namespace clustermap::sim {
namespace {

constexpr size_t kCachedSnapshotCount = 24;

}  // namespace

feed::EpochBatch CachingVerifier::try_verify_payload(const feed::VerifiedEpoch& parent,
                                                     std::string_view payload) const {
  for (const CachedFrame* frame : {&batches_[(parent.state.epoch + payload.size()) % batches_.size()],
                                   &deltas_[parent.state.epoch % deltas_.size()]}) {
    if (frame->epochs && frame->payload == payload && frame->epochs->front()->state.parent_hash == parent.state.hash) {
      return frame->epochs;
    }
  }
  return nullptr;
}

Result<feed::EpochBatch> CachingVerifier::verify_deltas(const feed::VerifiedEpoch& parent, pb::RelayEvent event,
                                                        std::string_view payload) {
  const bool is_batch = event.has_compressed_deltas();
  auto epochs = EpochVerifier::verify_deltas(parent, std::move(event), payload);
  if (!epochs) return epochs;
  CachedFrame& frame = is_batch ? batches_[(parent.state.epoch + payload.size()) % batches_.size()]
                                : deltas_[parent.state.epoch % deltas_.size()];
  if (is_batch || !frame.epochs || frame.epochs->front()->state.epoch <= parent.state.epoch) {
    frame = {std::string(payload), *epochs};
  }
  return epochs;
}

CachingVerifier::ChunkVerifier CachingVerifier::start_snapshot(SectionMask sections, const RecordSet& held,
                                                               std::string_view payload) {
  auto match = std::ranges::find_if(snapshots_, [&](const auto& snapshot) {
    return !snapshot->payloads.empty() && snapshot->payloads.front() == payload;
  });
  if (match == snapshots_.end()) {
    if (snapshots_.size() == kCachedSnapshotCount) snapshots_.pop_front();
    match = snapshots_.insert(snapshots_.end(),
                              std::make_shared<CachedSnapshot>(EpochVerifier::start_snapshot(sections, held, payload)));
  }
  return [this, snapshot = *match, index = size_t{0}](const pb::SnapshotChunk& chunk,
                                                      std::string_view chunk_payload) mutable {
    auto epoch = verify_chunk(snapshot, index++, chunk, chunk_payload);
    if (!epoch) std::erase(snapshots_, snapshot);
    return epoch;
  };
}

Result<feed::VerifiedEpochPtr> CachingVerifier::verify_chunk(const std::shared_ptr<CachedSnapshot>& snapshot,
                                                             size_t index, const pb::SnapshotChunk& chunk,
                                                             std::string_view payload) {
  if (index == snapshot->payloads.size()) {
    auto epoch = snapshot->verify_chunk(chunk, payload);
    if (!epoch) return epoch;
    snapshot->payloads.emplace_back(payload);
    snapshot->epoch = *std::move(epoch);
  } else if (snapshot->payloads[index] != payload) {
    return Error{ErrorCode::kMalformedSnapshot,
                 fmt::format("two copies of epoch {} differ in chunk {}", chunk.epoch(), index)};
  }
  return chunk.is_last() ? snapshot->epoch : nullptr;
}

}  // namespace clustermap::sim

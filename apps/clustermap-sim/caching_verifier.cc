#include "clustermap-sim/caching_verifier.h"

#include <fmt/format.h>

#include <algorithm>

namespace clustermap::sim {
namespace {

constexpr size_t kCachedSnapshotCount = 24;
constexpr size_t kMaxDeltaCount = 1 << 16;

}  // namespace

feed::EpochBatch CachingVerifier::try_verify_payload(const feed::VerifiedEpoch& parent,
                                                     std::string_view payload) const {
  const auto follows_parent = [&](const feed::EpochBatch& epochs) {
    return epochs && epochs->front()->state.parent_hash == parent.state.hash;
  };
  const CachedFrame& batch = batches_[(parent.state.epoch + payload.size()) % batches_.size()];
  if (batch.payload == payload && follows_parent(batch.epochs)) return batch.epochs;
  const CachedDelta& delta = deltas_[(parent.state.epoch + 1) % deltas_.size()];
  return std::ranges::count(delta.payloads, payload) > 0 && follows_parent(delta.epochs) ? delta.epochs : nullptr;
}

Result<feed::EpochBatch> CachingVerifier::verify_deltas(const feed::VerifiedEpoch& parent, pb::RelayEvent event,
                                                        std::string_view payload) {
  const bool is_batch = event.has_compressed_deltas();
  auto epochs = EpochVerifier::verify_deltas(parent, std::move(event), payload);
  if (!epochs) return epochs;
  if (!is_batch) return add_delta(*std::move(epochs), payload);
  batches_[(parent.state.epoch + payload.size()) % batches_.size()] = {std::string(payload), *epochs};
  return epochs;
}

feed::EpochBatch CachingVerifier::add_delta(feed::EpochBatch epochs, std::string_view payload) {
  const EpochState& state = epochs->front()->state;
  const auto has_newer_epoch = [&] {
    const feed::EpochBatch& cached = deltas_[state.epoch % deltas_.size()].epochs;
    return cached && cached->front()->state.epoch > state.epoch;
  };
  // Lagging sessions would otherwise each apply every delta to a map of their own, and saturate their thread.
  while (has_newer_epoch() && deltas_.size() < kMaxDeltaCount) double_delta_capacity();
  if (has_newer_epoch()) return epochs;
  CachedDelta& delta = deltas_[state.epoch % deltas_.size()];
  const EpochState* cached_state = delta.epochs ? &delta.epochs->front()->state : nullptr;
  if (cached_state == nullptr || cached_state->hash != state.hash || cached_state->parent_hash != state.parent_hash) {
    delta = {{}, std::move(epochs)};
  }
  if (std::ranges::count(delta.payloads, payload) == 0) delta.payloads.emplace_back(payload);
  return delta.epochs;
}

void CachingVerifier::double_delta_capacity() {
  for (CachedDelta& delta : std::exchange(deltas_, std::vector<CachedDelta>(2 * deltas_.size()))) {
    if (!delta.epochs) continue;
    const size_t index = delta.epochs->front()->state.epoch % deltas_.size();
    deltas_[index] = std::move(delta);
  }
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

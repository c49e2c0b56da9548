#include "client/session_epochs.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/compression.h"
#include "protocol/framing.h"
#include "protocol/subscriber.pb.h"

namespace clustermap::client {
namespace {

constexpr size_t kSharedSnapshotCount = 24;

}  // namespace

struct EpochVerifier::Snapshot {
  SnapshotDecoder decoder;
  std::vector<std::string> payloads{};  // Of the chunks that `decoder` has consumed.
  VerifiedEpochPtr epoch{};             // Set by the last chunk.
};

EpochVerifier::EpochVerifier(SectionMask sections, size_t shared_epoch_count)
    : sections_(sections), deltas_(shared_epoch_count), batches_(shared_epoch_count) {}

VerifiedEpochPtr EpochVerifier::find_successor(const VerifiedEpoch& parent, std::string_view payload) const {
  if (deltas_.empty()) return nullptr;
  const SharedDelta& shared = deltas_[(parent.state.epoch + 1) % deltas_.size()];
  if (!shared.epoch || shared.epoch->state.parent_hash != parent.state.hash) return nullptr;
  return shared.payload == payload ? shared.epoch : nullptr;
}

Result<VerifiedEpochPtr> EpochVerifier::verify_delta(const VerifiedEpoch& parent, pb::EpochDelta delta,
                                                     std::string_view payload) {
  auto epoch = std::make_shared<VerifiedEpoch>(parent.state, std::move(delta));
  if (const Status status = apply_delta(epoch->state, *epoch->delta); !status) return status.error();
  if (!deltas_.empty()) {
    SharedDelta& shared = deltas_[epoch->state.epoch % deltas_.size()];
    if (!shared.epoch || shared.epoch->state.epoch < epoch->state.epoch) shared = {std::string(payload), epoch};
  }
  return VerifiedEpochPtr(std::move(epoch));
}

const std::vector<VerifiedEpochPtr>* EpochVerifier::find_successors(const VerifiedEpoch& parent,
                                                                    std::string_view payload) const {
  if (batches_.empty()) return nullptr;
  const SharedBatch& shared = batches_[get_batch_index(parent, payload)];
  if (shared.epochs.empty() || shared.epochs.front()->state.parent_hash != parent.state.hash) return nullptr;
  return shared.payload == payload ? &shared.epochs : nullptr;
}

Result<std::vector<VerifiedEpochPtr>> EpochVerifier::verify_batch(const VerifiedEpoch& parent,
                                                                  std::string_view compressed_deltas,
                                                                  std::string_view payload) {
  const std::string decompressed = decompress_bytes(compressed_deltas).value_or("");
  std::string_view frames = decompressed;
  std::vector<VerifiedEpochPtr> epochs;
  do {
    auto epoch = verify_next_frame(epochs.empty() ? parent : *epochs.back(), frames);
    if (!epoch) return epoch.error();
    epochs.push_back(*std::move(epoch));
  } while (!frames.empty());
  if (!batches_.empty()) batches_[get_batch_index(parent, payload)] = {std::string(payload), epochs};
  return epochs;
}

Result<VerifiedEpochPtr> EpochVerifier::verify_next_frame(const VerifiedEpoch& parent, std::string_view& frames) {
  if (const auto payload = take_frame(frames); payload && *payload) {
    if (VerifiedEpochPtr epoch = find_successor(parent, **payload)) return epoch;
    if (pb::RelayEvent event; parse_message(**payload, event) && event.has_delta()) {
      return verify_delta(parent, std::move(*event.mutable_delta()), **payload);
    }
  }
  return Error{ErrorCode::kMalformed, "compressed_deltas is not a compressed series of delta frames"};
}

size_t EpochVerifier::get_batch_index(const VerifiedEpoch& parent, std::string_view payload) const {
  return (parent.state.epoch + payload.size()) % batches_.size();
}

Result<VerifiedEpochPtr> EpochVerifier::verify_chunk(Download& download, const pb::SnapshotChunk& chunk,
                                                     std::string_view payload) {
  if (chunk.chunk_index() == 0) download = {open_snapshot(payload)};
  if (!download.snapshot) {
    return Error{ErrorCode::kMalformedSnapshot,
                 fmt::format("a snapshot starts with chunk_index {}", chunk.chunk_index())};
  }
  const std::shared_ptr<Snapshot> snapshot = download.snapshot;
  const size_t index = download.chunk_count++;
  if (chunk.is_last()) download = {};

  if (index == snapshot->payloads.size()) {
    auto state = snapshot->decoder.add_chunk(chunk);
    if (!state) {
      std::erase(snapshots_, snapshot);
      return state.error();
    }
    snapshot->payloads.emplace_back(payload);
    if (*state) snapshot->epoch = std::make_shared<VerifiedEpoch>(std::move(**state));
  } else if (snapshot->payloads[index] != payload) {
    std::erase(snapshots_, snapshot);
    return Error{ErrorCode::kMalformedSnapshot,
                 fmt::format("two copies of epoch {} differ in chunk {}", chunk.epoch(), index)};
  }
  return chunk.is_last() ? snapshot->epoch : nullptr;
}

std::shared_ptr<EpochVerifier::Snapshot> EpochVerifier::open_snapshot(std::string_view first_payload) {
  const auto match = std::ranges::find_if(
      snapshots_, [&](const auto& snapshot) { return snapshot->payloads.front() == first_payload; });
  if (match != snapshots_.end()) return *match;
  auto snapshot = std::make_shared<Snapshot>(SnapshotDecoder(sections_));
  if (!deltas_.empty()) snapshots_.push_back(snapshot);
  if (snapshots_.size() > kSharedSnapshotCount) snapshots_.pop_front();
  return snapshot;
}

}  // namespace clustermap::client

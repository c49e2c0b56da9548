#include "feed/epoch_verifier.h"

#include "protocol/compression.h"
#include "protocol/framing.h"
#include "protocol/suffix_reuse.h"

namespace clustermap::feed {

Result<EpochBatch> EpochVerifier::verify_deltas(const VerifiedEpoch& parent, pb::RelayEvent event,
                                                std::string_view /*payload*/) {
  auto epochs = std::make_shared<std::vector<VerifiedEpochPtr>>();
  if (event.has_delta()) {
    if (const Status status = restore_reused_suffixes(event, parent.state.records); !status) return status.error();
    auto epoch = std::make_shared<VerifiedEpoch>(parent.state, std::move(*event.mutable_delta()));
    if (const Status status = apply_delta(epoch->state, *epoch->delta); !status) return status.error();
    epochs->push_back(std::move(epoch));
    return EpochBatch(std::move(epochs));
  }
  const std::string decompressed = decompress_bytes(event.compressed_deltas()).value_or("");
  std::string_view frames = decompressed;
  do {
    const auto batch = verify_next_frame(epochs->empty() ? parent : *epochs->back(), frames);
    if (!batch) return batch.error();
    epochs->insert(epochs->end(), (*batch)->begin(), (*batch)->end());
  } while (!frames.empty());
  return EpochBatch(std::move(epochs));
}

Result<EpochBatch> EpochVerifier::verify_next_frame(const VerifiedEpoch& parent, std::string_view& frames) {
  if (const auto payload = take_frame(frames); payload && *payload) {
    if (EpochBatch batch = find_verified_deltas(parent, **payload)) return batch;
    if (pb::RelayEvent event; parse_message(**payload, event) && event.has_delta()) {
      return verify_deltas(parent, std::move(event), **payload);
    }
  }
  return Error{ErrorCode::kMalformed, "compressed_deltas is not a compressed series of delta frames"};
}

EpochVerifier::ChunkVerifier EpochVerifier::start_snapshot(SectionMask sections, std::string_view /*payload*/) {
  return [decoder = SnapshotDecoder(sections, {.memory = snapshot_memory_}), frames = std::make_shared<std::string>()](
             const pb::SnapshotChunk& chunk, std::string_view) mutable -> Result<VerifiedEpochPtr> {
    auto state = decoder.add_chunk(chunk);
    if (!state) return state.error();
    append_frame(*frames, chunk);
    return *state ? std::make_shared<const VerifiedEpoch>(std::move(**state), std::nullopt, frames) : nullptr;
  };
}

}  // namespace clustermap::feed

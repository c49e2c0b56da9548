#include "feed/epoch_verifier.h"

#include "protocol/compression.h"
#include "protocol/framing.h"
#include "protocol/suffix_reuse.h"

namespace clustermap::feed {
namespace {

constexpr size_t kReservedSnapshotBytes = 8 << 20;

Result<EpochBatch> verify_delta(const VerifiedEpoch& parent, Delta delta) {
  auto epoch = std::make_shared<VerifiedEpoch>(EpochState{}, std::move(delta));
  if (const Status status = derive_epoch(parent.state, *epoch->delta, epoch->state); !status) return status.error();
  return std::make_shared<const std::vector<VerifiedEpochPtr>>(1, std::move(epoch));
}

// Decodes against the held records, and starts again without them if that fails for any reason.
class SnapshotDownload {
 public:
  SnapshotDownload(SectionMask sections, const RecordSet& held, RecordSet::Memory memory)
      : plain_decoder_(sections, {.memory = memory, .accepts_interest = true}) {
    if (held.get_record_count() > 0)
      sharing_decoder_.emplace(sections, SnapshotDecoder::Options{.base = held, .accepts_interest = true});
  }

  Result<VerifiedEpochPtr> add_chunk(const pb::SnapshotChunk& chunk, std::string_view /*payload*/) {
    // Growth would touch twice as many pages, and those that stay untouched cost nothing.
    if (chunk.chunk_index() == 0 && !chunk.is_last()) frames_->reserve(kReservedSnapshotBytes);
    append_frame(*frames_, chunk);
    auto state = (sharing_decoder_ ? *sharing_decoder_ : plain_decoder_).add_chunk(chunk);
    if (!state && sharing_decoder_) {
      sharing_decoder_.reset();
      state = decode_frames();
    }
    if (!state) return state.error();
    return *state ? std::make_shared<const VerifiedEpoch>(std::move(**state), std::nullopt, frames_) : nullptr;
  }

 private:
  Result<std::optional<EpochState>> decode_frames() {
    Result<std::optional<EpochState>> state;
    pb::SnapshotChunk chunk;
    for (std::string_view frames = *frames_; state && !frames.empty();) {
      std::ignore = parse_message(**take_frame(frames, SIZE_MAX), chunk);
      state = plain_decoder_.add_chunk(chunk);
    }
    return state;
  }

  std::optional<SnapshotDecoder> sharing_decoder_;
  SnapshotDecoder plain_decoder_;
  std::shared_ptr<std::string> frames_ = std::make_shared<std::string>();
};

}  // namespace

Result<VerifiedEpochPtr> verify_merged_delta(const EpochState& base, pb::EpochDelta delta) {
  RecordSet records = base.records;
  apply_writes(records, delta.writes());
  Result<EpochState> state = verify_records(std::move(records), base.sections, delta);
  if (!state) return state.error();
  return std::make_shared<const VerifiedEpoch>(
      VerifiedEpoch{.state = *std::move(state), .merged_delta = std::make_shared<pb::EpochDelta>(std::move(delta))});
}

EpochBatch EpochVerifier::try_verify_payload(const VerifiedEpoch& parent, std::string_view payload) const {
  std::optional<Delta> delta = parse_delta_event(payload);
  if (!delta) return nullptr;
  Result<EpochBatch> epochs = verify_delta(parent, *std::move(delta));
  return epochs ? *std::move(epochs) : nullptr;
}

Result<EpochBatch> EpochVerifier::verify_deltas(const VerifiedEpoch& parent, pb::RelayEvent event,
                                                std::string_view /*payload*/) {
  if (event.has_delta()) {
    if (const Status status = restore_reused_suffixes(event, parent.state.records); !status) return status.error();
    return verify_delta(parent, event.delta());
  }
  auto epochs = std::make_shared<std::vector<VerifiedEpochPtr>>();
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
    if (EpochBatch batch = try_verify_payload(parent, **payload)) return batch;
    if (pb::RelayEvent event; parse_message(**payload, event) && event.has_delta()) {
      return verify_deltas(parent, std::move(event), **payload);
    }
  }
  return Error{ErrorCode::kMalformed, "compressed_deltas is not a compressed series of delta frames"};
}

EpochVerifier::ChunkVerifier EpochVerifier::start_snapshot(SectionMask sections, const RecordSet& held,
                                                           std::string_view /*payload*/) {
  return std::bind_front(&SnapshotDownload::add_chunk,
                         std::make_shared<SnapshotDownload>(sections, held, snapshot_memory_));
}

}  // namespace clustermap::feed

#pragma once

#include <optional>
#include <string>

#include "base/result.h"
#include "protocol/delta.h"
#include "protocol/epoch.pb.h"
#include "records/epoch_state.h"

namespace clustermap {

using Writes = google::protobuf::RepeatedPtrField<pb::Write>;

void apply_writes(RecordSet& records, const Writes& writes);
void apply_writes(RecordSet& records, const Delta& delta);
// Appends a put, or a deletion if `value` is nullopt.
void add_write(Writes& writes, std::string_view key, std::optional<std::string_view> value);

// Returns nullopt for a deletion.
inline std::optional<std::string_view> get_written_value(const pb::Write& write) {
  return write.has_value() ? std::optional<std::string_view>(write.value()) : std::nullopt;
}

pb::Interest encode_interest(const Interest& interest);
InterestPtr decode_interest(const pb::Interest& interest);

// Advances `state` by one epoch, or a filtered one by a range. Leaves it unchanged and returns `epoch_gap` unless
// `delta` starts at its epoch, or `hash_mismatch` unless its parent hash and its hash match the contents.
Status apply_delta(EpochState& state, const Delta& delta);
// The same for a copy of `parent` in `next`, which is unspecified after an error.
Status derive_epoch(const EpochState& parent, const Delta& delta, EpochState& next);

// Returns the epoch that `delta` produces for a receiver of `sections`, or `hash_mismatch` unless it has `records`.
Result<EpochState> verify_records(RecordSet records, SectionMask sections, const pb::EpochDelta& delta);

// Returns the part of `delta` for a receiver of `sections`. `digests` are those of the epoch that `delta` produces.
pb::EpochDelta filter_delta(const pb::EpochDelta& delta, const SectionDigests& digests, SectionMask sections);

// Encodes `sections` of `state` one chunk at a time, about a millisecond each, so an event loop can interleave work.
// With `state.interest`, it encodes the filtered map, whatever other records `state` has.
class SnapshotEncoder {
 public:
  SnapshotEncoder(EpochState state, SectionMask sections) : state_(std::move(state)), sections_(sections) {}

  bool is_done() const { return is_done_; }
  // Throws QuarantineError, after which this encoder is unusable.
  pb::SnapshotChunk encode_next_chunk();

 private:
  EpochState state_;
  SectionMask sections_;
  std::string next_key_;
  Digest encoded_access_digest_{};  // With an interest.
  uint32_t chunk_index_ = 0;
  bool is_done_ = false;
};

class SnapshotDecoder {
 public:
  struct Options {
    bool verify_hash = true;  // A worker's records include unsealed writes, which no epoch hash covers.
    RecordSet::Memory memory = RecordSet::Memory::kPrivate;
    // The result shares the records that these have too, which saves their memory and their hashes. The decoder then
    // also returns `malformed_snapshot` if the keys do not ascend or too many records differ.
    std::optional<RecordSet> base{};
    bool accepts_interest = false;  // A snapshot that names an interest yields a filtered map, whatever `sections` is.
  };

  explicit SnapshotDecoder(SectionMask sections) : sections_(sections) {}
  SnapshotDecoder(SectionMask sections, Options options) : sections_(sections), options_(std::move(options)) {}

  // Returns the state after the last chunk and nullopt before it. Errors: `malformed_snapshot`, `hash_mismatch`.
  Result<std::optional<EpochState>> add_chunk(const pb::SnapshotChunk& chunk);

 private:
  bool try_append_records(std::string_view encoded_write_set, bool is_last);
  bool try_compare_records(std::span<const record_tree::RecordView> records, bool is_last);

  SectionMask sections_;
  Options options_;
  RecordSet records_;
  Writes differences_;  // From `options_.base`. They are applied only at the end, because others may read its memory.
  size_t difference_bytes_ = 0;
  std::string last_key_;
  bool is_ascending_ = true;  // Every chunk so far has passed try_append_records().
  uint32_t next_chunk_index_ = 0;
};

}  // namespace clustermap

#include "protocol/epoch_codec.h"

#include <fmt/core.h>
#include <google/protobuf/io/coded_stream.h>

#include "protocol/compression.h"
#include "protocol/quarantine.h"

namespace clustermap {
namespace {

constexpr size_t kTargetChunkBytes = 256 << 10;

using DigestList = google::protobuf::RepeatedPtrField<std::string>;

bool is_omitted(SectionMask sections, size_t section_index) {
  return (sections & to_mask(static_cast<Section>(section_index))) == 0;
}

void add_omitted_digests(const SectionDigests& digests, SectionMask sections, DigestList& output) {
  for (size_t index = 0; index < digests.size(); ++index) {
    if (is_omitted(sections, index)) output.Add(std::string(to_view(digests[index])));
  }
}

// Returns the state that `header`, an EpochDelta or a SnapshotChunk, claims for `records`.
EpochState make_state(const auto& header, SectionMask sections, RecordSet records) {
  SectionDigests digests = get_published_digests(records);
  auto omitted_digest = header.omitted_digests().begin();
  for (size_t index = 0; index < digests.size() && omitted_digest != header.omitted_digests().end(); ++index) {
    if (is_omitted(sections, index)) (omitted_digest++)->copy(digests[index].data(), digests[index].size());
  }
  return {header.epoch(), header.hash(), header.parent_hash(), sections, digests, std::move(records)};
}

Status verify_hash(const EpochState& state) {
  if (compute_epoch_hash(state.epoch, state.digests) == state.hash) return {};
  if (state.epoch == 0 && state.hash.empty() && state.records.get_record_count() == 0) return {};
  return Error{ErrorCode::kHashMismatch, fmt::format("the contents of epoch {} do not match its hash", state.epoch)};
}

// Removes the first field from `message` and returns its bytes, if it is length-delimited and has `field_number`.
std::optional<std::string_view> take_bytes_field(std::string_view& message, int field_number) {
  constexpr int kLengthDelimited = 2;
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(message.data()),
                                               static_cast<int>(message.size()));
  int size = 0;
  if (!input.ExpectTag(field_number << 3 | kLengthDelimited) || !input.ReadVarintSizeAsInt(&size) ||
      !input.Skip(size)) {
    return std::nullopt;
  }
  const std::string_view bytes = message.substr(input.CurrentPosition() - size, size);
  message.remove_prefix(input.CurrentPosition());
  return bytes;
}

}  // namespace

void apply_writes(RecordSet& records, const Writes& writes) {
  for (const pb::Write& write : writes) {
    write.has_value() ? records.put_record(write.key(), write.value()) : records.delete_record(write.key());
  }
}

void add_write(Writes& writes, std::string_view key, std::optional<std::string_view> value) {
  pb::Write& write = *writes.Add();
  write.set_key(key.data(), key.size());
  if (value) write.set_value(value->data(), value->size());
}

Status apply_delta(EpochState& state, const pb::EpochDelta& delta) {
  if (delta.epoch() != state.epoch + 1) {
    return Error{ErrorCode::kEpochGap, fmt::format("epoch {} does not follow epoch {}", delta.epoch(), state.epoch)};
  }
  if (delta.parent_hash() != state.hash) {
    return Error{ErrorCode::kHashMismatch,
                 fmt::format("parent_hash of epoch {} is not the hash of epoch {}", delta.epoch(), state.epoch)};
  }
  RecordSet records = state.records;
  apply_writes(records, delta.writes());
  Result<EpochState> next_state = verify_records(std::move(records), state.sections, delta);
  if (!next_state) return next_state.error();
  state = *std::move(next_state);
  return {};
}

Result<EpochState> verify_records(RecordSet records, SectionMask sections, const pb::EpochDelta& delta) {
  EpochState state = make_state(delta, sections, std::move(records));
  if (const Status status = verify_hash(state); !status) return status.error();
  return state;
}

pb::EpochDelta filter_delta(const pb::EpochDelta& delta, const SectionDigests& digests, SectionMask sections) {
  pb::EpochDelta filtered;
  filtered.set_epoch(delta.epoch());
  filtered.set_hash(delta.hash());
  filtered.set_parent_hash(delta.parent_hash());
  for (const pb::Write& write : delta.writes()) {
    if (contains_key(sections, write.key())) *filtered.add_writes() = write;
  }
  add_omitted_digests(digests, sections, *filtered.mutable_omitted_digests());
  return filtered;
}

pb::SnapshotChunk SnapshotEncoder::encode_next_chunk() {
  google::protobuf::Arena arena;
  auto& write_set = *google::protobuf::Arena::CreateMessage<pb::WriteSet>(&arena);
  size_t scanned_bytes = 0;
  is_done_ = true;
  state_.records.scan_records("", std::string(next_key_), [&](std::string_view key, std::string_view value) {
    if (scanned_bytes >= kTargetChunkBytes) {
      next_key_ = key;
      is_done_ = false;
      return false;
    }
    scanned_bytes += key.size() + value.size();
    if (contains_key(sections_, key)) add_write(*write_set.mutable_writes(), key, value);
    return true;
  });

  pb::SnapshotChunk chunk;
  chunk.set_epoch(state_.epoch);
  chunk.set_hash(state_.hash);
  chunk.set_parent_hash(state_.parent_hash);
  chunk.set_chunk_index(chunk_index_++);
  chunk.set_is_last(is_done_);
  add_omitted_digests(state_.digests, sections_, *chunk.mutable_omitted_digests());
  const auto encode = [&] { chunk.set_compressed_records(compress_bytes(write_set.SerializeAsString())); };
  const auto encode_alone = [](const Writes& writes) {
    pb::WriteSet part;
    *part.mutable_writes() = writes;
    compress_bytes(part.SerializeAsString());
  };
  if (!try_process_writes(NativeStep::kSnapshot, write_set.writes(), encode, encode_alone)) {
    throw QuarantineError(NativeStep::kSnapshot);
  }
  return chunk;
}

Result<std::optional<EpochState>> SnapshotDecoder::add_chunk(const pb::SnapshotChunk& chunk) {
  if (chunk.chunk_index() == 0) {
    records_ = {};
    last_key_.clear();
    is_ascending_ = true;
    next_chunk_index_ = 0;
  }
  if (chunk.chunk_index() != next_chunk_index_) {
    return Error{ErrorCode::kMalformedSnapshot,
                 fmt::format("chunk_index is {}, expected {}", chunk.chunk_index(), next_chunk_index_)};
  }
  const auto encoded = decompress_bytes(chunk.compressed_records());
  is_ascending_ = is_ascending_ && encoded && try_append_records(*encoded);
  pb::WriteSet write_set;
  if (!is_ascending_ && (!encoded || !write_set.ParseFromString(*encoded))) {
    return Error{ErrorCode::kMalformedSnapshot,
                 fmt::format("chunk {} is not a compressed write set", chunk.chunk_index())};
  }
  apply_writes(records_, write_set.writes());
  ++next_chunk_index_;
  if (!chunk.is_last()) return {std::nullopt};

  next_chunk_index_ = 0;
  EpochState state = make_state(chunk, sections_, std::exchange(records_, {}));
  if (const Status status = verify_hash(state); options_.verify_hash && !status) return status.error();
  return {std::move(state)};
}

// Handles what SnapshotEncoder produces, without an allocation or a search per record: puts of ascending keys, with no
// other field. Otherwise it returns false and changes nothing.
bool SnapshotDecoder::try_append_records(std::string_view encoded_write_set) {
  std::vector<record_tree::RecordView> records;
  std::string_view last_key = last_key_;
  while (!encoded_write_set.empty()) {
    auto write = take_bytes_field(encoded_write_set, pb::WriteSet::kWritesFieldNumber);
    const auto key = write ? take_bytes_field(*write, pb::Write::kKeyFieldNumber) : std::nullopt;
    const auto value = key ? take_bytes_field(*write, pb::Write::kValueFieldNumber) : std::nullopt;
    if (!value || !write->empty() || *key <= last_key) return false;
    records.push_back({last_key = *key, *value});
  }
  records_.append_records(records, options_.memory);
  last_key_ = std::string(last_key);
  return true;
}

}  // namespace clustermap

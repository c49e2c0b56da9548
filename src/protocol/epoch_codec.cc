#include "protocol/epoch_codec.h"

#include <fmt/core.h>

#include <protozero/exception.hpp>

#include "protocol/compression.h"
#include "protocol/framing.h"
#include "protocol/quarantine.h"
#include "records/epoch_proof.h"

namespace clustermap {
namespace {

constexpr size_t kTargetChunkBytes = 256 << 10;
// Changing a record costs about this many times as much as appending one.
constexpr size_t kMinBaseToDifferenceRatio = 4;

constexpr auto kAccessIndex = static_cast<size_t>(Section::kAccess);

using DigestList = google::protobuf::RepeatedPtrField<std::string>;

bool is_omitted(SectionMask sections, size_t section_index) {
  return (sections & to_mask(static_cast<Section>(section_index))) == 0;
}

void add_omitted_digests(const SectionDigests& digests, SectionMask sections, DigestList& output) {
  for (size_t index = 0; index < digests.size(); ++index) {
    // After std::bad_alloc, the overload of Add() for an rvalue leaves an uninitialized pointer in `output`.
    if (is_omitted(sections, index)) *output.Add() = to_view(digests[index]);
  }
}

// `get_omitted_digest` takes the index of an omitted section among those.
void set_digests(EpochState& state, const auto& get_omitted_digest) {
  state.digests = get_published_digests(state.records);
  for (size_t index = 0, omitted_count = 0; index < state.digests.size(); ++index) {
    if (!is_omitted(state.sections, index)) continue;
    get_omitted_digest(omitted_count++).copy(state.digests[index].data(), sizeof(Digest));
  }
  if (!state.interest) return;
  accumulate_digest(state.digests[kAccessIndex], state.records.get_section_digest(Section::kAccess), 1);
}

// Returns the state that `header`, an EpochDelta or a SnapshotChunk, claims for `records`.
EpochState make_state(const auto& header, SectionMask sections, RecordSet records, InterestPtr interest = {}) {
  EpochState state{header.epoch(), header.hash(), header.parent_hash(), sections, {}, std::move(records)};
  state.proof = header.proof().substr(0, kEpochProofBytes);
  if (interest) state.sections = kFilteredSections;
  state.interest = std::move(interest);
  set_digests(state, [&](int index) {
    return index < header.omitted_digests_size() ? header.omitted_digests(index) : std::string_view();
  });
  return state;
}

Status verify_hash(const EpochState& state) {
  if (to_view(compute_epoch_digest(state.epoch, state.digests)) == state.hash) return {};
  if (state.epoch == 0 && state.hash.empty() && state.records.get_record_count() == 0) return {};
  return Error{ErrorCode::kHashMismatch, fmt::format("the contents of epoch {} do not match its hash", state.epoch)};
}

}  // namespace

void apply_writes(RecordSet& records, const Writes& writes) {
  for (const pb::Write& write : writes) {
    write.has_value() ? records.put_record(write.key(), write.value()) : records.delete_record(write.key());
  }
}

void apply_writes(RecordSet& records, const Delta& delta) {
  std::array<std::string_view, RecordSet::kMaxPrefetchCount> keys;
  for (Delta::Writes writes = delta.get_writes(); writes != writes.end();) {
    size_t count = 0;
    for (Delta::Writes ahead = writes; count < keys.size() && ahead != ahead.end(); ++ahead)
      keys[count++] = (*ahead).key;
    if (count > 1) records.prefetch_records({keys.data(), count});
    for (; count > 0; --count, ++writes) {
      const auto& [key, value] = *writes;
      value ? records.put_record(key, *value) : records.delete_record(key);
    }
  }
}

void add_write(Writes& writes, std::string_view key, std::optional<std::string_view> value) {
  pb::Write& write = *writes.Add();
  write.set_key(key.data(), key.size());
  if (value) write.set_value(value->data(), value->size());
}

pb::Interest encode_interest(const Interest& interest) {
  pb::Interest message;
  message.mutable_client_names()->Add(interest.get_client_names().begin(), interest.get_client_names().end());
  return message;
}

InterestPtr decode_interest(const pb::Interest& interest) {
  return std::make_shared<const Interest>(std::vector(interest.client_names().begin(), interest.client_names().end()));
}

Status apply_delta(EpochState& state, const Delta& delta) {
  EpochState next;
  Status status = derive_epoch(state, delta, next);
  if (status) state = std::move(next);
  return status;
}

Status derive_epoch(const EpochState& parent, const Delta& delta, EpochState& next) {
  next.epoch = delta.get_epoch();
  if (delta.get_base_epoch() != parent.epoch || next.epoch < parent.epoch ||
      delta.is_range() != (parent.interest != nullptr)) {
    return Error{ErrorCode::kEpochGap, fmt::format("epoch {} does not follow epoch {}", next.epoch, parent.epoch)};
  }
  if (!delta.is_range() && delta.get_parent_hash() != parent.hash) {
    return Error{ErrorCode::kHashMismatch,
                 fmt::format("parent_hash of epoch {} is not the hash of epoch {}", next.epoch, parent.epoch)};
  }
  next.hash = delta.get_hash();
  next.parent_hash = delta.get_parent_hash();
  next.proof = delta.get_proof().substr(0, kEpochProofBytes);
  next.interest = parent.interest;
  if (const auto encoded = delta.get_interest(); encoded && delta.is_range()) {
    pb::Interest interest;
    if (!parse_message(*encoded, interest))
      return Error{ErrorCode::kMalformed, fmt::format("the interest of epoch {} is malformed", next.epoch)};
    next.interest = decode_interest(interest);
  }
  next.sections = parent.sections;
  next.records = parent.records;
  apply_writes(next.records, delta);
  set_digests(next, [&](size_t index) { return delta.get_omitted_digest(index); });
  return verify_hash(next);
}

Result<EpochState> verify_records(RecordSet records, SectionMask sections, const pb::EpochDelta& delta) {
  EpochState state = make_state(delta, sections, std::move(records));
  if (const Status status = verify_hash(state); !status) return status.error();
  return state;
}

pb::EpochDelta filter_delta(const pb::EpochDelta& delta, const SectionDigests& digests, SectionMask sections) {
  pb::EpochDelta filtered;
  filtered.set_epoch(delta.epoch());
  if (delta.has_base_epoch()) filtered.set_base_epoch(delta.base_epoch());
  filtered.set_hash(delta.hash());
  filtered.set_parent_hash(delta.parent_hash());
  filtered.set_proof(delta.proof());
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
  const Interest* const interest = state_.interest.get();
  is_done_ = true;
  state_.records.scan_records("", std::string(next_key_), [&](std::string_view key, std::string_view value) {
    const bool skips_clients = interest != nullptr && interest->get_client_names().empty() && find_client_name(key);
    if (skips_clients || scanned_bytes >= kTargetChunkBytes) {
      next_key_ = skips_clients ? skip_client_records(key) : key;
      is_done_ = false;
      return false;
    }
    scanned_bytes += key.size() + value.size();
    if (interest != nullptr ? !interest->contains_key(key) : !contains_key(sections_, key)) return true;
    add_write(*write_set.mutable_writes(), key, value);
    if (interest != nullptr && get_section(key) == Section::kAccess)
      accumulate_digest(encoded_access_digest_, compute_record_digest(key, value), 1);
    return true;
  });

  pb::SnapshotChunk chunk;
  chunk.set_epoch(state_.epoch);
  chunk.set_hash(state_.hash);
  chunk.set_parent_hash(state_.parent_hash);
  chunk.set_proof(state_.proof);
  chunk.set_chunk_index(chunk_index_++);
  chunk.set_is_last(is_done_);
  SectionDigests omitted_digests = state_.digests;
  if (interest != nullptr) {
    accumulate_digest(omitted_digests[kAccessIndex], encoded_access_digest_, -1);
    *chunk.mutable_interest() = is_done_ ? encode_interest(*interest) : pb::Interest();
  }
  add_omitted_digests(omitted_digests, interest != nullptr ? kFilteredSections : sections_,
                      *chunk.mutable_omitted_digests());
  const auto encode = [&] { chunk.set_compressed_records(compress_bytes(write_set.SerializeAsString())); };
  const auto encode_alone = [](const Writes& writes) {
    pb::WriteSet part;
    *part.mutable_writes() = writes;
    compress_bytes(part.SerializeAsString());
  };
  if (!try_encode_writes(QuarantineScope::kSnapshot, write_set.writes(), encode, encode_alone)) {
    throw QuarantineError();
  }
  return chunk;
}

Result<std::optional<EpochState>> SnapshotDecoder::add_chunk(const pb::SnapshotChunk& chunk) {
  if (chunk.chunk_index() == 0) {
    records_ = options_.base.value_or(RecordSet());
    differences_.Clear();
    difference_bytes_ = 0;
    last_key_.clear();
    is_ascending_ = true;
    next_chunk_index_ = 0;
  }
  if (chunk.chunk_index() != next_chunk_index_) {
    return Error{ErrorCode::kMalformedSnapshot,
                 fmt::format("chunk_index is {}, expected {}", chunk.chunk_index(), next_chunk_index_)};
  }
  const auto encoded = decompress_bytes(chunk.compressed_records());
  is_ascending_ = is_ascending_ && encoded && try_append_records(*encoded, chunk.is_last());
  pb::WriteSet write_set;
  if (!is_ascending_ && (options_.base || !encoded || !write_set.ParseFromString(*encoded))) {
    return Error{ErrorCode::kMalformedSnapshot,
                 fmt::format("chunk {} is not a compressed write set", chunk.chunk_index())};
  }
  apply_writes(records_, write_set.writes());
  ++next_chunk_index_;
  if (!chunk.is_last()) return {std::nullopt};

  next_chunk_index_ = 0;
  apply_writes(records_, differences_);
  EpochState state =
      make_state(chunk, sections_, std::exchange(records_, {}),
                 options_.accepts_interest && chunk.has_interest() ? decode_interest(chunk.interest()) : nullptr);
  if (const Status status = verify_hash(state); options_.verify_hash && !status) return status.error();
  return {std::move(state)};
}

// Handles what SnapshotEncoder produces, without an allocation or a search per record: puts of ascending keys.
// Otherwise it returns false and leaves `records_` unchanged.
bool SnapshotDecoder::try_append_records(std::string_view encoded_write_set, bool is_last) try {
  std::vector<record_tree::RecordView> records;
  std::string_view last_key = last_key_;
  for (const auto& [key, value] : Delta::Writes(encoded_write_set, pb::WriteSet::kWritesFieldNumber)) {
    if (!value || key <= last_key) return false;
    records.push_back({last_key = key, *value});
  }
  if (!options_.base) {
    records_.append_records(records, options_.memory);
  } else if (!try_compare_records(records, is_last)) {
    return false;
  }
  last_key_ = std::string(last_key);
  return true;
} catch (const protozero::exception&) {
  return false;
}

// Merges `records` with those of the base that follow `last_key_`.
bool SnapshotDecoder::try_compare_records(std::span<const record_tree::RecordView> records, bool is_last) {
  const size_t max_bytes = records_.get_byte_count() / kMinBaseToDifferenceRatio;
  const auto add_difference = [&](std::string_view key, std::optional<std::string_view> value) {
    difference_bytes_ += key.size() + value.value_or("").size();
    if (difference_bytes_ <= max_bytes) add_write(differences_, key, value);
  };
  auto record = records.begin();
  records_.scan_records("", last_key_ + '\0', [&](std::string_view key, std::string_view value) {
    for (; record != records.end() && record->key < key; ++record) add_difference(record->key, record->value);
    if (record == records.end() && !is_last) return false;
    if (record == records.end() || record->key != key) {
      add_difference(key, std::nullopt);
      return true;
    }
    if (record->value != value) add_difference(key, record->value);
    ++record;
    return true;
  });
  for (; record != records.end(); ++record) add_difference(record->key, record->value);
  return difference_bytes_ <= max_bytes;
}

}  // namespace clustermap

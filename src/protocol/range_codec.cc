#include "protocol/range_codec.h"

#include <fmt/format.h>

#include <bit>
#include <cstring>
#include <protozero/pbf_writer.hpp>
#include <set>

#include "protocol/compression.h"

namespace clustermap {
namespace {

constexpr size_t kWordBytes = 4;
constexpr size_t kMaxWordCount = 64;

Error make_range_error(std::string_view cause) {
  return {ErrorCode::kMalformed, fmt::format("a range delta {}", cause)};
}

// Removes `byte_count` bytes from `input`, or returns nullopt if it has fewer.
std::optional<std::string_view> take_bytes(std::string_view& input, size_t byte_count) {
  if (byte_count > input.size()) return std::nullopt;
  return std::exchange(input, input.substr(byte_count)).substr(0, byte_count);
}

// Appends to an encoded EpochDelta, without a message for each write.
class DeltaBuilder {
 public:
  DeltaBuilder(const RecordSet& base, std::string header, bool skips_epochs)
      : base_(base), bytes_(std::move(header)), skips_epochs_(skips_epochs) {}

  void add_write(std::string_view key, std::optional<std::string_view> value) {
    if (base_.find_record(key) != value || may_be_reverted(key)) append_write(key, value);
  }

  // Returns false unless the base has a value with all of the words in `word_mask`.
  bool try_add_words(std::string_view key, WordMask word_mask, std::string_view words) {
    const std::optional<std::string_view> base_value = base_.find_record(key);
    if (!base_value || base_value->size() < std::bit_width(word_mask) * kWordBytes) return false;
    value_ = *base_value;
    for (; word_mask != 0; word_mask &= word_mask - 1, words.remove_prefix(kWordBytes)) {
      std::memcpy(value_.data() + std::countr_zero(word_mask) * kWordBytes, words.data(), kWordBytes);
    }
    if (value_ != *base_value || may_be_reverted(key)) append_write(key, value_);
    return true;
  }

  Delta take_delta() const { return Delta::parse_bytes(bytes_).value(); }

 private:
  // Such a write is kept even if it changes nothing, so that subscribers learn that a skipped epoch had another value.
  bool may_be_reverted(std::string_view key) const { return skips_epochs_ && get_section(key) != Section::kAccess; }

  void append_write(std::string_view key, std::optional<std::string_view> value) {
    protozero::pbf_writer delta_writer(bytes_);
    protozero::pbf_writer writer(delta_writer, pb::EpochDelta::kWritesFieldNumber);
    writer.add_bytes(pb::Write::kKeyFieldNumber, key.data(), key.size());
    if (value) writer.add_bytes(pb::Write::kValueFieldNumber, value->data(), value->size());
  }

  const RecordSet& base_;
  std::string bytes_;
  bool skips_epochs_;
  std::string value_;
};

Status add_client_writes(DeltaBuilder& builder, const EpochState& base, const pb::RangeDelta& range,
                         const Interest& interest) {
  for (const pb::Write& write : range.client_writes()) {
    if (!find_client_name(write.key()) || !interest.contains_key(write.key()))
      return make_range_error(fmt::format("has the key {:?}, which is not of a client of its interest", write.key()));
    builder.add_write(write.key(), get_written_value(write));
  }
  if (!range.has_all_client_records()) return {};
  std::set<std::string_view> keys;
  for (const pb::Write& write : range.client_writes()) keys.insert(write.key());
  base.interest->visit_client_records(base.records, [&](std::string_view key, std::string_view /*value*/) {
    if (!keys.contains(key)) builder.add_write(key, std::nullopt);
    return true;
  });
  return {};
}

// Removes the words that `word_mask` selects from the start of `words`.
Status add_changed_words(DeltaBuilder& builder, const std::string& key, WordMask word_mask, std::string_view& words) {
  const auto changed_words = take_bytes(words, std::popcount(word_mask) * kWordBytes);
  if (!changed_words) return make_range_error("has too few words");
  if (builder.try_add_words(key, word_mask, *changed_words)) return {};
  return Error{ErrorCode::kHashMismatch, fmt::format("a range delta changes words that {:?} lacks", key)};
}

Status add_common_changes(DeltaBuilder& builder, std::string_view compressed) {
  if (compressed.empty()) return {};
  const std::optional<std::string> encoded = decompress_bytes(compressed);
  pb::RecordChanges changes;
  if (!encoded || !changes.ParseFromString(*encoded)) return make_range_error("has undecodable common_changes");
  const int change_count = changes.forms_size();
  if (changes.key_prefix_sizes_size() != change_count || changes.key_suffix_sizes_size() != change_count)
    return make_range_error("has columns of different lengths");
  std::string_view suffixes = changes.key_suffixes();
  std::string_view values = changes.values();
  std::string_view words = changes.words();
  int mask_index = 0;
  std::string key;
  for (int index = 0; index < change_count; ++index) {
    const auto suffix = take_bytes(suffixes, changes.key_suffix_sizes(index));
    if (!suffix || changes.key_prefix_sizes(index) > key.size()) return make_range_error("has a truncated key");
    key.resize(changes.key_prefix_sizes(index));
    key += *suffix;
    if (find_client_name(key) || !contains_key(kPublishedSections, key))
      return make_range_error(fmt::format("has the key {:?} among its common_changes", key));
    const uint32_t form = changes.forms(index);
    if (form == pb::RecordChanges::DELETION) {
      builder.add_write(key, std::nullopt);
    } else if (form == pb::RecordChanges::WORDS) {
      if (mask_index == changes.word_masks_size()) return make_range_error("has too few word_masks");
      if (Status status = add_changed_words(builder, key, changes.word_masks(mask_index++), words); !status)
        return status;
    } else {
      const auto value = take_bytes(values, form - pb::RecordChanges::VALUE);
      if (!value) return make_range_error("has a truncated value");
      builder.add_write(key, value);
    }
  }
  return {};
}

}  // namespace

WordMask compute_word_mask(std::optional<std::string_view> previous_value, std::optional<std::string_view> value) {
  if (!previous_value || !value || previous_value->size() != value->size()) return kWholeValue;
  const size_t word_count = std::min(value->size() / kWordBytes, kMaxWordCount);
  if (previous_value->substr(word_count * kWordBytes) != value->substr(word_count * kWordBytes)) return kWholeValue;
  WordMask word_mask = 0;
  for (size_t index = 0; index < word_count; ++index) {
    const size_t offset = index * kWordBytes;
    if (std::memcmp(previous_value->data() + offset, value->data() + offset, kWordBytes) != 0)
      word_mask |= WordMask{1} << index;
  }
  return word_mask;
}

std::string encode_common_changes(std::span<const ChangedRecord> changes, const RecordSet& records) {
  if (changes.empty()) return "";
  pb::RecordChanges columns;
  std::string_view previous_key;
  for (const auto& [key, word_mask] : changes) {
    const size_t prefix_size = std::ranges::mismatch(key, previous_key).in1 - key.begin();
    previous_key = key;
    columns.add_key_prefix_sizes(prefix_size);
    columns.add_key_suffix_sizes(key.size() - prefix_size);
    columns.mutable_key_suffixes()->append(key.substr(prefix_size));
    const std::optional<std::string_view> value = records.find_record(key);
    if (!value) {
      columns.add_forms(pb::RecordChanges::DELETION);
    } else if (word_mask == kWholeValue) {
      columns.add_forms(pb::RecordChanges::VALUE + value->size());
      columns.mutable_values()->append(*value);
    } else {
      columns.add_forms(pb::RecordChanges::WORDS);
      columns.add_word_masks(word_mask);
      for (WordMask remainder = word_mask; remainder != 0; remainder &= remainder - 1) {
        columns.mutable_words()->append(value->substr(std::countr_zero(remainder) * kWordBytes, kWordBytes));
      }
    }
  }
  return compress_bytes(columns.SerializeAsString());
}

Result<Delta> decode_range(const EpochState& base, const pb::RangeDelta& range, const Interest& interest) {
  pb::EpochDelta header;
  header.set_base_epoch(base.epoch);
  header.set_epoch(range.epoch());
  header.set_hash(range.hash());
  header.set_parent_hash(range.parent_hash());
  header.set_proof(range.proof());
  header.add_omitted_digests(range.omitted_digest());
  if (interest.get_id() != base.interest->get_id()) *header.mutable_interest() = encode_interest(interest);
  DeltaBuilder builder(base.records, header.SerializeAsString(), range.epoch() > base.epoch + 1);
  if (Status status = add_client_writes(builder, base, range, interest); !status) return status.error();
  if (Status status = add_common_changes(builder, range.common_changes()); !status) return status.error();
  return builder.take_delta();
}

}  // namespace clustermap

#pragma once

#include <span>

#include "protocol/epoch_codec.h"

// The range deltas of a filtered map; see records/interest.h.
namespace clustermap {

// Bit N stands for the bytes 4N to 4N + 3 of a value. The mask of several writes is the union of theirs.
using WordMask = uint64_t;
// The value is new, deleted or resized, or has changed beyond the words that a mask can name.
inline constexpr WordMask kWholeValue = ~WordMask{0};

WordMask compute_word_mask(std::optional<std::string_view> previous_value, std::optional<std::string_view> value);

struct ChangedRecord {
  std::string_view key;
  WordMask word_mask = kWholeValue;
};

// Returns RangeDelta.common_changes. `changes` have distinct keys in ascending order. `records` have the new values.
std::string encode_common_changes(std::span<const ChangedRecord> changes, const RecordSet& records);

// Returns the delta from the filtered map `base` to the epoch of `range`, for derive_epoch(). It has only the writes
// that change `base`, whose epoch may be any from `range.base_epoch` to `range.epoch`. `interest` is the one that
// `range` names, and needs `has_all_client_records` unless it is that of `base`.
// Errors: `malformed`, and `hash_mismatch` if `base` lacks a value of which only some words are sent.
Result<Delta> decode_range(const EpochState& base, const pb::RangeDelta& range, const Interest& interest);

}  // namespace clustermap

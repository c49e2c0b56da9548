#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/record_reader.h"
#include "base/result.h"

// A generation is a sequence of totally ordered map states. A cluster's first start, the finalization of release 0.6
// and each restore create one. Its record is plain text, so the replica reads it without map code.
namespace clustermap {

// The default value stands for a map of release 0.5 or earlier, and precedes every generation.
struct Generation {
  uint64_t number = 0;  // Above the Unix time in milliseconds, and above every number that its creator has seen.
  std::string id{};     // kGenerationIdBytes random bytes, in lowercase hexadecimal.

  explicit operator bool() const { return number != 0; }
  bool operator==(const Generation&) const = default;
};

inline constexpr size_t kGenerationIdBytes = 16;

// Each published section has a copy of the record, so every cache carries it under the epoch's hash.
inline constexpr std::array<std::string_view, 3> kGenerationKeys = {"t/generation", "p/generation", "a/generation"};
// A pb::Ancestry. It exists if and only if a restore created the generation.
inline constexpr std::string_view kAncestryKey = "t/ancestry";
// Exists from a restore until `restore finish`. No subscriber is fed a state that has it. Its value means nothing.
inline constexpr std::string_view kRestoringKey = "t/restoring";
// A pb::RestoreState, about the latest restore.
inline constexpr std::string_view kRestoreStateKey = "s/module/restore";

// Returns a generation whose number exceeds both `now_ms` and `highest_number`. `random_bytes` must have at least
// kGenerationIdBytes.
Generation create_generation(int64_t now_ms, uint64_t highest_number, std::string_view random_bytes);

// Returns "NUMBER ID", or an empty string for the default value. Records and messages hold this form.
std::string encode_generation(const Generation& generation);
// Returns nullopt if encode_generation() cannot have produced `text`.
std::optional<Generation> decode_generation(std::string_view text);

// Returns the default value if `records` have no valid generation record.
Generation read_generation(const RecordReader& records);

// True once release 0.6 is finalized. Until then, nothing that release 0.5 cannot read may be stored or sent.
// `records` must include the topology section.
inline bool has_generation(const RecordReader& records) { return records.find_record(kGenerationKeys[0]).has_value(); }
inline bool is_restoring(const RecordReader& records) { return records.find_record(kRestoringKey).has_value(); }

// True for the published records of this header, which are not FlatBuffers and which only the host writes.
bool is_generation_record(std::string_view key);

// Returns `epoch_regression` unless the holder of a map of `held` may adopt one of `offered`: it refuses a lower
// number, and another id with its own number.
Status check_generation_order(const Generation& held, const Generation& offered);

}  // namespace clustermap

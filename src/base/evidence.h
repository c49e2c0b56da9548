#pragma once

#include <algorithm>
#include <charconv>
#include <chrono>
#include <cstdint>
#include <set>
#include <string>
#include <string_view>
#include <vector>

// Status reports and connected subscribers are in no log, so the module cannot judge them. A dry run lists the
// preconditions of a request, native code verifies them, and the command carries them as evidence, together with the
// state that the verdict relies on. At apply, the module computes the preconditions again and checks that state.
// Preconditions and evidence are both lines of a ClaimKind and a decimal number.
namespace clustermap::abi {

// From the dry run to the timestamp of the command.
inline constexpr std::chrono::milliseconds kEvidenceLifetime{10'000};
// After `stale_evidence` with this message, the leader holds changes of placement for the next attempt.
inline constexpr std::string_view kStalePlacementMessage = "a command may have moved a PG after the check";
// Evidence that starts with this is the text of a risk. The module rejects a request that needs evidence with it.
inline constexpr char kDenialPrefix = '!';

enum class ClaimKind : char {
  // Preconditions. The evidence must repeat each one that the module computes at apply.
  kFeatureSupported = 'f',  // Every connected subscriber and relay has this Feature.
  kSafeToStop = 's',        // For this daemon, together with the others that are named.
  kSafeToErase = 'e',
  kSafeToMaintain = 'm',
  kSafeToRelease = 'x',        // No PG needs a disk that this epoch or an earlier one retired.
  kSafeMinSize = 'n',          // No PG of the pool with this id stops serving because of its higher `min_size`.
  kFitsCapacity = 'c',         // The writes fill no daemon. The number is a hash of their fields.
  kBootEpoch = 'b',            // The `up_from_epoch` of a named daemon.
  kHasReports = 'r',           // 1 if the map records a daemon's status report, otherwise 0.
  kGuardedRequestCount = 'w',  // The requests that have passed on status reports.

  // What the dry run adds to a precondition that depends on placement.
  kPlacementIndex = 'l',  // The last command that may have moved a PG.

  // With kFitsCapacity: hash_key() of a record that only forced commands have written, which is not judged.
  kForcedRecord = 'o',
  kUnmovedRecord = 'i',  // Likewise, a written record whose fields that place data are unchanged.

  // A permit of the capacity guard has the first two, or one of the others. See map/capacity_state.h.
  kMoveIndex = 'M',
  kGuardId = 'I',
  kCapacityGeneration = 'G',
  kStrictCapacityGeneration = 'S',

  // What native code adds.
  kDeadline = 'd',     // The latest timestamp of the command.
  kEpoch = 't',        // The epoch that was judged.
  kCopy = 'u',         // A daemon whose copies were counted. It must be up since kEpoch, and not in maintenance.
  kActiveCopy = 'a',   // The same, and it must still be in with nonzero weight.
  kMinSize = 'p',      // A pair of a pool's id and the `min_size` that was judged.
  kActingGroup = 'g',  // For pg.set_acting: a pair of a group's first PG and its `change_count`.
};

constexpr uint64_t pack_pair(uint32_t first, uint32_t second) { return uint64_t{first} << 32 | second; }
constexpr std::pair<uint32_t, uint32_t> unpack_pair(uint64_t number) { return {number >> 32, number & UINT32_MAX}; }

// FNV-1a.
constexpr uint64_t hash_key(std::string_view key) {
  uint64_t hash = 14'695'981'039'346'656'037U;
  for (const char byte : key) hash = (hash ^ static_cast<uint8_t>(byte)) * 1'099'511'628'211;
  return hash;
}

class Claims {
 public:
  using Claim = std::pair<ClaimKind, uint64_t>;

  Claims() = default;
  // Ignores the text from the first malformed line on.
  explicit Claims(std::string_view text) {
    const char* const end = text.data() + text.size();
    for (const char* line = text.data(); line != end;) {
      uint64_t number = 0;
      const auto [number_end, error] = std::from_chars(line + 1, end, number);
      if (error != std::errc() || number_end == end || *number_end != '\n') return;
      claims_.emplace_hint(claims_.end(), static_cast<ClaimKind>(*line), number);
      line = number_end + 1;
    }
  }

  bool is_empty() const { return claims_.empty(); }
  bool contains(ClaimKind kind) const { return !list_numbers(kind).empty(); }
  size_t get_count() const { return claims_.size(); }
  bool includes(const Claims& other) const { return std::ranges::includes(claims_, other.claims_); }
  void add_claim(ClaimKind kind, uint64_t number) { claims_.emplace(kind, number); }
  void remove_claims(ClaimKind kind) {
    claims_.erase(claims_.lower_bound({kind, 0}), claims_.upper_bound({kind, UINT64_MAX}));
  }

  // Ascending.
  std::vector<uint64_t> list_numbers(ClaimKind kind) const {
    std::vector<uint64_t> numbers;
    for (auto claim = claims_.lower_bound({kind, 0}); claim != claims_.end() && claim->first == kind; ++claim) {
      numbers.push_back(claim->second);
    }
    return numbers;
  }

  // Two encodings may be concatenated.
  std::string encode() const {
    std::string text;
    for (const auto& [kind, number] : claims_) text += static_cast<char>(kind) + std::to_string(number) + '\n';
    return text;
  }

 private:
  std::set<Claim> claims_;
};

// Returns the deadline of evidence that rests on the map of `timestamp_ms`.
inline std::string encode_deadline(int64_t timestamp_ms) {
  Claims claims;
  claims.add_claim(ClaimKind::kDeadline, timestamp_ms + kEvidenceLifetime.count());
  return claims.encode();
}

}  // namespace clustermap::abi

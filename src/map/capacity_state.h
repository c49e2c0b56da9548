#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

#include "base/record_reader.h"
#include "map/keys.h"

// What the capacity guard keeps in the system section. Only record format 6 has these records.
namespace clustermap::map {

inline constexpr std::string_view kCapacityPrefix = "s/capacity/";
inline constexpr std::string_view kCapacityStateKey = "s/capacity/state";
// The values of `usage.store`. See controller/stored_usage.h.
inline constexpr std::string_view kStoredUsagePrefix = "s/capacity/usage/";
// Exists while the pools have enough data to take some daemon above the move limit. A boot then defers its mark-in.
inline constexpr std::string_view kMayOverfillKey = "s/capacity/usage/may_overfill";
// Exists while some pool has data. The boot of a disk whose size is still unknown then defers its mark-in.
inline constexpr std::string_view kUsageFactorKey = "s/capacity/usage/factor";
// For each daemon whose latest boot has deferred its mark-in. The value is the `up_from_epoch` of that boot.
inline constexpr std::string_view kDeferredMarkInPrefix = "s/capacity/mark-in/";

inline std::string make_deferred_mark_in_key(DaemonId id) {
  return join_parts({kDeferredMarkInPrefix, format_key_number(id)});
}

// Decides at apply whether a permit of the guard is still valid. A *move* is a request that changes where data belongs,
// or the thresholds. There are two kinds of permit:
//
// - An *exclusive* permit names `move_index`, so it is valid only on the map on which it was judged.
// - A *shared* permit names a generation. It is valid beside any other shared permits of that generation, all of which
//   one guard has issued and keeps in its bound. Every other move starts a new generation.
//
// The stored value is this struct, so fields may only be appended.
struct CapacityState {
  static constexpr size_t kMaxMarkedInCount = 16;

  uint64_t move_index = 0;   // The command index of the last move.
  int64_t move_time_ms = 0;  // The greatest timestamp of a move. No permit with an earlier deadline is valid.
  uint64_t guard_id = 0;     // Of the last exclusive permit. Only that guard may issue shared ones.
  uint64_t strict_generation = 0;
  // As `strict_generation`, but it outlasts two moves without a permit: a change of a daemon that is inactive before
  // and after it, which placement version 2 ignores, and the deactivation of one of `marked_in_ids`.
  uint64_t generation = 0;
  // The latest daemons that a shared permit of `generation` has activated. The bound includes their weight 0.
  uint64_t marked_in_count = 0;
  std::array<DaemonId, kMaxMarkedInCount> marked_in_ids{};

  std::span<const DaemonId> get_marked_in_ids() const {
    return {marked_in_ids.data(), static_cast<size_t>(std::min<uint64_t>(marked_in_count, kMaxMarkedInCount))};
  }
};

inline CapacityState read_capacity_state(const RecordReader& records) {
  CapacityState state;
  if (const auto value = records.find_record(kCapacityStateKey))
    std::memcpy(&state, value->data(), std::min(value->size(), sizeof state));
  return state;
}

inline std::string_view encode_capacity_state(const CapacityState& state) {
  static_assert(std::has_unique_object_representations_v<CapacityState>);
  return {reinterpret_cast<const char*>(&state), sizeof state};
}

}  // namespace clustermap::map

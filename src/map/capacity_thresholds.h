#pragma once

#include "map/record_codec.h"

// The percentages of a daemon's capacity at which the service warns, refuses to move data to it, and flags it as full.
namespace clustermap::map {

inline constexpr std::string_view kCapacityThresholdsPrefix = "t/capacity/";
inline constexpr std::string_view kCapacityThresholdsKey = "t/capacity/thresholds";

inline constexpr uint32_t kMinThresholdPercent = 10;
// A full daemon stays full down to this many percentage points below `full_percent`.
inline constexpr uint32_t kFullHysteresisPercent = 2;

// Returns the defaults of records.fbs if the record is absent or malformed.
inline fb::CapacityThresholdsT read_capacity_thresholds(const RecordReader& records) {
  const auto* record = find_decoded<fb::CapacityThresholds>(records, kCapacityThresholdsKey);
  return record == nullptr ? fb::CapacityThresholdsT() : unpack_record(*record);
}

}  // namespace clustermap::map

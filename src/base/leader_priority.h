#pragma once

#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/record_reader.h"

// A member's leader priority is repeated in a host record, in decimal, so that the replica reads it without map code.
namespace clustermap {

inline constexpr uint32_t kDefaultLeaderPriority = 1;
inline constexpr uint32_t kMaxLeaderPriority = 1000;
// A member with kDefaultLeaderPriority has no such record.
inline constexpr std::string_view kLeaderPriorityPrefix = "s/module/leader_priority/";

inline std::string make_leader_priority_key(MemberId id) {
  return std::string(kLeaderPriorityPrefix) + std::to_string(id);
}

inline uint32_t read_leader_priority(const RecordReader& records, MemberId id) {
  uint32_t priority = kDefaultLeaderPriority;
  if (const auto text = records.find_record(make_leader_priority_key(id)))
    std::from_chars(text->begin(), text->end(), priority);
  return priority;
}

}  // namespace clustermap

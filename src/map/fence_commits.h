#pragma once

#include <algorithm>

#include "map/record_codec.h"

// `expires_at_ms` counts from a command's proposal, which an outage may separate from its commit by any time. The
// record at kFenceCommitsKey has upper bounds of the commit times, from which a TTL counts too.
namespace clustermap::map {

inline constexpr std::string_view kFenceCommitsKey = "s/fence-commits";

// Returns the Unix time at which the TTL of `entry` has elapsed since its commit, or nullopt if `commits`, which may be
// null, does not cover its version.
inline std::optional<int64_t> find_ttl_end_ms(const fb::FenceCommits* commits, const fb::BlocklistEntry& entry) {
  if (entry.ttl_seconds() == 0) return entry.expires_at_ms();
  if (commits == nullptr || commits->ranges() == nullptr) return std::nullopt;
  for (const fb::CommitRange* range : *commits->ranges()) {
    if (range->last_version() < entry.version()) continue;
    return std::min(entry.expires_at_ms() + range->delay_ms(), range->time_ms() + int64_t{entry.ttl_seconds()} * 1000);
  }
  return std::nullopt;
}

}  // namespace clustermap::map

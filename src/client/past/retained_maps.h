#pragma once

#include <algorithm>
#include <deque>

#include "client/index/map_state.h"

// A map keeps whole segments in memory, so a list of maps is bounded by its replaced segments as well as by its length.
namespace clustermap::client {

inline constexpr size_t kMaxReplacedSegmentBytes = 16 << 20;
inline constexpr size_t kMaxUpdateQueueSize = 1024;

// The size of the segments of `map` that the later `next_map` has replaced.
inline size_t count_replaced_bytes(const ClusterMap& map, const ClusterMap& next_map) {
  return map.get_state().contents.records.count_unshared_bytes(next_map.get_state().contents.records);
}

// The same for each of the ascending `maps`, in all.
inline size_t count_replaced_bytes(const std::deque<ClusterMap>& maps) {
  size_t byte_count = 0;
  for (size_t index = 1; index < maps.size(); ++index) byte_count += count_replaced_bytes(maps[index - 1], maps[index]);
  return byte_count;
}

// Appends `map` to a consumer's queue. Discards the others if the consumer has fallen so far behind that it would stay
// behind, or would keep a third generation of a large store in memory.
inline void append_update(std::deque<ClusterMap>& queue, const ClusterMap& map) {
  if (queue.size() == kMaxUpdateQueueSize) queue.clear();
  if (const size_t byte_count = queue.empty() ? 0 : count_replaced_bytes(queue.back(), map); byte_count > 0) {
    if (std::min(byte_count, count_replaced_bytes(queue)) > kMaxReplacedSegmentBytes) queue.clear();
  }
  queue.push_back(map);
}

}  // namespace clustermap::client

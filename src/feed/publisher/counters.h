#pragma once

#include <cstdint>

namespace clustermap::feed {

// Totals of one publisher since its start.
struct Counters {
  uint64_t write_count = 0;
  uint64_t sent_bytes = 0;
  uint64_t admission_count = 0;
  uint64_t disconnect_count = 0;  // Disconnect frames, which include refusals.
  uint64_t timeout_count = 0;
  uint64_t sent_snapshot_count = 0;
  uint64_t encoded_snapshot_count = 0;
  uint64_t forwarded_notice_count = 0;
  uint64_t dropped_notice_count = 0;
  uint64_t refused_notice_count = 0;  // From an agent, for a daemon of another host.
};

}  // namespace clustermap::feed

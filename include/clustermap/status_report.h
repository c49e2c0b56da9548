#pragma once

#include <vector>

#include "clustermap/cluster_map.h"

namespace clustermap::inline v1 {

enum class PgState {
  kInactive,  // It serves no requests: it is peering, or blocked.
  kDegraded,  // It serves requests, but a copy is missing or is being moved.
  kClean,     // Every daemon of its placement has all its data, and no other is needed.
};

struct PgStatus {
  PoolId pool_id = 0;
  uint32_t pg = 0;
  PgState state = PgState::kInactive;
  // The daemons that have every acknowledged write of the PG, the reporter included. Empty until it has peered.
  std::vector<DaemonId> complete_daemon_ids{};
  uint64_t byte_count = 0;  // Of one copy, or of all `k` data shards. It counts toward the pool's quota.
  // The newest epoch in which the PG was clean, or 0. The cluster retains the epochs from this one on.
  // Barriers assume that no earlier acting set serves.
  Epoch last_clean_epoch = 0;
};

// A daemon that the peering of an inactive PG waits for.
struct PgBlocker {
  PoolId pool_id = 0;
  uint32_t pg = 0;
  DaemonId daemon_id = 0;
};

struct StatusReport {
  static constexpr size_t kMaxPgCount = 16'384;

  Epoch epoch = 0;  // Of the map by which the daemon judged its PGs.
  uint64_t used_bytes = 0;
  uint64_t capacity_bytes = 0;
  std::vector<PgStatus> pgs{};  // Those whose primary the daemon is in that map.
};

}  // namespace clustermap::inline v1

#pragma once

#include <cstdint>
#include <vector>

#include "clustermap/cluster_map.h"

// The snapshot ids of pools, and those that are removed and not yet purged. Each function needs the pools section, and
// those that take a `pool_id` throw `not_found` for an unknown pool.
namespace clustermap::inline v1 {

using SnapshotId = uint64_t;

// All fields are 0 until the first command on the pool's snapshots.
struct SnapshotCounter {
  SnapshotId last_id = 0;  // No higher id has been allocated.
  // The version of the latest removal. Store it once the ranges of this map are trimmed: the command snapshot.purge
  // takes the lowest such value of all daemons as `through_version`.
  uint64_t removal_version = 0;
  // The highest version of a purged range. A daemon that has stored a lower `removal_version` may have missed removals.
  uint64_t purged_version = 0;
};

// Both ids are inclusive.
struct RemovedSnapshotRange {
  PoolId pool_id = 0;
  SnapshotId first_id = 0;
  SnapshotId last_id = 0;
  uint64_t version = 0;  // Of the latest removal in the range.

  bool operator==(const RemovedSnapshotRange&) const = default;
};

SnapshotCounter get_snapshot_counter(const ClusterMap& map, PoolId pool_id);
// True from the removal of the id until its purge.
bool is_snapshot_removed(const ClusterMap& map, PoolId pool_id, SnapshotId snapshot_id);
// In ascending order.
std::vector<RemovedSnapshotRange> list_removed_snapshots(const ClusterMap& map, PoolId pool_id);
// Returns the ids that are removed in `map` and not in `previous_map`, by pool and then in ascending order. Call it in
// `on_epoch` with the maps of the update: it is exact after a gap too, and the first update lists every range.
std::vector<RemovedSnapshotRange> list_newly_removed_snapshots(const ClusterMap& previous_map, const ClusterMap& map);

}  // namespace clustermap::inline v1

#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/record_reader.h"
#include "map/record_codec.h"

// The snapshot ids of a pool. One fb::SnapshotCounter has the highest allocated id. Each maximal range of removed ids
// is an fb::RemovedSnapshotRange until its purge, so a command publishes only the ranges that it changes.
namespace clustermap::map {

inline constexpr std::string_view kSnapshotCounterPrefix = "p/snapshot-counter/";
inline constexpr std::string_view kRemovedSnapshotPrefix = "p/removed-snapshots/";
// The fb::SnapshotCounter of a pool that has none yet. A restore and a pool's deletion raise its `last_id`.
inline constexpr std::string_view kInitialSnapshotCounterKey = "s/initial-snapshot-counter";

// JSON numbers are exact up to this value.
inline constexpr uint64_t kMaxSnapshotId = (uint64_t{1} << 53) - 1;

std::string make_snapshot_counter_key(PoolId pool_id);
std::string make_removed_snapshot_prefix(PoolId pool_id);
// A range is keyed by its last id, so the first key that is not less than this one is of the range that may contain it.
std::string make_removed_snapshot_key(PoolId pool_id, uint64_t last_id);

// Visits the well-formed ranges of the pool that intersect [first_id, last_id], in ascending order.
void visit_removed_snapshots(const RecordReader& records, PoolId pool_id, uint64_t first_id, uint64_t last_id,
                             const std::function<void(const fb::RemovedSnapshotRange&)>& visitor);

}  // namespace clustermap::map

#pragma once

#include "map/snapshots.h"
#include "module/schema.h"
#include "module/transaction.h"

// What the commands and reads of snapshots share with the deletion of a pool.
namespace clustermap::module {

// Of one pool. One command can merge or purge all of them.
inline constexpr uint32_t kMaxRemovedRangeCount = 10'000;

inline constexpr const ValueType& kSnapshotId = kInteger<1, map::kMaxSnapshotId>;

// Returns the stored counter of the pool, or the one that it starts with, whose `version` is 0.
fb::SnapshotCounterT load_snapshot_counter(const RecordReader& records, PoolId pool_id);
// For a pool's deletion. A later pool, which may have the same id, continues above the counter.
Status delete_snapshot_counter(Transaction& transaction, PoolId pool_id);

}  // namespace clustermap::module

#include "clustermap/snapshots.h"

#include "client/c_api/support.h"

using namespace clustermap;
using namespace clustermap::client;

namespace {

clustermap_snapshot_range convert_range(const RemovedSnapshotRange& range) {
  return {range.pool_id, range.first_id, range.last_id, range.version};
}

}  // namespace

clustermap_error clustermap_get_snapshot_counter(const clustermap_map* map, uint32_t pool_id,
                                                 clustermap_snapshot_counter* counter) {
  return call_guarded([&] {
    const SnapshotCounter source = get_snapshot_counter(get_stored_map(map), pool_id);
    *counter = {source.last_id, source.removal_version, source.purged_version};
  });
}

clustermap_error clustermap_is_snapshot_removed(const clustermap_map* map, uint32_t pool_id, uint64_t snapshot_id,
                                                bool* is_removed) {
  return call_guarded([&] { *is_removed = is_snapshot_removed(get_stored_map(map), pool_id, snapshot_id); });
}

clustermap_error clustermap_list_removed_snapshots(const clustermap_map* map, uint32_t pool_id,
                                                   clustermap_snapshot_range* ranges, size_t capacity, size_t* count) {
  return call_guarded([&] {
    return copy_items(list_removed_snapshots(get_stored_map(map), pool_id), ranges, capacity, count, convert_range);
  });
}

clustermap_error clustermap_list_newly_removed_snapshots(const clustermap_map* previous_map, const clustermap_map* map,
                                                         clustermap_snapshot_range* ranges, size_t capacity,
                                                         size_t* count) {
  return call_guarded([&] {
    return copy_items(list_newly_removed_snapshots(get_map_or_empty(previous_map), get_stored_map(map)), ranges,
                      capacity, count, convert_range);
  });
}

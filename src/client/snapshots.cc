#include "clustermap/snapshots.h"

#include <algorithm>

#include "client/index/map_records.h"
#include "map/keys.h"
#include "map/snapshots.h"

namespace clustermap::inline v1 {
namespace {

const RecordSet& get_pool_records(const ClusterMap& map, PoolId pool_id) {
  const RecordSet& records = client::require_section(map.get_state(), Section::kPools);
  if (records.find_record(map::make_pool_key(pool_id))) return records;
  throw ClientError("not_found", fmt::format("epoch {} has no pool with id {}", map.get_epoch(), pool_id));
}

RemovedSnapshotRange convert_range(const fb::RemovedSnapshotRange& range) {
  return {range.pool_id(), range.first_id(), range.last_id(), range.version()};
}

// Appends the parts of `range` that no range of `previous_records` contains.
void append_new_parts(std::vector<RemovedSnapshotRange>& parts, RemovedSnapshotRange range,
                      const RecordReader& previous_records) {
  bool has_remainder = true;
  map::visit_removed_snapshots(previous_records, range.pool_id, range.first_id, range.last_id, [&](const auto& known) {
    if (known.first_id() > range.first_id)
      parts.push_back({range.pool_id, range.first_id, known.first_id() - 1, range.version});
    has_remainder = known.last_id() < range.last_id;
    range.first_id = known.last_id() + 1;
  });
  if (has_remainder) parts.push_back(range);
}

}  // namespace

SnapshotCounter get_snapshot_counter(const ClusterMap& map, PoolId pool_id) {
  get_pool_records(map, pool_id);
  const auto* counter =
      client::find_table<fb::SnapshotCounter>(map.get_state(), map::make_snapshot_counter_key(pool_id));
  if (counter == nullptr) return {};
  return {counter->last_id(), counter->removal_version(), counter->purged_version()};
}

bool is_snapshot_removed(const ClusterMap& map, PoolId pool_id, SnapshotId snapshot_id) {
  bool is_removed = false;
  map::visit_removed_snapshots(get_pool_records(map, pool_id), pool_id, snapshot_id, snapshot_id,
                               [&](const auto&) { is_removed = true; });
  return is_removed;
}

std::vector<RemovedSnapshotRange> list_removed_snapshots(const ClusterMap& map, PoolId pool_id) {
  std::vector<RemovedSnapshotRange> ranges;
  map::visit_removed_snapshots(get_pool_records(map, pool_id), pool_id, 0, UINT64_MAX,
                               [&](const auto& range) { ranges.push_back(convert_range(range)); });
  return ranges;
}

std::vector<RemovedSnapshotRange> list_newly_removed_snapshots(const ClusterMap& previous_map, const ClusterMap& map) {
  const RecordSet& records = client::require_section(map.get_state(), Section::kPools);
  const RecordSet& previous_records = previous_map.get_state().contents.records;
  std::vector<RemovedSnapshotRange> ranges;
  const auto add_record = [&](std::string_view key, std::string_view value) {
    if (previous_records.find_record(key) == value) return true;
    const auto* range = map::decode_record<fb::RemovedSnapshotRange>(value);
    // The ranges of a deleted pool may outlive it for a few epochs.
    if (range != nullptr && records.find_record(map::make_pool_key(range->pool_id())))
      append_new_parts(ranges, convert_range(*range), previous_records);
    return true;
  };
  if (!client::is_successor(previous_map, map)) {
    records.scan_records(map::kRemovedSnapshotPrefix, {}, add_record);
    return ranges;
  }
  // A delta from an agent has only keys.
  for (const Delta::Write& write : map.get_state().delta->get_writes()) {
    if (!write.key.starts_with(map::kRemovedSnapshotPrefix)) continue;
    if (const auto value = records.find_record(write.key)) add_record(write.key, *value);
  }
  std::ranges::sort(ranges, {}, [](const auto& range) { return std::pair(range.pool_id, range.first_id); });
  return ranges;
}

}  // namespace clustermap::inline v1

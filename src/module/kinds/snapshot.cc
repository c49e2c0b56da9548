#include "map/pool_cleanup.h"
#include "module/kinds/record_kind.h"
#include "module/queries/lists.h"
#include "module/snapshots.h"

namespace clustermap::module {
namespace {

Status check_record(const HostRecords& records, std::string_view key, const fb::SnapshotCounter& counter,
                    const fb::SnapshotCounter* previous) {
  REQUIRE(key == map::make_snapshot_counter_key(counter.pool_id()));
  REQUIRE(records.find_record(map::make_pool_key(counter.pool_id())));
  REQUIRE(counter.last_id() <= map::kMaxSnapshotId);
  REQUIRE(previous == nullptr || counter.last_id() >= previous->last_id());
  REQUIRE(counter.purged_version() <= counter.removal_version());
  REQUIRE(counter.removed_range_count() <= kMaxRemovedRangeCount);
  return {};
}

Status check_record(const HostRecords& records, std::string_view key, const fb::RemovedSnapshotRange& range,
                    const fb::RemovedSnapshotRange*) {
  const PoolId pool_id = range.pool_id();
  REQUIRE(key == map::make_removed_snapshot_key(pool_id, range.last_id()));
  REQUIRE(range.first_id() >= 1 && range.first_id() <= range.last_id());
  REQUIRE(range.last_id() <= map::kMaxSnapshotId);
  // A seek from `first_id` would pay for each range that the request has merged into this one.
  const auto next_key = records.seek_key(map::make_removed_snapshot_prefix(pool_id),
                                         map::make_removed_snapshot_key(pool_id, range.last_id() + 1));
  const auto* next_range = next_key ? map::find_decoded<fb::RemovedSnapshotRange>(records, *next_key) : nullptr;
  REQUIRE(next_range == nullptr || next_range->first_id() > range.last_id() + 1);
  const auto* counter = map::find_decoded<fb::SnapshotCounter>(records, map::make_snapshot_counter_key(pool_id));
  if (counter == nullptr) {
    REQUIRE(records.find_record(map::make_pool_cleanup_key(pool_id)));
    return {};
  }
  REQUIRE(range.last_id() <= counter->last_id() && range.version() <= counter->removal_version());
  return {};
}

Status list_snapshot_counters(const Query& query) {
  if (!query.parameters.has_member("pool")) return list_records(query, map::kSnapshotCounterPrefix);
  const auto pool = get_pool(query.records, query.parameters.get_text("pool"), "pool");
  RETURN_IF_ERROR(pool);
  return list_records(query, map::make_snapshot_counter_key((*pool)->id()));
}

Status list_removed_snapshots(const Query& query) {
  const JsonValue* id = query.parameters.find_member("id");
  if (!query.parameters.has_member("pool")) {
    if (id != nullptr) return make_error(kInvalidParameter, "pool", "id requires pool");
    return list_records(query, map::kRemovedSnapshotPrefix);
  }
  const auto pool = get_pool(query.records, query.parameters.get_text("pool"), "pool");
  RETURN_IF_ERROR(pool);
  const PoolId pool_id = (*pool)->id();
  if (id == nullptr) return list_records(query, map::make_removed_snapshot_prefix(pool_id));
  std::map<std::string, std::string> keys;
  map::visit_removed_snapshots(query.records, pool_id, id->number, id->number, [&](const auto& range) {
    keys[""] = map::make_removed_snapshot_key(pool_id, range.last_id());
  });
  return list_selected_records(query, keys);
}

constexpr Field kSnapshotParameters[] = {
    kLimit,
    kCursor,
    {"pool", kName, "Only this pool", kOptional},
    {"id", kSnapshotId, "With `pool`: only the range that contains this id", kOptional},
};
constexpr Route kSnapshotCounterRoutes[] = {{"/v1/snapshot-counters", "List the snapshot counters of pools",
                                             std::span(kSnapshotParameters).first(3), list_snapshot_counters}};
constexpr Route kRemovedSnapshotRoutes[] = {{"/v1/removed-snapshots",
                                             "List the ranges of snapshots that are removed and not purged",
                                             kSnapshotParameters, list_removed_snapshots}};
constexpr RecordRules<fb::SnapshotCounter> kSnapshotCounterRules{
    .prefix = map::kSnapshotCounterPrefix, .check_record = check_record, .routes = kSnapshotCounterRoutes};
constexpr RecordRules<fb::RemovedSnapshotRange> kRemovedSnapshotRules{
    .prefix = map::kRemovedSnapshotPrefix, .check_record = check_record, .routes = kRemovedSnapshotRoutes};

}  // namespace

const RecordKind kSnapshotCounterKind = make_record_kind<fb::SnapshotCounter, kSnapshotCounterRules>();
const RecordKind kRemovedSnapshotKind = make_record_kind<fb::RemovedSnapshotRange, kRemovedSnapshotRules>();

}  // namespace clustermap::module

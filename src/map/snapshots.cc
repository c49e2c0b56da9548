#include "map/snapshots.h"

#include "map/keys.h"

namespace clustermap::map {

std::string make_snapshot_counter_key(PoolId pool_id) {
  return join_parts({kSnapshotCounterPrefix, format_key_number(pool_id)});
}

std::string make_removed_snapshot_prefix(PoolId pool_id) {
  return join_parts({kRemovedSnapshotPrefix, format_key_number(pool_id), "/"});
}

std::string make_removed_snapshot_key(PoolId pool_id, uint64_t last_id) {
  constexpr size_t kDigitCount = 20;
  const std::string digits = std::to_string(last_id);
  return make_removed_snapshot_prefix(pool_id).append(kDigitCount - digits.size(), '0').append(digits);
}

void visit_removed_snapshots(const RecordReader& records, PoolId pool_id, uint64_t first_id, uint64_t last_id,
                             const std::function<void(const fb::RemovedSnapshotRange&)>& visitor) {
  records.scan_records(make_removed_snapshot_prefix(pool_id), make_removed_snapshot_key(pool_id, first_id),
                       [&](std::string_view, std::string_view value) {
                         const auto* range = decode_record<fb::RemovedSnapshotRange>(value);
                         if (range == nullptr) return true;
                         if (range->first_id() > last_id) return false;
                         const bool continues_scan = range->last_id() < last_id;
                         visitor(*range);
                         return continues_scan;
                       });
}

}  // namespace clustermap::map

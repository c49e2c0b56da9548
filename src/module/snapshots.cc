#include "module/snapshots.h"

namespace clustermap::module {
namespace {

uint64_t read_initial_snapshot_id(const RecordReader& records) {
  const auto* initial = map::find_decoded<fb::SnapshotCounter>(records, map::kInitialSnapshotCounterKey);
  return initial == nullptr ? 0 : initial->last_id();
}

}  // namespace

fb::SnapshotCounterT load_snapshot_counter(const RecordReader& records, PoolId pool_id) {
  const auto* counter = map::find_decoded<fb::SnapshotCounter>(records, map::make_snapshot_counter_key(pool_id));
  if (counter != nullptr) return map::unpack_record(*counter);
  return {.pool_id = pool_id, .last_id = read_initial_snapshot_id(records)};
}

Status delete_snapshot_counter(Transaction& transaction, PoolId pool_id) {
  const std::string key = map::make_snapshot_counter_key(pool_id);
  if (!transaction.find_record(key)) return {};
  const uint64_t last_id = load_snapshot_counter(transaction, pool_id).last_id;
  if (last_id > read_initial_snapshot_id(transaction))
    transaction.send_write(map::kInitialSnapshotCounterKey,
                           map::encode_record(fb::SnapshotCounterT{.last_id = last_id}));
  return transaction.delete_record(key);
}

}  // namespace clustermap::module

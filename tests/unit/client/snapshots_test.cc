#include "clustermap/snapshots.h"

#include <gtest/gtest.h>

#include <bitset>
#include <random>

#include "client/index/map_state.h"
#include "map/snapshots.h"
#include "unit/client/epoch_builder.h"

namespace clustermap::client {
namespace {

constexpr size_t kIdCount = 24;
// Ids 0 and kIdCount + 1 are never set.
using IdSet = std::bitset<kIdCount + 2>;

void write_ranges(test::EpochBuilder& builder, const IdSet& ids) {
  for (uint64_t id = 1, first_id = 0; id <= kIdCount; ++id) {
    if (!ids[id - 1]) first_id = id;
    const fb::RemovedSnapshotRangeT range{.pool_id = 1, .first_id = first_id, .last_id = id};
    builder.write_record(map::make_removed_snapshot_key(1, id),
                         ids[id] && !ids[id + 1] ? std::optional(map::encode_record(range)) : std::nullopt);
  }
}

IdSet convert_ranges(const std::vector<RemovedSnapshotRange>& ranges) {
  IdSet ids;
  uint64_t previous_id = 0;
  for (const RemovedSnapshotRange& range : ranges) {
    EXPECT_GT(range.first_id, std::exchange(previous_id, range.last_id));
    EXPECT_LE(range.first_id, range.last_id);
    for (uint64_t id = range.first_id; id <= range.last_id; ++id) ids.set(id);
  }
  return ids;
}

TEST(SnapshotsTest, NewRemovalsAreTheDifferenceOfAnyTwoMaps) {
  std::mt19937 random(1);
  test::EpochBuilder builder;
  builder.put_object(test::make_pool(1, 8, 3));
  std::vector<std::pair<ClusterMap, IdSet>> history(1);
  for (int step = 0; step < 300; ++step) {
    const IdSet ids((random() % (1U << kIdCount)) << 1);
    write_ranges(builder, ids);
    const ClusterMap map = advance_map(history.back().first, builder.seal_delta());
    ASSERT_EQ(convert_ranges(list_removed_snapshots(map, 1)), ids);
    for (uint64_t id = 0; id < ids.size(); ++id) ASSERT_EQ(is_snapshot_removed(map, 1, id), ids[id]);
    for (const auto& [previous_map, previous_ids] : {history.back(), history[random() % history.size()]})
      ASSERT_EQ(convert_ranges(list_newly_removed_snapshots(previous_map, map)), ids & ~previous_ids);
    history.emplace_back(map, ids);
  }
  EXPECT_THROW(is_snapshot_removed(history.back().first, 2, 1), ClientError);
}

}  // namespace
}  // namespace clustermap::client

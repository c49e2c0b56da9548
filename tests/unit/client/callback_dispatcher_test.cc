#include "client/subscription/callback_dispatcher.h"

#include <gtest/gtest.h>

#include "client/index/map_state.h"
#include "map/attributes.h"
#include "map/snapshots.h"
#include "map/tombstones.h"
#include "unit/client/epoch_builder.h"

namespace clustermap::client {
namespace {

TEST(CallbackDispatcherTest, OverflowSkipsToTheNewestAndLaterUpdatesListChanges) {
  constexpr EpochNumber kLastEpoch = kMaxUpdateQueueSize + 10;
  std::vector<EpochUpdate> updates;
  CallbackDispatcher dispatcher(
      [&](const EpochUpdate& update) {
        updates.push_back(update);
        if (update.map.get_epoch() == kLastEpoch) dispatcher.stop();
      },
      [](const ClientStatus&) {});
  test::EpochBuilder builder;
  for (uint32_t epoch = 1; epoch <= kLastEpoch; ++epoch) {
    builder.put_object(test::make_override(7, epoch, {1}));
    builder.put_object(test::make_daemon(epoch));
    dispatcher.queue_map(advance_map({}, builder.seal_delta()));
  }
  dispatcher.run();

  ASSERT_EQ(updates.size(), 10U);
  EXPECT_TRUE(updates[0].has_gap);
  EXPECT_FALSE(updates[1].has_gap);
  EXPECT_EQ(updates[1].previous_map.get_epoch(), 1025U);
  EXPECT_EQ(updates[1].changed_daemon_ids, std::vector<DaemonId>{1026});
  EXPECT_EQ(updates[1].changed_pool_ids, std::vector<PoolId>{7});
  EXPECT_FALSE(updates[1].has_access_changes);
}

// Returns the update from `previous_map` to `current_map`.
EpochUpdate dispatch_update(const ClusterMap& previous_map, const ClusterMap& current_map) {
  EpochUpdate last_update;
  CallbackDispatcher dispatcher(
      [&](const EpochUpdate& update) {
        last_update = update;
        if (update.map.get_epoch() == current_map.get_epoch()) dispatcher.stop();
      },
      [](const ClientStatus&) {});
  dispatcher.queue_map(previous_map);
  dispatcher.queue_map(current_map);
  dispatcher.run();
  return last_update;
}

// The map of `epoch`, whose delta from epoch 1 writes `keys`.
ClusterMap make_successor(EpochNumber epoch, const std::vector<std::string>& keys, const RecordSet& records = {}) {
  pb::EpochDelta delta;
  delta.set_epoch(epoch);
  if (epoch > 2) delta.set_base_epoch(1);
  for (const std::string& key : keys) delta.add_writes()->set_key(key);
  return make_map({.epoch = epoch, .records = records}, delta);
}

RecordSet make_alive_records(const std::vector<uint64_t>& epochs) {
  fb::AliveGroupT group;
  group.first_id = 64;
  group.epochs = epochs;
  RecordSet records;
  records.put_record(map::make_alive_group_key(64), map::encode_record(group));
  return records;
}

TEST(CallbackDispatcherTest, UpdateListsTheOwnerOfEachRecord) {
  using Kind = map::AttributeScope::Kind;
  const std::vector<std::string> keys{map::make_tombstone_key(3),
                                      map::make_attribute_key({.kind = Kind::kDaemon, .id = 4}, "key"),
                                      map::make_alive_group_key(64),
                                      map::make_snapshot_counter_key(5),
                                      map::make_removed_snapshot_key(6, 99),
                                      map::make_attribute_key({.kind = Kind::kPool, .id = 7}, "key")};
  const EpochUpdate update = dispatch_update(make_map({.epoch = 1, .records = make_alive_records({1, 0})}),
                                             make_successor(2, keys, make_alive_records({1, 0, 1})));
  EXPECT_FALSE(update.has_gap);
  EXPECT_EQ(update.changed_daemon_ids, (std::vector<DaemonId>{3, 4, 66}));
  EXPECT_EQ(update.changed_pool_ids, (std::vector<PoolId>{5, 6, 7}));
}

TEST(CallbackDispatcherTest, RoundHasAGapOnlyIfItMayHideAChange) {
  const ClusterMap previous_map = make_map({.epoch = 1});
  EXPECT_TRUE(dispatch_update(previous_map, make_successor(3, {map::make_flag_key("pause", "cluster")})).has_gap);
  EXPECT_FALSE(dispatch_update(previous_map, make_successor(3, {})).has_gap);
}

}  // namespace
}  // namespace clustermap::client

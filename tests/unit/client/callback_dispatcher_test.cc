#include "client/subscription/callback_dispatcher.h"

#include <gtest/gtest.h>

#include "client/index/map_state.h"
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

}  // namespace
}  // namespace clustermap::client

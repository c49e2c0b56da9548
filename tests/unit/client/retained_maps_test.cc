#include "client/past/retained_maps.h"

#include <gtest/gtest.h>

#include "client/past/past_maps.h"

namespace clustermap::client {
namespace {

// The map has a segment of its own, as after a compaction.
ClusterMap make_large_map(uint64_t epoch) {
  EpochState state{.epoch = epoch};
  state.records.put_record("a/large", std::string(kMaxReplacedSegmentBytes, 'v'));
  return make_map(std::move(state));
}

TEST(RetainedMapsTest, PastMapsKeepNoReplacedGenerationOfALargeMap) {
  PastMaps past_maps([](const pb::HistoryQuery&) {});
  past_maps.record_map(ClusterMap());
  const auto state = std::make_shared<ClusterMap::State>(make_large_map(1).get_state());
  past_maps.record_map(ClusterMap(state));
  EXPECT_EQ(state.use_count(), 2);
  past_maps.record_map(make_large_map(2));
  EXPECT_EQ(state.use_count(), 1);
}

TEST(RetainedMapsTest, AQueueSkipsToTheThirdGenerationOfALargeMap) {
  std::deque<ClusterMap> queue;
  for (const uint64_t epoch : {1, 2}) {
    const ClusterMap map = make_large_map(epoch);
    append_update(queue, map);
    append_update(queue, map);
  }
  EXPECT_EQ(queue.size(), 4);
  append_update(queue, make_large_map(3));
  ASSERT_EQ(queue.size(), 1);
  EXPECT_EQ(queue.front().get_epoch(), 3U);
}

}  // namespace
}  // namespace clustermap::client

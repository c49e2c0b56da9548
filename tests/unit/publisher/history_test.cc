#include <gtest/gtest.h>

#include "base/encoding.h"
#include "feed/epoch_verifier.h"
#include "feed/publisher/delta_compressor.h"
#include "feed/publisher/snapshot_cache.h"
#include "unit/protocol/seal_epoch.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

class HistoryTest : public testing::Test {
 protected:
  static constexpr size_t kMaxBytes = 1 << 20;

  pb::EpochDelta publish_value(size_t value_bytes) {
    pb::EpochDelta delta;
    add_write(*delta.mutable_writes(), "p/x", std::string(value_bytes, 'v'));
    const RecordSet parent_records = state.records;
    test::seal_epoch(state, delta);
    EXPECT_TRUE(history.append_delta(delta, state.digests, &parent_records));
    return delta;
  }

  std::shared_ptr<const Snapshot> get_snapshot(Duration time) {
    while (true) {
      if (auto snapshot = snapshots.poll_snapshot(state, kPublishedSections, TimePoint(time))) return snapshot;
    }
  }

  EpochState state;
  EpochHistory history{kMaxBytes};
  Counters counters;
  SnapshotCache snapshots{history, counters};
  DeltaCompressor compressor{history};
};

TEST_F(HistoryTest, KeepsTheNewestDeltaWhateverItsSize) {
  publish_value(10);
  const pb::EpochDelta delta = publish_value(2 * kMaxBytes);
  EXPECT_EQ(history.find_frame(1, kPublishedSections), nullptr);
  EXPECT_NE(history.find_frame(2, kPublishedSections), nullptr);
  EXPECT_EQ(*history.find_hash(1), delta.parent_hash());
  EXPECT_EQ(history.count_bytes_after(0), std::nullopt);
  publish_value(10);
  EXPECT_EQ(history.get_base_epoch(), 2);
}

TEST_F(HistoryTest, JoinsOnlyAnUnbrokenChain) {
  EXPECT_FALSE(history.append_delta(publish_value(1), state.digests));
  const EpochHistory older = history;
  history.reset_to_epoch(state.epoch, "the hash of a fork");
  EXPECT_FALSE(history.prepend_history(older));
  history.reset_to_epoch(state.epoch, state.hash);
  publish_value(2);
  EXPECT_TRUE(history.prepend_history(older));
  EXPECT_EQ(history.get_base_epoch(), 0);
  EXPECT_EQ(*history.find_hash(2), state.hash);
}

TEST_F(HistoryTest, SnapshotIsReplacedOnceItsDeltasAreLargeOrTrimmed) {
  publish_value(1);
  const auto snapshot = get_snapshot(0s);
  EXPECT_EQ(get_snapshot(1h), snapshot);
  publish_value(1000);
  EXPECT_EQ(get_snapshot(2h)->epoch, 2);
  publish_value(1000);
  EXPECT_EQ(get_snapshot(2h + 1ms)->epoch, 2);
  publish_value(kMaxBytes);
  EXPECT_EQ(get_snapshot(2h + 2ms)->epoch, 4);
}

TEST_F(HistoryTest, BatchIsSharedAndGrowsWithEachEpoch) {
  publish_value(1);
  EXPECT_EQ(compressor.get_batch(1, kPublishedSections).frame, nullptr);
  publish_value(2000);
  const Frame frame = compressor.get_batch(1, kPublishedSections).frame;
  EXPECT_LT(frame->size(), 300);
  EXPECT_EQ(compressor.get_batch(1, kPublishedSections).frame, frame);
  publish_value(1);
  EXPECT_EQ(compressor.get_batch(1, kPublishedSections).last_epoch, 3);
}

TEST_F(HistoryTest, ADeltaReusesSuffixesOnlyForThoseThatAcceptIt) {
  publish_value(2000);
  const VerifiedEpoch parent{state};
  const pb::EpochDelta delta = publish_value(2001);
  EXPECT_GT((*history.find_frame(2, kPublishedSections))->size(), 2001);
  EXPECT_GT((*history.find_frame(2, to_mask(Section::kPools), true))->size(), 2001);
  const std::string_view payload =
      std::string_view(**history.find_frame(2, kPublishedSections, true)).substr(kFrameHeaderBytes);
  EXPECT_LT(payload.size(), 100);
  pb::RelayEvent event;
  ASSERT_TRUE(parse_message(payload, event));
  const Result<EpochBatch> epochs = EpochVerifier().verify_deltas(parent, event, payload);
  ASSERT_TRUE(epochs);
  EXPECT_EQ((*epochs)->back()->delta->get_bytes(), delta.SerializeAsString());
}

TEST(SubscriberProtocolTest, DocumentedTestVector) {
  RecordSet records;
  records.put_record("t/a", "1");
  records.put_record("t/b", "2");
  records.put_record("a/c", "");
  EXPECT_EQ(encode_hex(compute_epoch_hash(7, get_published_digests(records))),
            "a73bb010cc51a3c8297ec94bd0d490342facbc33a6154a8de55deb3471fd8bd8");
}

}  // namespace
}  // namespace clustermap::feed

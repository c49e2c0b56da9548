#include "gateway/history/epoch_read.h"

#include <gtest/gtest.h>

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::gateway {
namespace {

// A token with a pool reads from epoch 10 on. Epochs 10 to 12 each delete a fence, and the current one is 20.
class EpochReadTest : public testing::Test {
 protected:
  void SetUp() override {
    const std::string token =
        map::encode_record(fb::TokenT{.name = "blue", .token_sha256 = {1}, .pool_ids = {1}, .has_scoped_reads = true});
    read.filter.scope = map::ReadScope::find_for_token(*map::decode_record<fb::Token>(token));
    pb::ReplicaEvent reply;
    reply.mutable_epochs()->set_oldest_epoch(5);
    for (EpochNumber epoch = 10; epoch <= 12; ++epoch) {
      pb::EpochDelta& delta = *reply.mutable_epochs()->add_deltas();
      delta.set_epoch(epoch);
      delta.add_writes()->set_key(map::make_instance_blocklist_key("vm", std::to_string(epoch)));
    }
    ASSERT_TRUE(read.add_reply(result, reply));
  }

  // Returns the first epoch of the next request, or 0.
  EpochNumber add_rewind(uint32_t rewound_count, EpochNumber oldest_epoch = 5, size_t byte_count = 1) {
    pb::ReplicaEvent reply;
    reply.mutable_epochs()->set_oldest_epoch(oldest_epoch);
    reply.mutable_epochs()->set_rewound_count(rewound_count);
    reply.mutable_epochs()->add_previous_records(std::string(byte_count, ' '));
    return read.add_reply(result, reply).value_or(pb::ReplicaRequest()).get_epochs().first_epoch();
  }

  EpochRead read{.first_epoch = 10, .current_epoch = 20, .needs_changes = true};
  pb::ReplicaEvent result;
};

TEST_F(EpochReadTest, ATrimAfterTheFirstReplyIsReported) {
  EXPECT_EQ(add_rewind(0, 11), 0);
  EXPECT_EQ(result.epochs().oldest_epoch(), 11);
  EXPECT_FALSE(read.has_needed_records(result.epochs()));
}

TEST_F(EpochReadTest, AnEpochWithoutPreviousValuesIsIncomplete) {
  EXPECT_EQ(add_rewind(0), 0);
  EXPECT_FALSE(read.has_needed_records(result.epochs()));
}

TEST_F(EpochReadTest, ThePageEndsWithTheFirstRewindAndNeedsEveryLaterEpoch) {
  EXPECT_EQ(add_rewind(2), 12);
  EXPECT_EQ(add_rewind(8), 20);
  EXPECT_EQ(add_rewind(1), 0);
  EXPECT_EQ(result.epochs().deltas_size(), 2);
  EXPECT_TRUE(read.has_needed_records(result.epochs()));
}

TEST_F(EpochReadTest, TheRewindEndsAtItsSizeLimit) {
  EXPECT_EQ(add_rewind(3, 5, 20 << 20), 13);
  EXPECT_EQ(add_rewind(3, 5, 20 << 20), 0);
  EXPECT_FALSE(read.has_needed_records(result.epochs()));
}

}  // namespace
}  // namespace clustermap::gateway

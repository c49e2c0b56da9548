#include "clustermap-sim/caching_verifier.h"

#include <gtest/gtest.h>

#include "protocol/compression.h"
#include "protocol/framing.h"
#include "protocol/subscriber.pb.h"
#include "unit/client/epoch_builder.h"

namespace clustermap::sim {
namespace {

using feed::VerifiedEpoch;
using feed::VerifiedEpochPtr;
using ChunkVerifier = feed::EpochVerifier::ChunkVerifier;

class CachingVerifierTest : public testing::Test {
 protected:
  CachingVerifierTest() {
    for (DaemonId id = 0; id < 20'000; ++id) builder.put_object(test::make_daemon(id));
    parent = builder.seal_snapshot();
    builder.write_record("t/key", "value");
    delta = builder.seal_delta()->delta->to_message();
    for (SnapshotEncoder encoder(parent->state, kPublishedSections); !encoder.is_done();) {
      chunks.push_back(encoder.encode_next_chunk());
    }
  }

  Result<VerifiedEpochPtr> verify_chunk(ChunkVerifier& download, size_t index) {
    const std::string payload = chunks.at(index).SerializeAsString();
    if (index == 0 || !download) download = verifier.start_snapshot(kPublishedSections, {}, payload);
    return download(chunks.at(index), payload);
  }

  Result<feed::EpochBatch> verify_delta() {
    pb::RelayEvent event;
    *event.mutable_delta() = delta;
    return verifier.verify_deltas(*parent, event, delta.SerializeAsString());
  }

  Result<feed::EpochBatch> verify_batch(const std::string& compressed_deltas) {
    pb::RelayEvent event;
    event.set_compressed_deltas(compressed_deltas);
    return verifier.verify_deltas(*parent, event, "batch");
  }

  test::EpochBuilder builder;
  VerifiedEpochPtr parent;
  pb::EpochDelta delta;
  std::vector<pb::SnapshotChunk> chunks;
  CachingVerifier verifier{8};
};

TEST_F(CachingVerifierTest, SharesOnlyAnIdenticalFrameWithTheSameParent) {
  const std::string payload = delta.SerializeAsString();
  EXPECT_EQ(verifier.try_verify_payload(*parent, payload), nullptr);
  const feed::EpochBatch epoch = *verify_delta();
  EXPECT_EQ(verifier.try_verify_payload(*parent, payload), epoch);
  EXPECT_EQ(verifier.try_verify_payload(*parent, payload + "x"), nullptr);
  VerifiedEpoch other_parent = *parent;
  other_parent.state.hash[0] ^= 1;
  EXPECT_EQ(verifier.try_verify_payload(other_parent, payload), nullptr);
}

TEST_F(CachingVerifierTest, TwoEncodingsOfADeltaShareOneEpoch) {
  const feed::EpochBatch epoch = *verify_delta();
  pb::RelayEvent event;
  *event.mutable_delta() = delta;
  EXPECT_EQ(*verifier.verify_deltas(*parent, event, "other"), epoch);
  EXPECT_EQ(verifier.try_verify_payload(*parent, "other"), epoch);
  EXPECT_EQ(verifier.try_verify_payload(*parent, delta.SerializeAsString()), epoch);
}

TEST_F(CachingVerifierTest, SessionsThatLagBeyondTheCapacityShareEpochs) {
  const VerifiedEpochPtr first_parent = parent;
  const pb::EpochDelta first_delta = delta;
  for (int index = 0; index < 16; ++index) {
    parent = (*verify_delta())->front();
    builder.write_record("t/key", std::to_string(index));
    delta = builder.seal_delta()->delta->to_message();
  }
  const feed::EpochBatch newest_epoch = *verify_delta();
  const VerifiedEpochPtr newest_parent = std::exchange(parent, first_parent);
  const std::string newest_payload = std::exchange(delta, first_delta).SerializeAsString();
  ASSERT_EQ(verifier.try_verify_payload(*parent, delta.SerializeAsString()), nullptr);
  const feed::EpochBatch first_epoch = *verify_delta();
  EXPECT_EQ(verifier.try_verify_payload(*parent, delta.SerializeAsString()), first_epoch);
  EXPECT_EQ(verifier.try_verify_payload(*newest_parent, newest_payload), newest_epoch);
}

TEST_F(CachingVerifierTest, DoesNotShareACorruptDelta) {
  delta.mutable_writes(0)->set_value("corrupt");
  EXPECT_EQ(verify_delta().error().code, ErrorCode::kHashMismatch);
  EXPECT_EQ(verifier.try_verify_payload(*parent, delta.SerializeAsString()), nullptr);
}

TEST_F(CachingVerifierTest, SharesOnlyAValidBatchWithTheSameParent) {
  builder.write_record("t/key", "next value");
  std::string frames;
  for (const pb::EpochDelta& batched_delta : {delta, builder.seal_delta()->delta->to_message()}) {
    pb::RelayEvent event;
    *event.mutable_delta() = batched_delta;
    append_frame(frames, event);
  }
  for (const std::string& invalid :
       {frames, compress_bytes(""), compress_bytes(frames + "x"), compress_bytes(frames + frames)}) {
    EXPECT_FALSE(verify_batch(invalid));
  }
  EXPECT_EQ(verifier.try_verify_payload(*parent, "batch"), nullptr);
  const feed::EpochBatch epochs = *verify_batch(compress_bytes(frames));
  ASSERT_EQ(epochs->size(), 2);
  EXPECT_EQ(verifier.try_verify_payload(*parent, "batch"), epochs);
  EXPECT_EQ(verifier.try_verify_payload(*parent, "other"), nullptr);
  VerifiedEpoch other_parent = *parent;
  other_parent.state.hash[0] ^= 1;
  EXPECT_EQ(verifier.try_verify_payload(other_parent, "batch"), nullptr);
}

TEST_F(CachingVerifierTest, InterleavedDownloadsShareOneSnapshot) {
  std::array<ChunkVerifier, 2> downloads;
  std::array<VerifiedEpochPtr, 2> epochs;
  for (size_t index = 0; index < chunks.size(); ++index) {
    EXPECT_FALSE(epochs[0] || epochs[1]);
    for (const size_t session : {index % 2, 1 - index % 2}) epochs[session] = *verify_chunk(downloads[session], index);
  }
  EXPECT_EQ(epochs[0]->state.hash, parent->state.hash);
  EXPECT_EQ(epochs[0], epochs[1]);
}

TEST_F(CachingVerifierTest, RejectsAChunkThatDiffersFromTheSharedSnapshot) {
  ChunkVerifier download;
  EXPECT_EQ(verify_chunk(download, 1).error().code, ErrorCode::kMalformedSnapshot);
  for (size_t index = 0; index < chunks.size(); ++index) ASSERT_TRUE(verify_chunk(download, index));
  ASSERT_TRUE(verify_chunk(download, 0));
  chunks[1].mutable_compressed_records()->back() ^= 1;
  EXPECT_EQ(verify_chunk(download, 1).error().code, ErrorCode::kMalformedSnapshot);
}

}  // namespace
}  // namespace clustermap::sim

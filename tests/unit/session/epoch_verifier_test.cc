#include <gtest/gtest.h>

#include "protocol/compression.h"
#include "protocol/framing.h"
#include "protocol/subscriber.pb.h"
#include "unit/client/epoch_builder.h"

namespace clustermap::client {
namespace {

class EpochVerifierTest : public testing::Test {
 protected:
  EpochVerifierTest() {
    for (DaemonId id = 0; id < 20'000; ++id) builder.put_object(test::make_daemon(id));
    parent = builder.seal_snapshot();
    builder.write_record("t/key", "value");
    delta = *builder.seal_delta()->delta;
    for (SnapshotEncoder encoder(parent->state, kPublishedSections); !encoder.is_done();) {
      chunks.push_back(encoder.encode_next_chunk());
    }
  }

  Result<VerifiedEpochPtr> verify_chunk(EpochVerifier::Download& download, size_t index) {
    return verifier.verify_chunk(download, chunks.at(index), chunks.at(index).SerializeAsString());
  }

  test::EpochBuilder builder;
  VerifiedEpochPtr parent;
  pb::EpochDelta delta;
  std::vector<pb::SnapshotChunk> chunks;
  EpochVerifier verifier{kPublishedSections, 8};
};

TEST_F(EpochVerifierTest, SharesOnlyAnIdenticalFrameWithTheSameParent) {
  const std::string payload = delta.SerializeAsString();
  EXPECT_EQ(verifier.find_successor(*parent, payload), nullptr);
  const VerifiedEpochPtr epoch = *verifier.verify_delta(*parent, delta, payload);
  EXPECT_EQ(verifier.find_successor(*parent, payload), epoch);
  EXPECT_EQ(verifier.find_successor(*parent, payload + "x"), nullptr);
  VerifiedEpoch other_parent = *parent;
  other_parent.state.hash[0] ^= 1;
  EXPECT_EQ(verifier.find_successor(other_parent, payload), nullptr);
}

TEST_F(EpochVerifierTest, DoesNotShareACorruptDelta) {
  delta.mutable_writes(0)->set_value("corrupt");
  EXPECT_EQ(verifier.verify_delta(*parent, delta, delta.SerializeAsString()).error().code, ErrorCode::kHashMismatch);
  EXPECT_EQ(verifier.find_successor(*parent, delta.SerializeAsString()), nullptr);
}

TEST_F(EpochVerifierTest, SharesOnlyAValidBatchWithTheSameParent) {
  builder.write_record("t/key", "next value");
  std::string frames;
  for (const pb::EpochDelta& batched_delta : {delta, *builder.seal_delta()->delta}) {
    pb::RelayEvent event;
    *event.mutable_delta() = batched_delta;
    append_frame(frames, event);
  }
  for (const std::string& invalid :
       {frames, compress_bytes(""), compress_bytes(frames + "x"), compress_bytes(frames + frames)}) {
    EXPECT_FALSE(verifier.verify_batch(*parent, invalid, "batch"));
  }
  EXPECT_EQ(verifier.find_successors(*parent, "batch"), nullptr);
  const std::vector<VerifiedEpochPtr> epochs = *verifier.verify_batch(*parent, compress_bytes(frames), "batch");
  ASSERT_EQ(epochs.size(), 2);
  EXPECT_EQ(*verifier.find_successors(*parent, "batch"), epochs);
  EXPECT_EQ(verifier.find_successors(*parent, "other"), nullptr);
  VerifiedEpoch other_parent = *parent;
  other_parent.state.hash[0] ^= 1;
  EXPECT_EQ(verifier.find_successors(other_parent, "batch"), nullptr);
}

TEST_F(EpochVerifierTest, InterleavedDownloadsShareOneSnapshot) {
  std::array<EpochVerifier::Download, 2> downloads;
  std::array<VerifiedEpochPtr, 2> epochs;
  for (size_t index = 0; index < chunks.size(); ++index) {
    EXPECT_FALSE(epochs[0] || epochs[1]);
    for (const size_t session : {index % 2, 1 - index % 2}) epochs[session] = *verify_chunk(downloads[session], index);
  }
  EXPECT_EQ(epochs[0]->state.hash, parent->state.hash);
  EXPECT_EQ(epochs[0], epochs[1]);
}

TEST_F(EpochVerifierTest, RejectsAChunkThatDiffersFromTheSharedSnapshot) {
  EpochVerifier::Download download;
  EXPECT_EQ(verify_chunk(download, 1).error().code, ErrorCode::kMalformedSnapshot);
  for (size_t index = 0; index < chunks.size(); ++index) ASSERT_TRUE(verify_chunk(download, index));
  ASSERT_TRUE(verify_chunk(download, 0));
  chunks[1].mutable_compressed_records()->back() ^= 1;
  EXPECT_EQ(verify_chunk(download, 1).error().code, ErrorCode::kMalformedSnapshot);
}

}  // namespace
}  // namespace clustermap::client

#include "protocol/epoch_codec.h"

#include <gtest/gtest.h>

#include "unit/protocol/seal_epoch.h"

namespace clustermap {
namespace {

class EpochCodec : public testing::Test {
 protected:
  EpochCodec() {
    for (int index = 0; index < 9000; ++index)
      source.records.put_record("tpa"[index % 3] + std::to_string(index), std::string(100, 'v'));
    source.records.put_record("s/token", "secret");
    seal_write("t/first", "value");
  }

  pb::EpochDelta seal_write(std::string_view key, std::optional<std::string_view> value) {
    pb::EpochDelta delta;
    add_write(*delta.mutable_writes(), key, value);
    test::seal_epoch(source, delta);
    return delta;
  }

  Result<std::optional<EpochState>> transfer_snapshot(SectionMask sections) const {
    SnapshotEncoder encoder(source, sections);
    SnapshotDecoder decoder(sections);
    Result<std::optional<EpochState>> result;
    while (result && !encoder.is_done()) result = decoder.add_chunk(encoder.encode_next_chunk());
    return result;
  }

  EpochState source;
};

TEST_F(EpochCodec, EverySectionChoiceVerifiesSnapshotsAndDeltas) {
  for (SectionMask sections = 1; sections <= kPublishedSections; ++sections) {
    EpochState state = **transfer_snapshot(sections);
    EXPECT_EQ(state.records.find_record("s/token"), std::nullopt);
    for (const char* key : {"t/new", "p/new", "a/new"}) {
      const pb::EpochDelta delta = seal_write(key, std::to_string(sections));
      ASSERT_TRUE(apply_delta(state, filter_delta(delta, source.digests, sections)));
      EXPECT_EQ(state.records.find_record(key).has_value(), contains_key(sections, key));
    }
    EXPECT_EQ(state.hash, source.hash);
  }
}

TEST_F(EpochCodec, RejectsAlteredOrSkippedDeltaAndKeepsTheState) {
  EpochState state = source;
  const pb::EpochDelta delta = seal_write("t/first", std::nullopt);
  pb::EpochDelta altered = delta;
  altered.mutable_writes(0)->set_value("");
  EXPECT_EQ(apply_delta(state, altered).error().code, ErrorCode::kHashMismatch);
  EXPECT_EQ(apply_delta(state, seal_write("t/later", "")).error().code, ErrorCode::kEpochGap);
  EXPECT_EQ(state.records.find_record("t/first"), "value");
  EXPECT_TRUE(apply_delta(state, delta));
}

TEST_F(EpochCodec, RejectsSnapshotWhoseContentsDifferFromItsHash) {
  source.records.delete_record("t/first");
  EXPECT_EQ(transfer_snapshot(kPublishedSections).error().code, ErrorCode::kHashMismatch);
}

TEST_F(EpochCodec, RejectsMissingAndCorruptChunks) {
  SnapshotEncoder encoder(source, kAllSections);
  pb::SnapshotChunk first_chunk = encoder.encode_next_chunk();
  first_chunk.mutable_compressed_records()->resize(40);
  SnapshotDecoder decoder(kAllSections);
  EXPECT_EQ(decoder.add_chunk(first_chunk).error().code, ErrorCode::kMalformedSnapshot);
  EXPECT_EQ(decoder.add_chunk(encoder.encode_next_chunk()).error().code, ErrorCode::kMalformedSnapshot);
}

}  // namespace
}  // namespace clustermap

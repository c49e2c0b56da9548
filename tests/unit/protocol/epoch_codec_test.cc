#include "protocol/epoch_codec.h"

#include <gtest/gtest.h>

#include "protocol/compression.h"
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

  Result<std::optional<EpochState>> transfer_snapshot(SectionMask sections, RecordSet::Memory memory = {}) const {
    SnapshotEncoder encoder(source, sections);
    SnapshotDecoder decoder(sections, {.memory = memory});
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

// Only this encoder's order is guaranteed, so a decoder must apply any series of writes.
TEST_F(EpochCodec, DecodesWritesInAnyOrderAndIgnoresUnknownFields) {
  using Write = std::pair<const char*, std::optional<const char*>>;
  const std::string unknown_field = "\x78\x01";
  const std::vector<std::pair<std::vector<Write>, std::string>> second_chunks = {
      {{{"a/0", "x"}}, ""},          {{{"t/1", "x"}}, ""}, {{{"t/2", "x"}, {"t/2", "y"}}, ""},
      {{{"t/1", std::nullopt}}, ""}, {{{"t/2", ""}}, ""},  {{{"t/2", "x"}}, unknown_field}};
  for (const auto& [second_writes, suffix] : second_chunks) {
    SnapshotDecoder decoder(kPublishedSections, {.verify_hash = false});
    RecordSet expected;
    pb::SnapshotChunk chunk;
    Result<std::optional<EpochState>> result;
    for (const std::vector<Write>& writes : {{{"a/1", "v"}, {"t/1", "v"}}, second_writes, {{"t/3", "v"}}}) {
      pb::WriteSet write_set;
      for (const auto& [key, value] : writes) add_write(*write_set.mutable_writes(), key, value);
      apply_writes(expected, write_set.writes());
      chunk.set_compressed_records(
          compress_bytes(write_set.SerializeAsString() + (chunk.chunk_index() == 1 ? suffix : "")));
      chunk.set_is_last(chunk.chunk_index() == 2);
      result = decoder.add_chunk(chunk);
      chunk.set_chunk_index(chunk.chunk_index() + 1);
    }
    const RecordSet& records = (**result).records;
    EXPECT_EQ(get_published_digests(records), get_published_digests(expected));
    for (const char* key : {"a/0", "a/1", "t/1", "t/2", "t/3"})
      EXPECT_EQ(records.find_record(key), expected.find_record(key));
  }
}

TEST_F(EpochCodec, DecodesASectionThatOutgrowsItsFirstSegment) {
  for (int index = 0; index < 700; ++index)
    source.records.put_record("a/large" + std::to_string(index), std::string(100'000, 'v'));
  seal_write("t/last", "value");
  for (const auto memory : {RecordSet::Memory::kPrivate, RecordSet::Memory::kShared}) {
    const EpochState state = **transfer_snapshot(kPublishedSections, memory);
    source.records.scan_records("a", "", [&](std::string_view key, std::string_view value) {
      EXPECT_TRUE(state.records.find_record(key) == value) << key;
      return true;
    });
  }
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

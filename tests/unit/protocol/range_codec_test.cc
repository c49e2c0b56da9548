#include "protocol/range_codec.h"

#include <gtest/gtest.h>

#include <map>

#include "protocol/compression.h"
#include "unit/protocol/seal_epoch.h"

namespace clustermap {
namespace {

using Records = std::map<std::string, std::string>;

Records list_records(const RecordSet& records) {
  Records copies;
  records.scan_records("", "",
                       [&](std::string_view key, std::string_view value) { return copies.emplace(key, value).second; });
  return copies;
}

class RangeCodecTest : public testing::Test {
 protected:
  RangeCodecTest() {
    pb::EpochDelta delta;
    for (const auto& [key, value] : kept_records) add_write(*delta.mutable_writes(), key, value);
    for (const char* key :
         {"a/client/vm", "a/client/vm10", "a/block/instance/vm/1", "a/block/instance/vm10/1", "a/namespace/1/vm1"})
      add_write(*delta.mutable_writes(), key, "other");
    test::seal_epoch(whole_map, delta);
    filtered_map = whole_map;
    filtered_map.records = filter_records(whole_map.records, *interest);
    filtered_map.sections = kFilteredSections;
    filtered_map.interest = interest;
  }

  // Commits `writes`, and returns a range without changes.
  pb::RangeDelta commit_writes(const Records& writes) {
    pb::EpochDelta delta;
    for (const auto& [key, value] : writes) add_write(*delta.mutable_writes(), key, value);
    test::seal_epoch(whole_map, delta);
    Digest omitted_digest = whole_map.records.get_section_digest(Section::kAccess);
    accumulate_digest(omitted_digest, filter_records(whole_map.records, *interest).get_section_digest(Section::kAccess),
                      -1);
    pb::RangeDelta range;
    range.set_epoch(whole_map.epoch);
    range.set_hash(whole_map.hash);
    range.set_omitted_digest(std::string(to_view(omitted_digest)));
    return range;
  }

  std::optional<ErrorCode> apply_range(const pb::RangeDelta& range) {
    const Result<Delta> delta = decode_range(filtered_map, range, *interest);
    const Status status = delta ? apply_delta(filtered_map, *delta) : Status(delta.error());
    return status ? std::nullopt : std::optional(status.error().code);
  }

  const Records kept_records{{"a/block/instance/vm1/1", "x"}, {"a/block/ip/10.0.0.1", "x"}, {"a/client/vm1", "x"},
                             {"a/generation", "x"},           {"p/pool/1", "aaaabbbbcc"},   {"t/daemon/1", "x"}};
  const InterestPtr interest = std::make_shared<const Interest>(std::vector<std::string>{"vm1", "absent", ""});
  EpochState whole_map;
  EpochState filtered_map;
};

TEST_F(RangeCodecTest, AFilteredMapOmitsOnlyTheRecordsOfOtherClients) {
  EXPECT_EQ(list_records(filtered_map.records), kept_records);
}

TEST_F(RangeCodecTest, OnlyADecoderThatAcceptsAnInterestReadsAFilteredSnapshot) {
  for (const bool accepts_interest : {true, false}) {
    SnapshotDecoder decoder(kPublishedSections, {.accepts_interest = accepts_interest});
    const auto state = decoder.add_chunk(SnapshotEncoder(filtered_map, kFilteredSections).encode_next_chunk());
    ASSERT_EQ(static_cast<bool>(state), accepts_interest);
    if (!accepts_interest) continue;
    EXPECT_EQ(list_records(state->value().records), kept_records);
    EXPECT_EQ(state->value().sections, kFilteredSections);
    EXPECT_EQ(state->value().interest->get_id(), interest->get_id());
  }
}

TEST_F(RangeCodecTest, TheHashExposesAMissingWriteOfAClientInTheInterest) {
  pb::RangeDelta range = commit_writes({{"a/block/instance/vm1/2", "x"}, {"a/client/vm2", "x"}});
  EXPECT_EQ(apply_range(range), ErrorCode::kHashMismatch);
  add_write(*range.mutable_client_writes(), "a/block/instance/vm1/2", "x");
  EXPECT_EQ(apply_range(range), std::nullopt);
  EXPECT_EQ(filtered_map.digests, whole_map.digests);
}

TEST_F(RangeCodecTest, AWriteOutsideTheInterestIsMalformed) {
  pb::RangeDelta range = commit_writes({{"a/client/vm2", "x"}});
  range.set_common_changes(encode_common_changes(std::array{ChangedRecord{"a/client/vm2"}}, whole_map.records));
  EXPECT_EQ(apply_range(range), ErrorCode::kMalformed);
  range.clear_common_changes();
  add_write(*range.mutable_client_writes(), "a/client/vm2", "x");
  EXPECT_EQ(apply_range(range), ErrorCode::kMalformed);
}

TEST_F(RangeCodecTest, OnlyAChangeOfWholeWordsHasAWordMask) {
  EXPECT_EQ(compute_word_mask("aaaabbbbcc", "aaaabxbbcc"), 0b10U);
  EXPECT_EQ(compute_word_mask("aaaabbbbcc", "aaaabbbbcx"), kWholeValue);
  EXPECT_EQ(compute_word_mask("aaaa", "aaaabbbb"), kWholeValue);
  EXPECT_EQ(compute_word_mask(std::nullopt, ""), kWholeValue);
  EXPECT_EQ(compute_word_mask(std::string(260, 'a'), std::string(259, 'a') + 'b'), kWholeValue);
}

TEST_F(RangeCodecTest, NoChangedOrMissingByteOfTheColumnsYieldsAWrongMap) {
  pb::RangeDelta range = commit_writes({{"p/pool/1", "aaaaxxxxcc"}, {"p/pool/2", "new"}});
  const std::array changes{ChangedRecord{"p/pool/1", 0b10}, ChangedRecord{"p/pool/2"}, ChangedRecord{"p/pool/3"}};
  const std::string columns = decompress_bytes(encode_common_changes(changes, whole_map.records)).value();
  const Records expected_records = list_records(filter_records(whole_map.records, *interest));
  const EpochState base = filtered_map;
  const auto try_columns = [&](std::string_view bytes) {
    filtered_map = base;
    range.set_common_changes(compress_bytes(bytes));
    const bool is_applied = !apply_range(range);
    EXPECT_EQ(list_records(filtered_map.records), is_applied ? expected_records : kept_records);
    return is_applied;
  };
  EXPECT_TRUE(try_columns(columns));
  for (size_t index = 0; index < columns.size(); ++index) {
    EXPECT_FALSE(try_columns(columns.substr(0, index)));
    for (const int byte : {0, 1, 2, 7, 127, 255})
      try_columns(std::string(columns).replace(index, 1, 1, static_cast<char>(byte)));
  }
}

TEST_F(RangeCodecTest, AWholeMapAcceptsNoRange) {
  EpochState state = whole_map;
  const Result<Delta> delta = decode_range(filtered_map, commit_writes({}), *interest);
  EXPECT_EQ(apply_delta(state, *delta).error().code, ErrorCode::kEpochGap);
}

}  // namespace
}  // namespace clustermap

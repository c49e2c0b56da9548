#include "feed/epoch_verifier.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "unit/protocol/seal_epoch.h"

namespace clustermap::feed {
namespace {

constexpr int kRecordCount = 9000;

std::string make_key(uint64_t index) { return fmt::format("{}/{:05}", "apt"[index % 3], index); }

std::map<std::string, std::string> list_records(const RecordSet& records) {
  std::map<std::string, std::string> result;
  records.scan_records("", "",
                       [&](std::string_view key, std::string_view value) { return result.emplace(key, value).second; });
  return result;
}

class SnapshotDownloadTest : public testing::Test {
 protected:
  SnapshotDownloadTest() {
    for (int index = 10; index < kRecordCount; ++index) held.put_record(make_key(index), std::string(100, 'v'));
    source.records = held;
  }

  Result<VerifiedEpochPtr> download_snapshot() {
    const auto verify_chunk = EpochVerifier().start_snapshot(kPublishedSections, held, "");
    Result<VerifiedEpochPtr> epoch;
    for (SnapshotEncoder encoder(source, kPublishedSections); epoch && !encoder.is_done();) {
      epoch = verify_chunk(encoder.encode_next_chunk(), "");
    }
    return epoch;
  }

  void seal_source() {
    pb::EpochDelta delta;
    test::seal_epoch(source, delta);
  }

  size_t count_shared_records(const RecordSet& records) const {
    size_t count = 0;
    records.scan_records("", "", [&](std::string_view key, std::string_view value) {
      count += held.find_record(key).value_or("").data() == value.data() ? 1 : 0;
      return true;
    });
    return count;
  }

  RecordSet held;
  EpochState source;
};

TEST_F(SnapshotDownloadTest, SharesTheHeldRecordsUnlessManyDiffer) {
  const auto held_records = list_records(held);
  for (const int change_count : {0, 3, 500, 20'000}) {
    std::mt19937 random_engine(change_count);
    source.records = held;
    for (int count = 0; count < change_count; ++count) {
      // The first three changes are at both ends of the keys.
      const std::string key = make_key(count < 3 ? std::array{0, kRecordCount - 1, kRecordCount + 5}[count]
                                                 : random_engine() % (kRecordCount + 100));
      count % 3 == 1 ? source.records.delete_record(key) : source.records.put_record(key, std::string(100, 'w'));
    }
    seal_source();
    const VerifiedEpochPtr epoch = *download_snapshot();
    EXPECT_TRUE(list_records(epoch->state.records) == list_records(source.records)) << change_count;
    EXPECT_EQ(count_shared_records(epoch->state.records) > kRecordCount * 9 / 10, change_count <= 500) << change_count;
    EXPECT_TRUE(list_records(held) == held_records);
  }
}

TEST_F(SnapshotDownloadTest, ReplacesHeldRecordsThatDoNotMatchTheirDigest) {
  source.records = {};
  for (const auto& [key, value] : list_records(held)) source.records.put_record(key, value);
  seal_source();
  const_cast<char&>(held.find_record(make_key(100))->front()) = 'x';
  EXPECT_TRUE(list_records((*download_snapshot())->state.records) == list_records(source.records));
}

TEST_F(SnapshotDownloadTest, RejectsRecordsThatDoNotMatchTheHash) {
  seal_source();
  source.records.delete_record(make_key(100));
  EXPECT_EQ(download_snapshot().error().code, ErrorCode::kHashMismatch);
}

}  // namespace
}  // namespace clustermap::feed

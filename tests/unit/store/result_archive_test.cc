#include "store/result_archive.h"

#include "store/history.h"
#include "unit/store/test_store.h"

namespace clustermap::store {
namespace {

TEST(ResultArchiveTest, CompactionDeletesOnlyExpiredResults) {
  constexpr int64_t kDayMs = 86'400'000;
  const test::TemporaryDirectory directory;
  BlockingDatabase database(directory.get_path());
  WriteBuffer& buffer = database.get_buffer();
  ResultArchive archive(buffer);
  for (const int day : {20'000, 20'001}) {
    pb::CommandResult result;
    result.set_timestamp_ms(day * kDayMs);
    archive.add_result(std::to_string(day), result);
  }
  archive.expire_results(20'031 * kDayMs, Retention{}.archive_days);
  // RocksDB stalls these writes if it does not compact their files.
  for (int count = 0; count < 2000 && archive.find_result("20000"); ++count) {
    buffer.put_row(Table::kState, "padding", std::string(1 << 20, ' '));
    buffer.submit_batch();
  }
  EXPECT_FALSE(archive.find_result("20000"));
  EXPECT_TRUE(archive.find_result("20001"));
  EXPECT_TRUE(buffer.find_row(Table::kState, kFormatVersionKey));
}

TEST(ResultArchiveTest, RestoreReleasesTheRequestIdsOfLaterEpochs) {
  TestStore store;
  History& history = store->get_history();
  for (uint64_t epoch = 1; epoch <= 4; ++epoch) {
    store.result_epoch = epoch;
    store.append_block("ann", 1);
  }
  history.trim_rows({.result_count = 2});
  store.submit_writes();
  ASSERT_EQ(history.count_archived_blocks(), 2);
  for (const uint64_t last_epoch : {3, 1}) {
    history.release_request_ids(last_epoch);
    for (uint64_t index = 1; index <= 4; ++index)
      EXPECT_EQ(history.find_result(make_request_key("ann", "r" + std::to_string(index))).has_value(),
                index <= last_epoch);
  }
  EXPECT_EQ(history.list_results({}).results_size(), 2);
}

TEST(ResultArchiveTest, SnapshotFromBeforeTheFirstTrimmingFindsAnArchivedResult) {
  TestStore store;
  for (int count = 0; count < 3; ++count) store.append_block("ann", 1);
  store.submit_writes();
  History::Snapshot snapshot = store->get_history().take_snapshot();
  const std::string request_key = make_request_key("ann", "r1");
  store->get_history().trim_rows({.result_count = 1});
  store.delete_row(Table::kRequests, request_key);  // As the next compaction does.
  store.submit_writes();

  WriteBuffer buffer(std::move(snapshot.writes));
  const History history(buffer, snapshot);
  EXPECT_EQ(history.find_result(request_key).value_or(pb::CommandResult()).command_index(), 1);
}

}  // namespace
}  // namespace clustermap::store

#include "store/timestamp_index.h"

#include <random>

#include "unit/store/test_store.h"

namespace clustermap::store {
namespace {

// Returns the command index, or 0 if there is no such result. Counts the requests in `page_count`.
uint64_t find_first_index(TimestampIndex& index, const History& history, int64_t timestamp_ms, int& page_count) {
  for (page_count = 1;; ++page_count) {
    const pb::ReplicaEvent::Results page = index.find_first_result(history, timestamp_ms);
    if (page.next_command_index() == 0) return page.results().empty() ? 0 : page.results(0).command_index();
  }
}

TEST(TimestampIndexTest, EqualsALinearSearchWhileTimestampsStepAndResultsAreTrimmed) {
  std::mt19937 random_engine(1);
  TestStore store;
  TimestampIndex index(/*group_block_count=*/4, /*page_group_count=*/2);
  History& history = store->get_history();
  std::vector<int64_t> timestamps;  // By block, which has one result.
  for (int64_t time_ms = 10'000; timestamps.size() < 500; time_ms += 10) {
    const int64_t step_ms = random_engine() % 20 == 0 ? static_cast<int64_t>(random_engine() % 4000) - 2000 : 0;
    timestamps.push_back(store.timestamp_ms = time_ms + step_ms);
    store.append_block("ann", 1);
    const uint64_t first_block = history.get_range(Series::kResults).first();
    const int64_t target_ms = timestamps[random_engine() % timestamps.size()] + static_cast<int>(random_engine() % 2);
    const auto expected = std::find_if(timestamps.begin() + static_cast<ptrdiff_t>(first_block), timestamps.end(),
                                       [&](int64_t timestamp_ms) { return timestamp_ms >= target_ms; });
    int page_count = 0;
    ASSERT_EQ(find_first_index(index, history, target_ms, page_count),
              expected == timestamps.end() ? 0 : expected - timestamps.begin() + 1);
    if (random_engine() % 3 == 0) history.discard_rows_before(Series::kResults, first_block + 1);
  }
}

TEST(TimestampIndexTest, OnlyTheFirstSearchReadsEveryBlock) {
  TestStore store;
  TimestampIndex index(/*group_block_count=*/4, /*page_group_count=*/2);
  for (store.timestamp_ms = 1; store.timestamp_ms <= 80; ++store.timestamp_ms) store.append_block("ann", 1);
  int page_count = 0;
  EXPECT_EQ(find_first_index(index, store->get_history(), 79, page_count), 79);
  EXPECT_EQ(page_count, 10);
  EXPECT_EQ(find_first_index(index, store->get_history(), 70, page_count), 70);
  EXPECT_EQ(page_count, 1);
}

}  // namespace
}  // namespace clustermap::store

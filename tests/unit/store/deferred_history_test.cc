#include "store/transfer.h"
#include "unit/store/test_store.h"

namespace clustermap::store {
namespace {

constexpr uint64_t kRequiredResultCount = 2;

void append_epochs(TestStore& store, int count) {
  for (; count > 0; --count) {
    store.append_block("ann", 1);
    store.install_write("t/" + std::to_string(store->get_state().epoch()), "value");
    store->seal_writes();
  }
}

Status copy_snapshot(TestStore& source, TestStore& destination, bool may_defer_history = true) {
  TransferSender sender(kRequiredResultCount);
  TransferReceiver receiver(destination->get_state(), 1);
  while (true) {
    pb::TransferRequest request = receiver.make_request();
    request.set_may_defer_history(may_defer_history);
    request.set_max_chunk_bytes(1);
    auto chunk = sender.make_chunk(request, *source, [] { return pb::PaxosCheckpoint(); });
    if (!chunk) return chunk.error();
    History& history = destination->get_history();
    auto completion = receiver.add_chunk(*chunk, std::bind_front(&History::import_row, &history),
                                         std::bind_front(&ResultArchive::import_page, &history.get_archive()));
    if (!completion) return completion.error();
    if (!*completion) continue;
    destination->install_snapshot(std::move((*completion)->snapshot));
    destination.reopen_store();
    return {};
  }
}

// Copies one row and restarts `destination`. Returns false if `source` has none.
bool copy_gap_chunk(TestStore& source, TestStore& destination, Series series) {
  pb::TransferRequest request = make_gap_request(destination->get_history(), series);
  request.set_max_chunk_bytes(1);
  auto chunk = TransferSender().make_chunk(request, *source, {});
  if (!chunk || !add_gap_chunk(destination->get_history(), series, *chunk)) return false;
  destination.reopen_store();
  return true;
}

void fill_gaps(TestStore& source, TestStore& destination) {
  for (const Series series : kAllSeries) {
    while (series == Series::kResults ? destination->get_history().lacks_request_ids()
                                      : destination->get_history().has_gap(series)) {
      if (!copy_gap_chunk(source, destination, series)) break;
    }
  }
}

void expect_equal_history(TestStore& actual, TestStore& expected) {
  ASSERT_EQ(actual->get_state().SerializeAsString(), expected->get_state().SerializeAsString());
  for (const Series series : kAllSeries) {
    const pb::SeriesRange& range = expected->get_history().get_range(series);
    for (uint64_t number = range.first(); number < range.end(); ++number) {
      EXPECT_EQ(actual->get_history().read_row(series, number), expected->get_history().read_row(series, number));
    }
  }
  const auto page = expected->get_history().list_results({});
  for (const pb::CommandResult& result : page.results()) {
    EXPECT_TRUE(actual->get_history().find_result(make_request_key("ann", result.request_id())));
  }
}

class DeferredHistoryTest : public testing::Test {
 protected:
  void SetUp() override {
    append_epochs(destination, 3);
    append_epochs(source, 10);
    ASSERT_TRUE(copy_snapshot(source, destination));
    ASSERT_TRUE(destination->get_history().has_gap(Series::kResults));
  }

  TestStore source;
  TestStore destination;
};

TEST_F(DeferredHistoryTest, ReceiverContinuesWithoutTrimmingAndThenGetsEveryRow) {
  append_epochs(source, 3);
  append_epochs(destination, 3);
  destination->get_history().trim_rows({.result_count = 1, .epoch_count = 1});
  fill_gaps(source, destination);
  expect_equal_history(destination, source);
}

TEST_F(DeferredHistoryTest, SecondSnapshotAddsASecondGap) {
  append_epochs(source, 10);
  ASSERT_TRUE(copy_snapshot(source, destination));
  EXPECT_EQ(destination->get_history().get_range(Series::kResults).earlier_rows_size(), 2);
  fill_gaps(source, destination);
  expect_equal_history(destination, source);
}

TEST_F(DeferredHistoryTest, GapNeverLooksLikeTrimmedRowsToAnotherReceiver) {
  TestStore third;
  const Status status = copy_snapshot(destination, third, /*may_defer_history=*/false);
  ASSERT_FALSE(status);
  EXPECT_EQ(status.error().code, ErrorCode::kRecovering);
  ASSERT_TRUE(copy_snapshot(destination, third));
  fill_gaps(destination, third);
  EXPECT_TRUE(third->get_history().has_gap(Series::kResults));
  fill_gaps(source, third);
  expect_equal_history(third, source);
}

TEST_F(DeferredHistoryTest, MembersWithDifferentGapsCompleteEachOther) {
  append_epochs(source, 10);
  append_epochs(destination, 10);
  TestStore third;
  append_epochs(third, 10);
  ASSERT_TRUE(copy_snapshot(source, third));
  fill_gaps(third, destination);
  fill_gaps(destination, third);
  expect_equal_history(destination, source);
  expect_equal_history(third, source);
}

TEST_F(DeferredHistoryTest, RowsThatTheSenderHasTrimmedAreNotAwaited) {
  source->get_history().trim_rows({.result_count = 5, .epoch_count = 5});
  fill_gaps(source, destination);
  expect_equal_history(destination, source);
}

TEST_F(DeferredHistoryTest, SnapshotFinishesWithThousandsOfNewRowsInEachRoundTrip) {
  TransferSender sender;
  TransferReceiver receiver(destination->get_state(), 1);
  bool is_complete = false;
  for (int count = 0; count < 4 && !is_complete; ++count) {
    append_epochs(source, 1000);
    const auto chunk = sender.make_chunk(receiver.make_request(), *source, [] { return pb::PaxosCheckpoint(); });
    ASSERT_TRUE(chunk);
    const auto completion = receiver.add_chunk(*chunk, [](auto&&...) {});
    ASSERT_TRUE(completion);
    is_complete = completion->has_value();
  }
  EXPECT_TRUE(is_complete);
}

TEST_F(DeferredHistoryTest, SnapshotRequiresOnlyTheResultsOfTheLatestCommandBytes) {
  for (int count = 0; count < 50; ++count) source.append_block("ann", 1, nullptr, std::string(1000, ' '));
  pb::TransferRequest request = TransferReceiver(destination->get_state(), 1).make_request();
  request.set_may_defer_history(true);
  const auto count_result_rows = [&] {
    const auto chunk = TransferSender(40, 5000).make_chunk(request, *source, [] { return pb::PaxosCheckpoint(); });
    return chunk->series(static_cast<int>(Series::kResults)).rows_size();
  };
  EXPECT_EQ(count_result_rows(), 6);
  // The sizes of trimmed commands are unknown.
  source->get_history().trim_rows({.command_bytes = 2000});
  EXPECT_EQ(count_result_rows(), 40);
}

void expect_all_request_ids(TestStore& store) {
  EXPECT_FALSE(store->get_history().has_gaps());
  for (uint64_t index = 1; index <= store->get_state().installed_command_index(); ++index) {
    const auto result = store->get_history().find_result(make_request_key("ann", "r" + std::to_string(index)));
    EXPECT_EQ(result.value_or(pb::CommandResult()).command_index(), index);
  }
}

TEST_F(DeferredHistoryTest, FullSnapshotHasWrittenAndUnwrittenArchiveRows) {
  source->get_history().trim_rows({.result_count = 6});
  source.submit_writes();
  source->get_history().trim_rows({.result_count = 2});
  TestStore empty;
  ASSERT_TRUE(copy_snapshot(source, empty, /*may_defer_history=*/false));
  expect_all_request_ids(empty);
}

TEST_F(DeferredHistoryTest, ResultsThatAreTrimmedInAGapComeFromTheArchive) {
  source->get_history().trim_rows({.result_count = 4});
  fill_gaps(source, destination);
  expect_all_request_ids(destination);
}

TEST_F(DeferredHistoryTest, StoreThatHasTrimmedLessSuppliesTheDeferredArchive) {
  source->get_history().trim_rows({.result_count = 1});
  for (const uint64_t result_count : {8, 100}) {
    TestStore less_trimmed;
    append_epochs(less_trimmed, 10);
    less_trimmed->get_history().trim_rows({.result_count = result_count});
    TestStore lagging;
    ASSERT_TRUE(copy_snapshot(source, lagging));
    EXPECT_EQ(lagging.read_format_version(), kGapFormatVersion);
    TestStore empty;
    EXPECT_FALSE(copy_snapshot(lagging, empty, /*may_defer_history=*/false));
    for (int count = 0; count < 3; ++count) ASSERT_TRUE(copy_gap_chunk(source, lagging, Series::kResults));
    fill_gaps(less_trimmed, lagging);
    expect_all_request_ids(lagging);
  }
}

TEST_F(DeferredHistoryTest, MemberKeepsItsOwnResultsUntilItHasTheWholeArchive) {
  append_epochs(source, 10);
  append_epochs(destination, 10);
  source->get_history().trim_rows({.result_count = 1});
  TestStore third;
  append_epochs(third, 10);
  ASSERT_TRUE(copy_snapshot(source, third));
  ASSERT_TRUE(copy_gap_chunk(source, destination, Series::kResults));
  fill_gaps(destination, third);
  fill_gaps(third, destination);
  expect_all_request_ids(destination);
  expect_all_request_ids(third);
}

TEST_F(DeferredHistoryTest, ArchiveDownloadFinishesWhileItsSenderTrims) {
  for (int count = 0; count < 100 && destination->get_history().lacks_request_ids(); ++count) {
    if (count % 3 == 0) {
      append_epochs(source, 1);
      append_epochs(destination, 1);
      source->get_history().trim_rows({.result_count = 6});
    }
    ASSERT_TRUE(copy_gap_chunk(source, destination, Series::kResults));
  }
  ASSERT_FALSE(destination->get_history().lacks_request_ids());
  fill_gaps(source, destination);
  expect_all_request_ids(destination);
}

TEST_F(DeferredHistoryTest, LookupFailsUnlessTheDeferredArchiveHasTheResult) {
  source->get_history().trim_rows({.result_count = 1});
  TestStore lagging;
  ASSERT_TRUE(copy_snapshot(source, lagging));
  ASSERT_TRUE(copy_gap_chunk(source, lagging, Series::kResults));
  pb::ReplicaRequest request;
  request.mutable_get_result()->set_principal("ann");
  for (uint64_t index = 1; index <= lagging->get_state().installed_command_index(); ++index) {
    const std::string request_id = "r" + std::to_string(index);
    request.mutable_get_result()->set_request_id(request_id);
    EXPECT_NE(lagging->get_history().needs_missing_rows(request),
              lagging->get_history().find_result(make_request_key("ann", request_id)).has_value());
  }
  request.mutable_get_result()->set_request_id("absent");
  EXPECT_TRUE(lagging->get_history().needs_missing_rows(request));
  fill_gaps(source, lagging);
  EXPECT_FALSE(lagging->get_history().needs_missing_rows(request));
}

TEST_F(DeferredHistoryTest, TakesNoRowsFromAnotherHistory) {
  for (const int block_count : {6, 12}) {
    TestStore other;
    for (int count = 0; count < block_count; ++count) other.append_block("bob", 1);
    fill_gaps(other, destination);
    EXPECT_EQ(get_last_gap(destination->get_history().get_range(Series::kResults)).first(), 3);
  }
}

TEST_F(DeferredHistoryTest, OldResultDoesNotReplaceALaterOneWithItsRequestId) {
  pb::ResultBlock block;
  pb::CommandResult& result = *block.add_results();
  result.set_command_index(11);
  result.set_principal("ann");
  result.set_request_id("r5");
  destination->get_history().append_results(block);
  fill_gaps(source, destination);
  ASSERT_FALSE(destination->get_history().has_gaps());
  const auto found = destination->get_history().find_result(make_request_key("ann", "r5"));
  EXPECT_EQ(found.value_or(pb::CommandResult()).command_index(), 11);
}

TEST_F(DeferredHistoryTest, EarlierReleasesRefuseTheStoreOnlyWhileItHasAGap) {
  EXPECT_EQ(destination.read_format_version(), kGapFormatVersion);
  fill_gaps(source, destination);
  EXPECT_EQ(destination.read_format_version(), kFormatVersion);
}

TEST_F(DeferredHistoryTest, NewGenerationHasNoGap) {
  destination->seal_writes_after_gap(100);
  EXPECT_FALSE(destination->get_history().has_gaps());
}

}  // namespace
}  // namespace clustermap::store

#include "unit/store/test_store.h"

namespace clustermap::store {
namespace {

using testing::ElementsAre;

std::vector<CommandIndex> list_all_pages(const History& history, pb::ReplicaRequest::ListResults request) {
  std::vector<CommandIndex> indexes;
  request.set_limit(2);
  do {
    const auto page = history.list_results(request);
    for (const pb::CommandResult& result : page.results()) {
      EXPECT_EQ(result.body(), "b" + std::to_string(result.command_index()));
      indexes.push_back(result.command_index());
    }
    request.set_first_command_index(page.next_command_index());
  } while (request.first_command_index() != 0);
  return indexes;
}

TEST(StateStoreTest, KeepsUnsealedWritesOutOfTheEpochAcrossRestart) {
  TestStore store;
  store.install_write("t/a", "1");
  store->seal_writes();
  store.install_write("t/a", std::nullopt);
  store.submit_writes();
  store.install_write("p/b", "2");
  store.reopen_store();
  EXPECT_EQ(store->get_sealed_state().records.find_record("t/a"), "1");
  EXPECT_EQ(store->get_installed_records().find_record("t/a"), std::nullopt);
  EXPECT_EQ(store->get_installed_epoch(), 2);

  EpochState subscriber_state = store->get_sealed_state();
  ASSERT_TRUE(apply_delta(subscriber_state, store->seal_writes().delta()));
  store.reopen_store();
  EXPECT_FALSE(store->has_unsealed_writes());
  EXPECT_EQ(store->get_sealed_state().hash, subscriber_state.hash);
}

TEST(StateStoreTest, SealsSystemWritesWithoutAnEpoch) {
  TestStore store;
  store.install_write("t/a", "1");
  store->seal_writes();
  store.install_write("s/token", "secret");
  EXPECT_EQ(store->get_installed_epoch(), 1);
  const pb::StateUpdate update = store->seal_writes();
  EXPECT_FALSE(update.has_delta());
  EXPECT_EQ(update.system_writes_size(), 1);
  store.reopen_store();
  EXPECT_EQ(store->get_sealed_state().epoch, 1);
  EXPECT_EQ(store->get_sealed_state().records.find_record("s/token"), "secret");
}

TEST(StateStoreTest, DetectsRecordsThatContradictTheHash) {
  TestStore store;
  store.install_write("t/a", "1");
  store->seal_writes();
  store->get_mutable_state().mutable_hash()->front() ^= 1;
  EXPECT_THROW(store.reopen_store(), CorruptionError);
}

TEST(HistoryTest, ListsWrittenAndUnwrittenResultsWithEachFilter) {
  TestStore store;
  pb::Fault fault;
  fault.set_reproducer("records");
  store.append_block("ann", 3);
  store.append_block("anna", 1, &fault);
  store.submit_writes();
  store.append_block("ann", 1, &fault);
  store.append_block("bob", 2);
  const History& history = store->get_history();

  pb::ReplicaRequest::ListResults request;
  EXPECT_THAT(list_all_pages(history, request), ElementsAre(1, 2, 3, 4, 5, 6, 7));
  request.set_principal("ann");
  request.set_first_command_index(2);
  EXPECT_THAT(list_all_pages(history, request), ElementsAre(2, 3, 5));
  request.set_descending(true);
  EXPECT_THAT(list_all_pages(history, request), ElementsAre(2, 1));
  request.clear_first_command_index();
  request.set_faults_only(true);
  EXPECT_THAT(list_all_pages(history, request), ElementsAre(5));
  request.clear_principal();
  EXPECT_THAT(list_all_pages(history, request), ElementsAre(5, 4));
  EXPECT_EQ(history.list_results(request).results(0).error().fault().reproducer(), "records");

  EXPECT_EQ(history.find_result(make_request_key("ann", "r2"))->command_index(), 2);
  EXPECT_EQ(history.find_result(make_request_key("bob", "r7"))->command_index(), 7);
  EXPECT_FALSE(history.find_result(make_request_key("bob", "r2")));
  EXPECT_FALSE(history.find_result(make_request_key("ann", "ar4")));
}

TEST(HistoryTest, TrimsBodiesBySizeAndResultsByCount) {
  TestStore store;
  for (int block = 0; block < 10; ++block) store.append_block("ann", 10, nullptr, std::string(1000, ' '));
  store->get_history().trim_rows({.result_count = 45, .command_bytes = 15'000});
  store.reopen_store();
  const auto page = store->get_history().list_results({});
  ASSERT_EQ(page.results_size(), 50);
  EXPECT_EQ(page.results(0).command_index(), 51);
  EXPECT_EQ(page.results(29).body(), "");
  EXPECT_THAT(page.results(30).body(), testing::StartsWith("b81"));
  EXPECT_TRUE(store->get_history().find_result(make_request_key("ann", "r50")));
  EXPECT_FALSE(store->get_history().find_result(make_request_key("bob", "r50")));
  EXPECT_TRUE(store->get_history().find_result(make_request_key("ann", "r51")));
}

TEST(HistoryTest, FloodDisplacesTheResultsOfOthersOnlyAfterAnHourOrAtTheLimit) {
  TestStore store;
  const auto append_flood = [&store](const Retention& retention) {
    for (int block = 0; block < 10; ++block) store.append_block("flood", 10);
    store->get_history().trim_rows(retention);
    return store->get_history().list_results({}).results(0).command_index();
  };
  store.append_block("flood", 10);
  store.append_block("ann", 1);
  store.timestamp_ms += 3'600'000;
  EXPECT_EQ(append_flood({.result_count = 20}), 11);
  store.append_block("ann", 1);
  store.timestamp_ms += 1;
  EXPECT_EQ(append_flood({.result_count = 20}), 112);
  EXPECT_EQ(append_flood({.result_count = 20, .protected_result_count = 100}), 293);
}

TEST(HistoryTest, TimestampOfAFastClockAgesNoResult) {
  TestStore store;
  store.append_block("ann", 1);
  const Retention retention{.result_count = 20, .expiry_time_ms = store.timestamp_ms};
  store.timestamp_ms += 7'200'000;
  for (int block = 0; block < 10; ++block) store.append_block("flood", 10);
  store->get_history().trim_rows(retention);
  EXPECT_EQ(store->get_history().list_results({}).results(0).principal(), "ann");
}

TEST(HistoryTest, TrimsEpochsByCountAndBySize) {
  TestStore store;
  for (char value = 'a'; value < 'k'; ++value) {
    store.install_write("t/a", std::string(10'000, value));
    store->seal_writes();
  }
  History& history = store->get_history();
  history.trim_rows({.epoch_count = 6});
  EXPECT_EQ(history.read_epochs(4, 100, kPublishedSections).deltas_size(), 0);
  EXPECT_EQ(history.read_epochs(5, 100, kPublishedSections).deltas_size(), 6);
  history.trim_rows({.epoch_bytes = 25'000});
  const auto epochs = history.read_epochs(9, 1, kPublishedSections);
  EXPECT_EQ(epochs.oldest_epoch(), 8);
  ASSERT_EQ(epochs.deltas_size(), 1);
  EXPECT_EQ(parse_row<pb::EpochDelta>(epochs.deltas(0)).epoch(), 9);
}

TEST(HistoryTest, StoresNoPreviousRecordsThatWouldExceedAFrame) {
  TestStore store;
  for (const auto& value : {std::optional(std::string(1 << 20, 'v')), std::optional<std::string>()}) {
    for (int index = 0; index < 17; ++index) store.install_write("a/" + std::to_string(index), value);
    store->seal_writes();
  }
  EXPECT_EQ(store->get_history().read_previous_records(1, 1, kPublishedSections).rewound_count(), 1);
  EXPECT_EQ(store->get_history().read_previous_records(2, 1, kPublishedSections).rewound_count(), 0);
  EXPECT_EQ(store->get_history().read_epochs(2, 1, kPublishedSections).deltas_size(), 1);
}

TEST(HistoryTest, RetainsANeededEpochUpToTwiceTheLimits) {
  TestStore store;
  for (int count = 0; count < 20; ++count) {
    store.install_write("t/a", std::string(10'000, 'v'));
    store->seal_writes();
  }
  const auto trim_epochs = [&store](const Retention& retention) {
    store->get_history().trim_rows(retention);
    return store->get_history().read_epochs(20, 1, kPublishedSections).oldest_epoch();
  };
  EXPECT_EQ(trim_epochs({.epoch_count = 8, .oldest_needed_epoch = 0}), 5);
  EXPECT_EQ(trim_epochs({.epoch_count = 8, .oldest_needed_epoch = 7}), 7);
  EXPECT_EQ(trim_epochs({.epoch_count = 8, .oldest_needed_epoch = 19}), 13);
  EXPECT_EQ(trim_epochs({.epoch_bytes = 25'000, .oldest_needed_epoch = 13}), 16);
  EXPECT_EQ(trim_epochs({.epoch_bytes = 25'000}), 18);
}

}  // namespace
}  // namespace clustermap::store

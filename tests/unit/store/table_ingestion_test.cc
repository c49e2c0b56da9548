#include <fmt/format.h>

#include <map>

#include "unit/store/disk_database_fixture.h"

namespace clustermap::store {
namespace {

using Rows = std::map<std::string, std::string>;

Rows read_rows(const RocksTables& tables, Table table) {
  Rows rows;
  tables.scan_rows(table, {}, Direction::kAscending,
                   [&](std::string_view key, std::string_view value) { return rows.emplace(key, value).second; });
  return rows;
}

std::shared_ptr<const WriteBatch> make_batch(std::deque<Mutation> mutations, const std::optional<Rows>& records = {}) {
  const auto batch = std::make_shared<WriteBatch>(WriteBatch{.mutations = std::move(mutations)});
  if (records) batch->records.emplace();
  for (const auto& [key, value] : records.value_or(Rows())) batch->records->put_record(key, value);
  return batch;
}

TEST(TableIngestionTest, ReplacesTheRecordsInOrderWithOtherBatches) {
  using enum Mutation::Kind;
  const test::TemporaryDirectory directory;
  std::optional<RocksTables> tables(std::in_place, directory.get_path(), RocksTables::Mode::kReadWrite);
  const std::array batches{make_batch({{kPut, Table::kRecords, "a/first", "1"},
                                       {kPut, Table::kRecords, "p/changed", "1"},
                                       {kPut, Table::kRecords, "s/kept", "1"},
                                       {kPut, Table::kRecords, "t/last", "1"},
                                       {kPut, Table::kLog, "1", "old"},
                                       {kPut, Table::kLog, "2", "old"}}),
                           make_batch({{kPut, Table::kRecords, "t/ignored", "1"},
                                       {kPut, Table::kLog, "3", "replaced"},
                                       {kPut, Table::kLog, "3", "new"},
                                       {kDelete, Table::kLog, "1", ""},
                                       {kPut, Table::kLog, "4", "new"}},
                                      Rows{{"p/added", ""}, {"p/changed", "2"}, {"s/kept", "1"}}),
                           make_batch({{kPut, Table::kRecords, "t/later", "3"}, {kDelete, Table::kLog, "4", ""}})};
  tables->write_batches(batches);
  for (const auto mode : {RocksTables::Mode::kReadOnly, RocksTables::Mode::kReadWrite, RocksTables::Mode::kReadOnly}) {
    EXPECT_EQ(read_rows(*tables, Table::kRecords),
              (Rows{{"p/added", ""}, {"p/changed", "2"}, {"s/kept", "1"}, {"t/later", "3"}}));
    EXPECT_EQ(read_rows(*tables, Table::kLog), (Rows{{"2", "old"}, {"3", "new"}}));
    for (const fs::path& file : tables->list_table_files()) tables->verify_table_file(file);
    tables.emplace(directory.get_path(), mode);
  }
}

TEST_F(DiskDatabaseTest, FailedReplacementOfTheRecordsChangesNothing) {
  const test::TemporaryDirectory store_directory;
  std::optional<RocksTables> tables(std::in_place, store_directory.get_path(), RocksTables::Mode::kReadWrite);
  tables->write_batches(std::array{make_batch({{Mutation::Kind::kPut, Table::kRecords, "t/old", "1"}})});
  Rows records;
  for (int index = 0; index < 100'000; ++index) records[fmt::format("a/{}", index * 7919)] = "value";
  const std::array batches{make_batch({{Mutation::Kind::kPut, Table::kLog, "1", "new"}}, records)};
  run_without_space([&] { EXPECT_THROW(tables->write_batches(batches), StoreError); }, 100'000);
  tables.emplace(store_directory.get_path(), RocksTables::Mode::kReadWrite);
  EXPECT_EQ(read_rows(*tables, Table::kRecords), (Rows{{"t/old", "1"}}));
  EXPECT_EQ(read_rows(*tables, Table::kLog), Rows());
}

TEST(TableIngestionTest, LargeSnapshotIsInstalledWithoutACopyOfEachRecord) {
  TestStore source;
  for (int index = 0; index < 100; ++index) source.install_write(fmt::format("a/{}", index), std::string(100'000, 'v'));
  source->seal_writes();
  const test::TemporaryDirectory directory;
  std::string expected_hash;
  {
    BlockingDatabase database(directory.get_path());
    StateStore store(database.get_buffer());
    StateSnapshot snapshot = source->take_snapshot();
    snapshot.state.mutable_series()->CopyFrom(store.get_state().series());
    store.install_snapshot(std::move(snapshot));
    EXPECT_LT(database.get_buffer().get_unwritten_bytes(), 100'000);
    // A seal may follow in the same batch.
    pb::WriteSet write_set;
    add_write(*write_set.mutable_writes(), "a/0", std::nullopt);
    add_write(*write_set.mutable_writes(), "t/new", "1");
    store.install_writes(write_set);
    store.seal_writes();
    expected_hash = store.get_sealed_state().hash;
    store.write_state();
    database.get_buffer().submit_batch();
  }
  BlockingDatabase database(directory.get_path());
  EXPECT_EQ(StateStore(database.get_buffer()).get_sealed_state().hash, expected_hash);
}

}  // namespace
}  // namespace clustermap::store

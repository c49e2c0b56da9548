#include "store/disk_database.h"

#include <rocksdb/db.h>
#include <rocksdb/env.h>

#include <fstream>
#include <future>

#include "store/log_store.h"
#include "store/write_ahead_log.h"
#include "unit/store/disk_database_fixture.h"

namespace clustermap::store {
namespace {

TEST_F(DiskDatabaseTest, CacheOnlyReadMissesARowOfATableFile) {
  append_entries(1);
  const std::array tables = {Table::kState, Table::kRequests, Table::kResults};
  const auto make_key = [](int index) { return "key" + encode_number(index); };
  const std::string value(100, 'v');
  const auto batch = std::make_shared<WriteBatch>();
  for (const Table table : tables) {
    for (int index = 0; index < 20'000; ++index)
      batch->mutations.push_back({Mutation::Kind::kPut, table, make_key(index), value});
  }
  {
    const auto store = directory.open_tables();
    store->write_batches(std::array<std::shared_ptr<const WriteBatch>, 1>{batch});
    store->sync_writes();
  }
  const auto store = directory.open_tables();
  for (const Table table : tables) {
    for (int index = 0; index < 20'000; index += 500) {
      EXPECT_THROW(store->find_row(table, make_key(index), ReadMode::kCacheOnly), CacheMiss);
      EXPECT_EQ(store->find_row(table, make_key(index)), value);
      EXPECT_EQ(store->find_row(table, make_key(index), ReadMode::kCacheOnly), value);
    }
  }
}

TEST_F(DiskDatabaseTest, TrustsOnlyAStoreThatItHasSynced) {
  EXPECT_EQ(open_database().check_store(), kUnverified);
  append_entries(10);
  EXPECT_EQ(open_database().check_store(), kCurrent);
  EXPECT_EQ(count_entries(), 10);
  EXPECT_EQ(open_database().check_store(), kCurrent);
}

TEST_F(DiskDatabaseTest, ReportsAnExactCopy) {
  append_entries(10);
  fs::copy(directory.archive_store("original"), directory.get_store_path());
  EXPECT_EQ(open_database().check_store(), kCopied);
  EXPECT_EQ(count_entries(), 10);
}

class ExportTest : public DiskDatabaseTest {
 protected:
  // Afterwards `directory` is the successor's, and `source` the exported one.
  void export_store(int64_t expiry_time_ms = INT64_MAX) {
    append_entries(10);
    source = directory;
    directory = DataDirectory(root.get_path() / "moved/data", root.get_path() / "moved");
    fs::create_directories(directory.get_path());
    source.export_store(directory.get_store_path(), expiry_time_ms);
  }

  DataDirectory source = directory;
};

TEST_F(ExportTest, RetiresTheSourceUntilItIsAdopted) {
  export_store();
  EXPECT_THROW(source.open_tables(), std::runtime_error);
  EXPECT_THROW(source.export_store(root.get_path() / "second", INT64_MAX), std::runtime_error);
  EXPECT_FALSE(fs::exists(root.get_path() / "second"));
  EXPECT_TRUE(source.adopt_store());
  directory = source;
  EXPECT_EQ(open_database().check_store(), kUnverified);
}

TEST_F(ExportTest, FirstStartConsumesThePermit) {
  export_store();
  EXPECT_EQ(open_database().check_store(), kUnverified);
  EXPECT_EQ(count_entries(), 10);
  database.reset();
  EXPECT_FALSE(directory.adopt_store());
  fs::copy(directory.archive_store("started"), directory.get_store_path());
  EXPECT_EQ(open_database().check_store(), kCopied);
}

TEST_F(ExportTest, ExpiredPermitNeedsAnAdoption) {
  export_store(/*expiry_time_ms=*/1);
  EXPECT_EQ(open_database().check_store(), kCopied);
  database.reset();
  EXPECT_THROW(directory.export_store(root.get_path() / "second", INT64_MAX), std::runtime_error);
  EXPECT_TRUE(directory.adopt_store());
  EXPECT_EQ(open_database().check_store(), kUnverified);
}

TEST_F(ExportTest, CopyThatWasTruncatedInTransitIsRefusedAndBehindOnceAdopted) {
  export_store();
  const fs::path file = find_largest_file(".log");
  fs::resize_file(file, fs::file_size(file) - 10);
  EXPECT_THAT([&] { open_database(); }, testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(file.string())));
  EXPECT_TRUE(directory.adopt_store());
  EXPECT_EQ(open_database().check_store(), kBehind);
}

TEST_F(DiskDatabaseTest, SalvagedStoreIsNoCopy) {
  append_entries(10);
  // The damage follows the last synced record.
  std::ofstream(find_largest_file(".log"), std::ios::app) << std::string("\1\2\3\4\5\0\1damage", 13) << "record";
  EXPECT_EQ(open_database().check_store(), kUnverified);
  EXPECT_EQ(directory.list_damaged_stores().size(), 1);
  EXPECT_EQ(count_entries(), 10);
}

TEST_F(DiskDatabaseTest, ReportsARebootOnlyWithoutTheMemoryFile) {
  fs::create_directory(root.get_path() / "memory");
  directory = DataDirectory(directory.get_path(), root.get_path(), root.get_path() / "memory/sync_position-");
  append_entries(1);
  EXPECT_EQ(open_database().check_store(), kCurrent);
  fs::remove_all(root.get_path() / "memory");
  EXPECT_EQ(open_database().check_store(), kRebooted);
}

TEST_F(DiskDatabaseTest, ScrubFindsDamageInATableFileAndInTheManifest) {
  append_entries(50);
  const auto tables = directory.open_tables();
  const auto scrub_store = [&] { Scrubber(directory.get_store_path()).continue_scrub(*tables, {}); };
  scrub_store();
  for (const fs::path& file : {find_largest_file(".sst"), find_manifest()}) {
    const std::string contents = os::read_file(file);
    overwrite_bytes(file, 20);
    EXPECT_THROW(scrub_store(), CorruptionError) << file;
    std::fstream(file) << contents;
  }
}

TEST_F(DiskDatabaseTest, ScrubMovesTheWriteAheadLogToTableFilesEachHour) {
  const auto tables = directory.open_tables();
  const auto batch = std::make_shared<WriteBatch>();
  batch->mutations.push_back({Mutation::Kind::kPut, Table::kLog, "key", "value"});
  Scrubber scrubber(directory.get_store_path());
  scrubber.continue_scrub(*tables, {});
  tables->write_batches(std::array<std::shared_ptr<const WriteBatch>, 1>{batch});
  scrubber.continue_scrub(*tables, Scrubber::TimePoint(std::chrono::minutes(59)));
  EXPECT_THAT(tables->list_table_files(), testing::IsEmpty());
  scrubber.continue_scrub(*tables, Scrubber::TimePoint(std::chrono::minutes(60)));
  EXPECT_THAT(tables->list_table_files(), testing::Not(testing::IsEmpty()));
}

// The parameter is `has_generation`.
class LostEpochTest : public DiskDatabaseTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Formats, LostEpochTest, testing::Bool());

TEST_P(LostEpochTest, SuspectsAStoreThatLostOnlyAnEpoch) {
  has_generation = GetParam();
  append_entries(1);
  {
    WriteBuffer buffer(open_database());
    StateStore store(buffer);
    store.get_mutable_state().set_epoch(7);
    store.write_state();
    buffer.request_sync(Sync::kImmediate);
    const std::future<void> sync_result = sync_promises.emplace_back().get_future();
    buffer.submit_batch();
    ASSERT_EQ(sync_result.wait_for(std::chrono::minutes(1)), std::future_status::ready);
  }
  database.reset();
  const fs::path file = find_largest_file(".log");
  fs::resize_file(file, fs::file_size(file) - 10);
  EXPECT_EQ(open_database().check_store(), kUnverified);
  EXPECT_EQ(count_entries(), 1);
}

TEST_F(DiskDatabaseTest, KeepsACorruptWriteAheadLogAndSalvagesItsPrefix) {
  append_entries(10);
  overwrite_bytes(find_largest_file(".log"), 5800);
  EXPECT_EQ(open_database().check_store(), kBehind);
  EXPECT_EQ(count_entries(), 5);
  EXPECT_EQ(directory.list_damaged_stores().size(), 1);
}

TEST_F(DiskDatabaseTest, NoDamagedByteOfATableFileEndsTheProcessOrChangesARow) {
  append_entries(1);
  const auto expected_row = open_database().find_row(Table::kLog, encode_number(1));
  ASSERT_TRUE(expected_row);
  database.reset();
  const fs::path file = find_largest_file(".sst");
  const std::string contents = os::read_file(file);
  size_t detected_count = 0;
  for (size_t offset = 0; offset < contents.size(); ++offset) {
    std::string damaged_contents = contents;
    damaged_contents[offset] = static_cast<char>(~contents[offset]);
    std::fstream(file) << damaged_contents;
    try {
      const RocksTables tables(directory.get_store_path(), RocksTables::Mode::kReadOnly);
      EXPECT_EQ(tables.find_row(Table::kLog, encode_number(1)), expected_row) << "offset " << offset;
    } catch (const CorruptionError&) {
      ++detected_count;
    }
  }
  EXPECT_GT(detected_count, contents.size() * 3 / 4);
}

// The parameter is the index of the lost sector, counted from the one that holds the end of the synced records.
class TornLogTest : public DiskDatabaseTest, public testing::WithParamInterface<size_t> {};

TEST_P(TornLogTest, LosesOnlyASuffixOfTheUnsyncedWritesAndIsNoDamage) {
  constexpr size_t kSectorBytes = 512;
  constexpr uint64_t kSyncedRowCount = 100;
  const DataDirectory original(root.get_path() / "original", root.get_path());
  BlockingDatabase writer(original.get_store_path());
  uint64_t row_count = 0;
  const auto write_rows = [&](uint64_t count) {
    for (; count > 0; --count) {
      // A run of zeros in a complete record is not a lost sector.
      writer.get_buffer().put_row(Table::kEpochs, encode_number(row_count),
                                  std::string(1100, row_count < kSyncedRowCount ? '\0' : 'x') + "end");
      writer.get_buffer().submit_batch();
      ++row_count;
    }
    copy_open_store(original.get_store_path());
    return os::read_file(find_largest_file(".log"));
  };
  const std::string synced_log = write_rows(kSyncedRowCount);
  std::string log = write_rows(80);
  ASSERT_EQ(log.size(), synced_log.size());
  const size_t lost_offset = (find_torn_record(synced_log) / kSectorBytes + GetParam()) * kSectorBytes;
  log.replace(lost_offset, kSectorBytes, synced_log, lost_offset, kSectorBytes);
  os::write_file(find_largest_file(".log"), log);

  uint64_t found_count = 0;
  open_database().scan_rows(Table::kEpochs, {}, Direction::kAscending, [&](std::string_view key, std::string_view) {
    EXPECT_EQ(decode_number(key), found_count++);
    return true;
  });
  EXPECT_GE(found_count, kSyncedRowCount);
  EXPECT_LE(found_count, kSyncedRowCount + (GetParam() + 1) / 2);
  EXPECT_THAT(directory.list_damaged_stores(), testing::IsEmpty());
}

// The range includes the end of a block of 32 KiB.
INSTANTIATE_TEST_SUITE_P(Sectors, TornLogTest, testing::Values(0, 1, 2, 3, 30, 31, 32, 33, 34, 35, 36));

TEST_F(DiskDatabaseTest, FindsDamageInAZeroFilledWriteAheadLog) {
  append_entries(100);
  const fs::path file = find_largest_file(".log");
  fs::resize_file(file, fs::file_size(file) + (256 << 10));
  overwrite_bytes(file, 5800);
  EXPECT_EQ(open_database().check_store(), kBehind);
  EXPECT_EQ(directory.list_damaged_stores().size(), 1);
}

TEST_F(DiskDatabaseTest, SuspectsAWriteAheadLogThatLostASyncedSector) {
  append_entries(10);
  std::fstream(find_largest_file(".log")).seekp(6144) << std::string(512, '\0');
  EXPECT_EQ(open_database().check_store(), kBehind);
  EXPECT_EQ(count_entries(), 5);
}

TEST_F(DiskDatabaseTest, TreatsATruncatedOlderWriteAheadLogAsDamage) {
  {
    const auto set_thread_count = [](int count) {
      for (const auto priority : {rocksdb::Env::HIGH, rocksdb::Env::LOW}) {
        rocksdb::Env::Default()->SetBackgroundThreads(count, priority);
      }
    };
    BlockingDatabase writer(root.get_path() / "original");
    // Without a flush, the first log stays in use after the second has started.
    set_thread_count(0);
    for (uint64_t row_number = 0; row_number < 40; ++row_number) {
      writer.get_buffer().put_row(Table::kEpochs, encode_number(row_number), std::string(1 << 20, 'x'));
      writer.get_buffer().request_sync(Sync::kImmediate);
      writer.get_buffer().submit_batch();
    }
    copy_open_store(root.get_path() / "original");
    // Closing the store waits for any background job that opening it has queued.
    set_thread_count(1);
  }
  fs::resize_file(find_largest_file(".log"), 5 << 19);
  open_database();
  EXPECT_EQ(directory.list_damaged_stores().size(), 1);
  EXPECT_FALSE(database->find_row(Table::kEpochs, encode_number(39)));
}

TEST_F(DiskDatabaseTest, KeepsTheFilesOfAStoreWithoutItsCurrentFile) {
  append_entries(5);
  append_entries(5);
  const fs::path table_file = find_largest_file(".sst").filename();
  fs::remove(directory.get_store_path() / "CURRENT");
  EXPECT_EQ(open_database().check_store(), kBehind);
  EXPECT_EQ(count_entries(), 0);
  EXPECT_TRUE(fs::exists(directory.list_damaged_stores().at(0) / table_file));
}

TEST_F(DiskDatabaseTest, NoTruncationOfTheManifestDropsRowsSilently) {
  append_entries(5);
  open_database();  // Moves the rows to table files.
  database.reset();
  const fs::path file = find_manifest();
  for (size_t size_bytes = fs::file_size(file); size_bytes-- > 0;) {
    fs::resize_file(file, size_bytes);
    ASSERT_THROW(RocksTables(directory.get_store_path(), RocksTables::Mode::kReadOnly), CorruptionError) << size_bytes;
  }
}

TEST_F(DiskDatabaseTest, ToleratesATornEndOfTheManifest) {
  append_entries(5);
  std::ofstream(find_manifest(), std::ios::app) << "torn";
  EXPECT_EQ(open_database().check_store(), kCurrent);
  EXPECT_EQ(count_entries(), 5);
}

TEST_F(DiskDatabaseTest, ScanReportsDamageInTheFirstBlockOfALaterFile) {
  append_entries(2);
  append_entries(50);
  {
    // Moves both files of the log to one level.
    std::vector<std::string> names;
    ASSERT_TRUE(rocksdb::DB::ListColumnFamilies({}, directory.get_store_path(), &names).ok());
    std::vector<rocksdb::ColumnFamilyDescriptor> descriptors(names.size());
    for (size_t index = 0; index < names.size(); ++index) descriptors[index].name = names[index];
    std::vector<rocksdb::ColumnFamilyHandle*> handles;
    rocksdb::DB* opened = nullptr;
    ASSERT_TRUE(rocksdb::DB::Open({}, directory.get_store_path(), descriptors, &handles, &opened).ok());
    const std::unique_ptr<rocksdb::DB> rocks(opened);
    EXPECT_TRUE(rocks->CompactRange({}, handles.at(static_cast<size_t>(Table::kLog)), nullptr, nullptr).ok());
    for (rocksdb::ColumnFamilyHandle* handle : handles) EXPECT_TRUE(rocks->DestroyColumnFamilyHandle(handle).ok());
  }
  overwrite_bytes(find_largest_file(".sst"), 20);
  open_database();
  EXPECT_THROW(count_entries(), CorruptionError);
}

TEST_F(DiskDatabaseTest, ReportsACorruptTableFileOnRead) {
  append_entries(50);
  append_entries(1);
  overwrite_bytes(find_largest_file(".sst"), 20);
  open_database();
  EXPECT_THROW(count_entries(), CorruptionError);
}

TEST_F(DiskDatabaseTest, OpensForReadingWhileNothingCanBeWritten) {
  append_entries(3);
  std::promise<void> failure;
  std::promise<void> writability;
  run_without_space([&] {
    database.emplace(directory,
                     DiskDatabase::Handlers{.on_failure = [&](const std::exception_ptr&) { failure.set_value(); },
                                            .on_writable = [&] { writability.set_value(); }});
  });
  EXPECT_EQ(count_entries(), 3);
  EXPECT_EQ(failure.get_future().wait_for(std::chrono::minutes(1)), std::future_status::ready);
  EXPECT_EQ(writability.get_future().wait_for(std::chrono::minutes(1)), std::future_status::ready);
  EXPECT_EQ(open_database().check_store(), kCurrent);
}

TEST_F(DiskDatabaseTest, RefusesAnotherFormatVersionWithoutTreatingItAsDamage) {
  append_entries(1);
  {
    BlockingDatabase editor(directory.get_store_path());
    editor.get_buffer().put_row(Table::kState, "format_version", encode_number(kFormatVersion + 1));
    editor.get_buffer().submit_batch();
  }
  EXPECT_THAT([&] { open_database(); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("format version 2")));
  EXPECT_THAT(directory.list_damaged_stores(), testing::IsEmpty());
}

}  // namespace
}  // namespace clustermap::store

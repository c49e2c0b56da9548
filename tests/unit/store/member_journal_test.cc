// Power losses and damage, for each sector of the journal's last record.
#include <fcntl.h>

#include "unit/store/disk_database_fixture.h"

namespace clustermap::store {
namespace {

constexpr size_t kSectorBytes = MemberJournal::kSectorBytes;
constexpr size_t kRecordSectorCount = 4;  // For one entry of 1,000 bytes.
constexpr size_t kOversizedBytes = MemberJournal::kSectorCount * kSectorBytes;
constexpr int kEntryCount = 6;  // Even, so that the last entry and the sequence number are one write.

class MemberJournalTest : public DiskDatabaseTest {
 protected:
  void write_sector(size_t index, std::string_view contents) const {
    std::fstream(journal_file).seekp(static_cast<std::streamoff>(index * kSectorBytes)) << contents;
  }

  void revert_sector(size_t index) const {
    write_sector(index, previous_journal.substr(index * kSectorBytes, kSectorBytes));
  }

  // Opens the store twice, because the first start rewrites the journal before the store knows the verdict.
  void expect_store(paxos::DiskVerdict verdict, size_t entry_count) {
    for (int start_index = 0; start_index < 2; ++start_index) {
      EXPECT_EQ(open_database().check_store(), verdict) << "start " << start_index;
      EXPECT_EQ(count_entries(), entry_count);
      database.reset();
    }
  }
};

TEST_F(MemberJournalTest, RecordHasTheExpectedSectors) {
  append_entries(kEntryCount);
  const std::string journal = os::read_file(journal_file);
  for (size_t index = 0; index < MemberJournal::kSectorCount; ++index) {
    const bool is_changed = journal.substr(index * kSectorBytes, kSectorBytes) !=
                            previous_journal.substr(index * kSectorBytes, kSectorBytes);
    EXPECT_EQ(is_changed, index < kRecordSectorCount) << index;
  }
}

// The parameter has a bit for each sector of the record that has not reached the disk.
class PowerLossTest : public MemberJournalTest, public testing::WithParamInterface<unsigned> {
 protected:
  PowerLossTest() {
    append_entries(kEntryCount);
    for (size_t index = 0; index < kRecordSectorCount; ++index) {
      if ((GetParam() >> index) % 2 == 1) revert_sector(index);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(Sectors, PowerLossTest, testing::Range(0U, 1U << kRecordSectorCount));

TEST_P(PowerLossTest, StoreWithTheLastWriteIsCurrent) { expect_store(kCurrent, kEntryCount); }

TEST_P(PowerLossTest, StoreWithoutTheLastWriteIsCurrent) {
  truncate_log();
  expect_store(kCurrent, GetParam() == 0 ? kEntryCount : kEntryCount - 1);
}

// Without its header and its other sectors, the last record has not replaced the previous one.
TEST_P(PowerLossTest, StoreWithoutTheLastTwoWritesIsBehindOrRepaired) {
  truncate_log(1500);
  if (GetParam() == (1U << kRecordSectorCount) - 1) return expect_store(kCurrent, kEntryCount - 1);
  expect_store(kBehind, kEntryCount - 2);
}

// The parameters are the index of the damaged sector, and whether it reads as zeros.
class DamagedSectorTest : public MemberJournalTest, public testing::WithParamInterface<std::tuple<size_t, bool>> {
 protected:
  DamagedSectorTest() {
    append_entries(kEntryCount);
    const auto [index, is_zeroed] = GetParam();
    if (is_zeroed) write_sector(index, std::string(kSectorBytes, '\0'));
    if (!is_zeroed) overwrite_bytes(journal_file, static_cast<std::streamoff>(index * kSectorBytes + 100));
  }

  const bool is_header = std::get<0>(GetParam()) == 0;
};
INSTANTIATE_TEST_SUITE_P(Sectors, DamagedSectorTest,
                         testing::Combine(testing::Range<size_t>(0, kRecordSectorCount), testing::Bool()));

TEST_P(DamagedSectorTest, WriteThatIsDamagedInBothFilesIsNoPowerLoss) {
  truncate_log();
  expect_store(is_header ? kUnverified : kBehind, kEntryCount - 1);
}

TEST_P(DamagedSectorTest, IntactStoreIsSuspectOnlyWithoutTheHeaderAndUntilTheNextSync) {
  expect_store(is_header ? kUnverified : kCurrent, kEntryCount);
  append_entries(4);
  truncate_log();
  expect_store(kCurrent, kEntryCount + 4);
}

TEST_F(MemberJournalTest, TruncatedJournalStillShowsTheLastWrite) {
  append_entries(kEntryCount);
  fs::resize_file(journal_file, kSectorBytes);
  truncate_log();
  expect_store(kBehind, kEntryCount - 1);
}

TEST_F(MemberJournalTest, StoreWithoutAJournalIsSuspect) {
  append_entries(kEntryCount);
  fs::remove(journal_file);
  expect_store(kUnverified, kEntryCount);
}

TEST_F(MemberJournalTest, LossOfAWriteThatExceedsTheJournalIsDetected) {
  append_entries({1000, 1000, 1000, kOversizedBytes});
  truncate_log();
  expect_store(kBehind, 3);
}

TEST_F(MemberJournalTest, NoWriteIsReplayedAcrossAMissingOne) {
  append_entries({1000, 1000, 1000, kOversizedBytes, 1000});
  truncate_log(kOversizedBytes / 2);
  expect_store(kBehind, 3);
}

// A replacement would fail while the file system is full.
TEST_F(MemberJournalTest, IsOverwrittenAfterARestart) {
  append_entries(1);
  fs::create_hard_link(journal_file, root.get_path() / "link");
  append_entries(3);
  EXPECT_TRUE(fs::equivalent(journal_file, root.get_path() / "link"));
}

TEST_F(MemberJournalTest, StartsWithoutTheDataDiskKeepAWriteThatOnlyTheJournalHolds) {
  append_entries(kEntryCount);
  truncate_log();
  const fs::path unmounted_store = directory.archive_store("unmounted");
  expect_store(kBehind, 0);
  fs::remove_all(directory.get_store_path());
  fs::rename(unmounted_store, directory.get_store_path());
  expect_store(kCurrent, kEntryCount);
}

// The two stores have equal sequence numbers and sync positions.
TEST_F(MemberJournalTest, WriteIsNotReplayedIntoAnotherStore) {
  append_entries(kEntryCount - 1);
  const fs::path other_store = directory.archive_store("other");
  fs::remove(journal_file);
  append_entries(kEntryCount);
  fs::remove_all(directory.get_store_path());
  fs::rename(other_store, directory.get_store_path());
  expect_store(kBehind, kEntryCount - 1);
}

TEST_F(MemberJournalTest, ExportIncludesAWriteThatOnlyTheJournalHolds) {
  append_entries(kEntryCount);
  truncate_log();
  const DataDirectory successor(root.get_path() / "moved/data", root.get_path() / "moved");
  fs::create_directories(successor.get_path());
  directory.export_store(successor.get_store_path(), INT64_MAX);
  directory = successor;
  expect_store(kUnverified, kEntryCount);
}

TEST_F(MemberJournalTest, AdoptedCopyGetsAWriteThatOnlyTheJournalHolds) {
  append_entries(kEntryCount);
  truncate_log();
  fs::copy(directory.archive_store("original"), directory.get_store_path());
  EXPECT_TRUE(directory.adopt_store());
  expect_store(kUnverified, kEntryCount);
}

TEST_F(MemberJournalTest, SyncOnAnotherDeviceReportsTheFailureOfEitherFile) {
  const auto sync_file = [](const fs::path& path, const std::function<void()>& sync_store) {
    const os::File file(path, O_WRONLY | O_CREAT, 0600);
    ConcurrentSync sync(file, "/proc");
    for (int index = 0; index < 100; ++index) sync.sync_with_store(kSectorBytes, sync_store);
  };
  int sync_count = 0;
  sync_file(journal_file, [&] { ++sync_count; });
  EXPECT_EQ(sync_count, 100);
  EXPECT_THROW(sync_file(journal_file, [] { throw StoreError("failure"); }), StoreError);
  EXPECT_THROW(sync_file("/dev/null", [] {}), std::system_error);
}

}  // namespace
}  // namespace clustermap::store

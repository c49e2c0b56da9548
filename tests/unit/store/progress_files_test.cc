// The files of release 0.5, which a member writes until its store has a generation.
#include "unit/store/disk_database_fixture.h"

namespace clustermap::store {
namespace {

class ProgressFilesTest : public DiskDatabaseTest {
 protected:
  ProgressFilesTest() { has_generation = false; }
};

// A replacement would fail while the file system that holds the progress file is full.
TEST_F(ProgressFilesTest, OverwritesTheProgressFileAfterARestart) {
  append_entries(1);
  fs::create_hard_link(root.get_path() / "progress.bin", root.get_path() / "link");
  append_entries(1);
  EXPECT_TRUE(fs::equivalent(root.get_path() / "progress.bin", root.get_path() / "link"));
}

TEST_F(ProgressFilesTest, SuspectsADamagedProgressFileUntilTheNextSync) {
  append_entries(1);
  for (const size_t size_bytes : {0, 1000}) {
    fs::resize_file(root.get_path() / "progress.bin", size_bytes);
    EXPECT_EQ(open_database().check_store(), kUnverified);
    append_entries(1);
    EXPECT_EQ(open_database().check_store(), kCurrent);
  }
}

TEST_F(ProgressFilesTest, SuspectsAWriteAheadLogThatLostSyncedRecords) {
  append_entries(10);
  const fs::path file = find_largest_file(".log");
  fs::resize_file(file, fs::file_size(file) - 10);
  EXPECT_EQ(open_database().check_store(), kBehind);
  EXPECT_EQ(count_entries(), 9);
}

// A store of release 0.4 has no epoch file, and the file system outside the store may have no space for one.
TEST_F(ProgressFilesTest, DefersTheCreationOfTheEpochFileButRequiresItsUpdates) {
  append_entries(1);
  fs::remove(root.get_path() / "epoch.bin");
  ProgressRecorder recorder(root.get_path());
  const auto record_epoch = [&](EpochNumber epoch) {
    recorder.record_progress({.store_identity = directory.get_store_identity(), .epoch = epoch});
  };
  EXPECT_NO_THROW(run_without_space([&] { record_epoch(6); }));
  record_epoch(7);
  EXPECT_EQ(directory.read_progress().epoch, 7);
  EXPECT_THROW(run_without_space([&] { record_epoch(8); }), std::system_error);
}

TEST_F(ProgressFilesTest, JournalReplacesThemAtTheFirstSyncOfAGeneration) {
  append_entries(3);
  ProgressRecorder(root.get_path()).record_progress({.counters = {70, 80, 90}});
  EXPECT_FALSE(fs::exists(journal_file));
  has_generation = true;
  append_entries(1);
  for (const char* name : {"progress.bin", "epoch.bin", "counters.bin"})
    EXPECT_FALSE(fs::exists(root.get_path() / name)) << name;
  EXPECT_EQ(directory.read_progress().counters.pool_id, 90);
  truncate_log();
  EXPECT_EQ(open_database().check_store(), kBehind);
}

TEST_F(ProgressFilesTest, StayInUseWithoutSpaceForTheJournal) {
  append_entries(1);
  has_generation = true;
  run_without_space([&] { append_entries(3); }, /*max_file_bytes=*/128 << 10);
  EXPECT_FALSE(fs::exists(journal_file));
  EXPECT_EQ(open_database().check_store(), kCurrent);
  EXPECT_EQ(count_entries(), 4);
}

// As after a crash during the switch, or after release 0.5 has been installed again.
TEST_F(ProgressFilesTest, TakePrecedenceOverAJournalBesideThem) {
  append_entries(1);
  MemberJournal(root.get_path()).write_progress(directory.read_progress());
  append_entries(2);
  truncate_log();
  EXPECT_EQ(open_database().check_store(), kBehind);
}

}  // namespace
}  // namespace clustermap::store

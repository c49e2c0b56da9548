#include "client/cache/high_water_mark.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "client/cache/cache_files.h"
#include "temporary_directory.h"

namespace clustermap::client {
namespace {

// The parameter is MarkCopyOptions::is_authoritative.
class HighWaterMarkDeathTest : public testing::TestWithParam<bool> {
 protected:
  HighWaterMark open_mark(const std::string& name, std::string_view boot_id = "boot") const {
    return {disk.get_path() / name, boot_id, options};
  }

  // Runs `update_mark` in a process that then exits without destructors.
  void crash_after_update(const std::string& name, const std::function<void(HighWaterMark&)>& update_mark) const {
    const auto run_process = [&] {
      HighWaterMark mark = open_mark(name);
      update_mark(mark);
      _exit(0);
    };
    EXPECT_EXIT(run_process(), testing::ExitedWithCode(0), "");
  }

  void crash_at_epoch(const std::string& name, EpochNumber epoch) const {
    crash_after_update(name, [epoch](HighWaterMark& mark) {
      mark.set_epoch(epoch);
      mark.flush_update();
    });
  }

  // A new mount has the same effect.
  void delete_flag(const std::string& name) const { std::filesystem::remove(disk.get_path() / (name + ".flag")); }

  std::set<std::filesystem::path> list_copies() const { return list_files(options.directory, "clustermap-mark-"); }

  const test::TemporaryDirectory disk;
  const test::TemporaryDirectory shared_memory;
  MarkCopyOptions options{.directory = shared_memory.get_path(), .is_authoritative = GetParam(), .max_unused_count = 3};
};

TEST_P(HighWaterMarkDeathTest, CopySurvivesACrashButNoCleanExit) {
  crash_at_epoch("mark", 7);
  EXPECT_EQ(open_mark("mark").get_epoch(), EpochNumber{7});
  EXPECT_TRUE(list_copies().empty());
  EXPECT_EQ(open_mark("mark", "next boot").get_epoch(), EpochNumber{7});
}

TEST_P(HighWaterMarkDeathTest, OnlyUnusedCopiesAreEvicted) {
  const HighWaterMark open = open_mark("open");
  const std::filesystem::path open_copy = *list_copies().begin();
  for (int index = 0; index < 10; ++index) crash_at_epoch(std::to_string(index), 7);
  EXPECT_EQ(list_copies().size(), options.max_unused_count + 1);
  EXPECT_TRUE(list_copies().contains(open_copy));
  EXPECT_EQ(open_mark("9").get_epoch(), EpochNumber{7});
}

TEST_P(HighWaterMarkDeathTest, MarkIsKnownAfterAnEviction) {
  options.max_unused_count = 1;
  crash_at_epoch("mark", 7);
  crash_at_epoch("other", 7);
  EXPECT_EQ(open_mark("mark").get_epoch(), EpochNumber{7});
}

TEST_P(HighWaterMarkDeathTest, OnlyASyncedMarkIsKnownAfterAnEvictionAndANewMount) {
  options.max_unused_count = 1;
  crash_at_epoch("mark", 7);
  delete_flag("mark");
  crash_at_epoch("other", 7);
  EXPECT_EQ(open_mark("mark").get_epoch_before_agent(), GetParam() ? std::nullopt : std::optional<EpochNumber>(7));
}

TEST_P(HighWaterMarkDeathTest, LateWriteDoesNotUndoAnInvalidation) {
  options.max_unused_count = 1;
  crash_after_update("mark", [this](HighWaterMark& mark) {
    const std::string contents = os::read_file(disk.get_path() / "mark");
    mark.set_epoch(7);
    mark.try_invalidate_outdated_file();
    os::write_file(disk.get_path() / "mark", contents);
  });
  crash_at_epoch("other", 7);
  EXPECT_EQ(open_mark("mark").get_epoch_before_agent(), std::nullopt);
}

TEST_P(HighWaterMarkDeathTest, InvalidationDoesNotAffectALaterRecordOfAnOlderRelease) {
  constexpr size_t kOldRecordBytes = 72;
  crash_after_update("mark", [](HighWaterMark& mark) {
    mark.set_epoch(7);
    mark.try_invalidate_outdated_file();
  });
  crash_at_epoch("other", 9);
  os::write_file(disk.get_path() / "mark", os::read_file(disk.get_path() / "other").substr(0, kOldRecordBytes));
  EXPECT_EQ(open_mark("mark").get_epoch(), EpochNumber{9});
}

TEST_P(HighWaterMarkDeathTest, OutdatedCopyInOtherSharedMemoryIsNotTrusted) {
  crash_at_epoch("mark", 1);
  const test::TemporaryDirectory other_shared_memory;
  options.directory = other_shared_memory.get_path();
  crash_at_epoch("mark", 7);
  delete_flag("mark");
  options.directory = shared_memory.get_path();
  EXPECT_EQ(open_mark("mark").get_epoch(), GetParam() ? std::nullopt : std::optional<EpochNumber>(7));
}

TEST_P(HighWaterMarkDeathTest, OnlyADeferralSurvivesAMachineCrash) {
  crash_at_epoch("direct", 7);
  EXPECT_EQ(open_mark("direct", "next boot").get_epoch_before_agent(), std::nullopt);
  crash_after_update("attached", [](HighWaterMark& mark) {
    mark.defer_to_agent(7);
    mark.flush_update();
  });
  const HighWaterMark mark = open_mark("attached", "next boot");
  EXPECT_EQ(mark.get_epoch(), std::nullopt);
  EXPECT_EQ(mark.get_epoch_before_agent(), EpochNumber{7});
}

INSTANTIATE_TEST_SUITE_P(Copies, HighWaterMarkDeathTest, testing::Bool());

}  // namespace
}  // namespace clustermap::client

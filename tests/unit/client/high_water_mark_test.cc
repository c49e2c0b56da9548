#include "client/cache/high_water_mark.h"

#include <gtest/gtest.h>
#include <sys/resource.h>
#include <unistd.h>

#include "client/cache/cache_files.h"
#include "temporary_directory.h"

namespace clustermap::client {
namespace {

using enum Mark::Kind;

class HighWaterMarkDeathTest : public testing::Test {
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

  void crash_at_epoch(const std::string& name, EpochNumber epoch, Mark::Kind kind = kExact) const {
    crash_after_update(name, [epoch, kind](HighWaterMark& mark) {
      mark.set_mark({epoch, kind});
      mark.flush_update();
    });
  }

  void delete_copies() const {
    for (const std::filesystem::path& path : list_copies()) std::filesystem::remove(path);
  }

  std::set<std::filesystem::path> list_copies() const { return list_files(options.directory, "clustermap-mark-"); }

  const test::TemporaryDirectory disk;
  const test::TemporaryDirectory shared_memory;
  MarkCopyOptions options{.directory = shared_memory.get_path(), .max_unused_count = 3};
};

TEST_F(HighWaterMarkDeathTest, CopySurvivesACrashButNoCleanExit) {
  crash_at_epoch("mark", 7);
  EXPECT_EQ(open_mark("mark").get_mark(), (Mark{7, kExact}));
  EXPECT_TRUE(list_copies().empty());
  EXPECT_EQ(open_mark("mark", "next boot").get_mark(), (Mark{7, kExact}));
}

TEST_F(HighWaterMarkDeathTest, ConfirmationSurvivesACrashAndACleanExit) {
  const Mark expected{7, kExact, /*was_confirmed=*/true};
  crash_after_update("mark", [&](HighWaterMark& mark) {
    mark.set_mark(expected);
    mark.flush_update();
  });
  EXPECT_EQ(open_mark("mark").get_mark(), expected);
  EXPECT_EQ(open_mark("mark", "next boot").get_mark(), expected);
}

TEST_F(HighWaterMarkDeathTest, CopyHasTheUpdatesThatTheFileLacks) {
  crash_after_update("mark", [](HighWaterMark& mark) { mark.set_mark({7, kExact}); });
  crash_after_update("mark", [](HighWaterMark&) {});
  EXPECT_EQ(open_mark("mark").get_mark(), (Mark{7, kExact}));
}

TEST_F(HighWaterMarkDeathTest, CopyOfThePreviousReleaseWithAShortPathIsExact) {
  constexpr size_t kPreviousCopyBytes = 80;
  crash_at_epoch("mark", 7);
  const std::filesystem::path copy_path = *list_copies().begin();
  const std::string mark_path = "/cache/" + std::string(32, '0') + "/high-water-mark";
  os::write_file(copy_path, os::read_file(copy_path).substr(0, kPreviousCopyBytes) + mark_path);
  EXPECT_EQ(open_mark("mark").get_mark(), (Mark{7, kExact}));
}

TEST_F(HighWaterMarkDeathTest, OnlyUnusedCopiesAreEvicted) {
  const HighWaterMark open = open_mark("open");
  const std::filesystem::path open_copy = *list_copies().begin();
  for (int index = 0; index < 10; ++index) crash_at_epoch(std::to_string(index), 7);
  EXPECT_EQ(list_copies().size(), options.max_unused_count + 1);
  EXPECT_TRUE(list_copies().contains(open_copy));
  EXPECT_EQ(open_mark("9").get_mark(), (Mark{7, kExact}));
}

TEST_F(HighWaterMarkDeathTest, FileOfACrashedProcessIsOnlyALowerBound) {
  for (const Mark::Kind kind : {kExact, kDeferredToAgent}) {
    crash_at_epoch("mark", 7, kind);
    delete_copies();
    // A clean exit without a new mark proves nothing either.
    for (int restart = 0; restart < 2; ++restart) EXPECT_EQ(open_mark("mark").get_mark(), (Mark{7, kLowerBound}));
  }
}

TEST_F(HighWaterMarkDeathTest, ClosedFileDoesNotOutlastTheNextStart) {
  open_mark("mark").set_mark({3, kExact});
  crash_after_update("mark", [](HighWaterMark& mark) { mark.set_mark({7, kExact}); });
  delete_copies();
  EXPECT_EQ(open_mark("mark").get_mark(), (Mark{3, kLowerBound}));
}

TEST_F(HighWaterMarkDeathTest, FailedWritesLeaveNoOutdatedProof) {
  const auto forbid_writes = [] {
    const rlimit limit{};
    setrlimit(RLIMIT_FSIZE, &limit);
  };
  crash_after_update("copy", [&](HighWaterMark& mark) {
    forbid_writes();
    mark.set_mark({7, kExact});
  });
  EXPECT_EQ(open_mark("copy").get_mark().kind, kLowerBound);

  open_mark("file").set_mark({3, kExact});
  const auto run_process = [&] {
    forbid_writes();
    HighWaterMark mark = open_mark("file");
    _exit(mark.get_mark() == Mark{3, kExact} && !mark.get_error().empty() ? 0 : 1);
  };
  EXPECT_EXIT(run_process(), testing::ExitedWithCode(0), "");
  EXPECT_EQ(open_mark("file").get_mark().kind, kLowerBound);
}

TEST_F(HighWaterMarkDeathTest, OutdatedCopyInOtherSharedMemoryIsNotTrusted) {
  crash_at_epoch("mark", 1);
  const test::TemporaryDirectory other_shared_memory;
  options.directory = other_shared_memory.get_path();
  crash_after_update("mark", [](HighWaterMark& mark) { mark.set_mark({7, kExact}); });
  options.directory = shared_memory.get_path();
  EXPECT_EQ(open_mark("mark").get_mark().kind, kLowerBound);
}

TEST_F(HighWaterMarkDeathTest, CachesThatAreMountedAtOnePathKeepTheirCopies) {
  const std::filesystem::path mount_point = disk.get_path() / "cache";
  for (const EpochNumber epoch : {9, 7}) {
    crash_at_epoch("cache/mark", epoch);
    std::filesystem::rename(mount_point, disk.get_path() / std::to_string(epoch));
  }
  for (const EpochNumber epoch : {7, 9}) {
    std::filesystem::rename(disk.get_path() / std::to_string(epoch), mount_point);
    EXPECT_EQ(open_mark("cache/mark").get_mark(), (Mark{epoch, kExact}));
    std::filesystem::remove_all(mount_point);
  }
  EXPECT_TRUE(list_copies().empty());
}

TEST_F(HighWaterMarkDeathTest, OnlyADeferralSurvivesAMachineCrash) {
  crash_at_epoch("direct", 7);
  crash_at_epoch("attached", 7, kDeferredToAgent);
  delete_copies();
  EXPECT_EQ(open_mark("direct", "next boot").get_mark(), (Mark{7, kLowerBound}));
  EXPECT_EQ(open_mark("attached", "next boot").get_mark(), (Mark{7, kDeferredToAgent}));
}

TEST_F(HighWaterMarkDeathTest, InheritedAgentIdDoesNotSurviveAMachineCrash) {
  const Mark deferred{.epoch = 7, .kind = kDeferredToAgent, .agent_id = 17};
  open_mark("mark", "boot of the agent's host").set_mark(deferred);
  crash_after_update("mark", [](HighWaterMark&) {});
  EXPECT_EQ(open_mark("mark").get_mark(), deferred);
  crash_after_update("mark", [](HighWaterMark& mark) { mark.set_mark({9, kExact}); });
  delete_copies();
  EXPECT_EQ(open_mark("mark", "boot of the agent's host").get_mark(), (Mark{7, kDeferredToAgent}));
}

}  // namespace
}  // namespace clustermap::client

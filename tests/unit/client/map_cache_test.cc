#include "client/cache/map_cache.h"

#include <gtest/gtest.h>

#include <fstream>

#include "temporary_directory.h"
#include "unit/client/epoch_builder.h"
#include "unit/client/error_code.h"

namespace clustermap::client {
namespace {

using namespace test;
namespace fs = std::filesystem;

class MapCacheTest : public testing::Test {
 protected:
  MapCacheTest() {
    cache.emplace(directory, "boot");
    EXPECT_EQ(cache->load_epoch(kPublishedSections), nullptr);
    builder.put_object(make_daemon(0));
    publish_epoch(builder.seal_snapshot());
    reopen_cache();
  }

  void publish_epoch(const VerifiedEpochPtr& epoch) {
    states.push_back(epoch->state);
    cache->store_epoch(*epoch);
    EXPECT_TRUE(cache->try_raise_mark(epoch->state.epoch, /*is_stale=*/true));
  }

  void publish_deltas(int count, size_t value_size = 8) {
    for (int index = 0; index < count; ++index) {
      builder.write_record("t/key", std::to_string(states.size()).append(value_size, 'v'));
      publish_epoch(builder.seal_delta());
    }
  }

  // Returns the loaded epoch, whose contents must be those that were stored.
  EpochNumber reopen_cache(std::string_view boot_id = "boot") {
    cache.emplace(directory, boot_id);
    const auto loaded = cache->load_epoch(kPublishedSections);
    if (!loaded) return 0;
    EXPECT_EQ(get_published_digests(loaded->state.records), states.at(loaded->state.epoch - 1).digests);
    return loaded->state.epoch;
  }

  // Closes the cache and replaces its files with those in `backup`.
  void restore_backup() {
    cache.reset();
    fs::remove_all(directory);
    fs::copy(backup, directory);
  }

  void expect_no_regression(const fs::path& name, const std::optional<std::string>& contents) {
    restore_backup();
    fs::remove(directory / name);
    if (contents) std::ofstream(directory / name) << *contents;
    reopen_cache();
    EXPECT_FALSE(cache->try_raise_mark(states.size() - 1, /*is_stale=*/true)) << name;
    EXPECT_TRUE(cache->try_raise_mark(states.size(), /*is_stale=*/false)) << name;
  }

  TemporaryDirectory root;
  fs::path directory = root.get_path() / "cache";
  fs::path backup = root.get_path() / "backup";
  EpochBuilder builder;
  std::vector<EpochState> states;
  std::optional<MapCache> cache;
};

TEST_F(MapCacheTest, SurvivesProcessCrash) {
  const TemporaryDirectory shared_memory;
  const MarkCopyOptions copy_options{.directory = shared_memory.get_path()};
  cache.emplace(directory, "boot", 1, copy_options);
  ASSERT_NE(cache->load_epoch(kPublishedSections), nullptr);
  publish_deltas(5);
  fs::copy(directory, backup);
  fs::copy(shared_memory.get_path(), root.get_path() / "copies");
  restore_backup();
  fs::copy(root.get_path() / "copies", shared_memory.get_path());
  cache.emplace(directory, "boot", 1, copy_options);
  EXPECT_EQ(cache->load_epoch(kPublishedSections)->state.epoch, 6U);
  EXPECT_FALSE(cache->try_raise_mark(5, /*is_stale=*/false));
  EXPECT_TRUE(cache->try_raise_mark(6, /*is_stale=*/true));
}

TEST_F(MapCacheTest, SurvivesCleanReboot) {
  publish_deltas(5);
  EXPECT_EQ(reopen_cache("next boot"), 6U);
  EXPECT_TRUE(cache->try_raise_mark(6, /*is_stale=*/true));
}

TEST_F(MapCacheTest, WithholdsStaleEpochsAfterMachineCrash) {
  publish_deltas(2);
  fs::copy(directory, backup);
  publish_deltas(3);
  restore_backup();
  for (int restart = 0; restart < 2; ++restart) {
    EXPECT_EQ(reopen_cache("next boot"), 3U);
    EXPECT_FALSE(cache->try_raise_mark(3, /*is_stale=*/true));
  }
  EXPECT_TRUE(cache->try_raise_mark(6, /*is_stale=*/false));
}

TEST_F(MapCacheTest, EmptyMarkIsUnknownEvenWithoutASnapshot) {
  const fs::path other_directory = root.get_path() / "other";
  cache.emplace(other_directory, "boot");
  cache.emplace(other_directory, "boot");
  ASSERT_TRUE(cache->try_raise_mark(8, /*is_stale=*/true));
  cache.reset();
  fs::resize_file(other_directory / "high-water-mark", 0);
  cache.emplace(other_directory, "boot");
  EXPECT_FALSE(cache->try_raise_mark(3, /*is_stale=*/true));
}

TEST_F(MapCacheTest, DeferredMarkRequiresAnAgentThatWasConfirmed) {
  publish_deltas(2);
  constexpr uint64_t kAgentId = 17;
  ASSERT_TRUE(cache->try_defer_mark_to_agent(kAgentId, 3, /*is_stale=*/true, /*was_confirmed=*/false));
  reopen_cache("next boot");
  EXPECT_FALSE(cache->try_defer_mark_to_agent(kAgentId, 4, /*is_stale=*/true, /*was_confirmed=*/false));
  EXPECT_FALSE(cache->try_defer_mark_to_agent(kAgentId, 2, /*is_stale=*/true, /*was_confirmed=*/true));
  EXPECT_FALSE(cache->try_defer_mark_to_agent(kAgentId + 2, 4, /*is_stale=*/true, /*was_confirmed=*/true));
  EXPECT_TRUE(cache->try_defer_mark_to_agent(kAgentId, 4, /*is_stale=*/true, /*was_confirmed=*/true));
}

TEST_F(MapCacheTest, CorruptionNeverYieldsWrongOrOlderEpoch) {
  publish_deltas(3);
  cache.reset();
  fs::copy(directory, backup);
  for (const fs::path& path : fs::directory_iterator(backup)) {
    expect_no_regression(path.filename(), std::nullopt);
    const std::string original = os::read_file(path);
    for (size_t offset = 0; offset < original.size(); ++offset) {
      std::string corrupted = original;
      corrupted[offset] = static_cast<char>(corrupted[offset] ^ (1 << offset % 8));
      expect_no_regression(path.filename(), corrupted);
      expect_no_regression(path.filename(), original.substr(0, offset));
    }
  }
}

TEST_F(MapCacheTest, ContinuesAfterTornDelta) {
  publish_deltas(2);
  const auto torn_epoch = builder.seal_delta();
  cache->store_epoch(*torn_epoch);
  const fs::path segment = directory / "deltas-00000000000000000002";
  fs::resize_file(segment, fs::file_size(segment) - 1);
  EXPECT_EQ(reopen_cache(), 3U);
  publish_epoch(torn_epoch);
  EXPECT_EQ(reopen_cache(), 4U);
}

TEST_F(MapCacheTest, CompactionBoundsDiskUsage) {
  for (int restart = 0; restart < 20; ++restart) {
    publish_deltas(70, 10'000);
    ASSERT_EQ(reopen_cache(), states.size());
  }
  size_t total_bytes = 0;
  for (const auto& entry : fs::directory_iterator(directory)) total_bytes += entry.file_size();
  EXPECT_LT(total_bytes, 2U << 20);
}

TEST_F(MapCacheTest, OtherSectionsDiscardTheMapButNotTheMark) {
  publish_deltas(2);
  cache.emplace(directory, "boot");
  EXPECT_EQ(cache->load_epoch(to_mask(Section::kPools)), nullptr);
  EXPECT_FALSE(cache->try_raise_mark(2, /*is_stale=*/false));
}

TEST_F(MapCacheTest, WriteErrorIsReportedAndBlocksNoEpoch) {
  fs::remove_all(directory);
  publish_deltas(2);
  EXPECT_NE(cache->get_error().find(directory), std::string::npos);
}

TEST_F(MapCacheTest, RefusesSecondUser) {
  EXPECT_EQ(catch_error_code([&] { const MapCache second(directory, "boot"); }), "cache_locked");
}

TEST_F(MapCacheTest, WritesTheLastEpochAfterAnErrorWithoutAnotherEpoch) {
  const fs::path obstacle = directory / "deltas-00000000000000000002";
  fs::create_directory(obstacle);
  publish_deltas(1);
  EXPECT_NE(cache->get_error(), "");
  fs::remove(obstacle);
  EXPECT_EQ(reopen_cache(), 2);
}

// A damaged epoch would make the subscription ignore every later list.
TEST_F(MapCacheTest, DamagedRevocationsAreNotUsed) {
  pb::Revocations revocations;
  revocations.set_epoch(1000);
  revocations.add_subjects("relay-a");
  cache->store_revocations(revocations);
  EXPECT_EQ(cache->read_revocations().SerializeAsString(), revocations.SerializeAsString());
  const std::string contents = os::read_file(directory / "revocations");
  for (size_t index = 0; index < contents.size(); ++index) {
    std::string changed_contents = contents;
    changed_contents[index] ^= 0x40;
    for (const std::string& damaged_contents : {changed_contents, contents.substr(0, index)}) {
      std::ofstream(directory / "revocations") << damaged_contents;
      EXPECT_EQ(cache->read_revocations().epoch(), 0) << index;
    }
  }
}

}  // namespace
}  // namespace clustermap::client

#include "sandbox/staged_records.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

namespace clustermap::sandbox {
namespace {

// The prefixes span several sections, and one contains another.
constexpr std::array<std::string_view, 5> kPrefixes = {"a/", "a/1", "s/", "t/", ""};

class StagedRecordsTest : public testing::TestWithParam<uint32_t> {
 protected:
  std::string_view draw_prefix() { return kPrefixes[random_() % kPrefixes.size()]; }
  std::string make_key(std::string_view prefix, size_t number) { return fmt::format("{}{:03}", prefix, number % 400); }

  // Returns runs of adjacent writes and of adjacent deletions, and applies them to `expected_`.
  Writes draw_writes(int run_count) {
    Writes writes;
    for (int run = 0; run < run_count; ++run) {
      const std::string_view prefix = draw_prefix();
      const bool is_deletion = random_() % 3 == 0;
      for (size_t number = random_(), count = 1 + random_() % (1 << random_() % 9); count > 0; --count, ++number) {
        const std::string key = make_key(prefix, number);
        if (is_deletion) {
          expected_.erase(key);
          add_write(writes, key, std::nullopt);
        } else {
          add_write(writes, key, expected_[key] = std::to_string(random_()));
        }
      }
    }
    return writes;
  }

  std::optional<std::string_view> find_expected_record(const std::string& key) const {
    const auto record = expected_.find(key);
    return record == expected_.end() ? std::nullopt : std::optional<std::string_view>(record->second);
  }

  // Scans as a module does, with other lookups, nested scans, narrower prefixes and writes between the seeks.
  void check_scan(StagedRecords& records, size_t max_count, bool is_nested) {
    const std::string_view scan_prefix = draw_prefix();
    std::string bound = make_key(scan_prefix, random_() % 2 == 0 ? 0 : random_());
    for (size_t count = 0; count < max_count && !HasFailure(); ++count) {
      const std::string prefix = bound.substr(0, scan_prefix.size() + (random_() % 100 == 0 ? random_() % 7 : 0));
      const auto expected = expected_.lower_bound(bound);
      const auto key = records.seek_key(prefix, bound);
      if (expected == expected_.end() || !expected->first.starts_with(prefix)) {
        ASSERT_EQ(key, std::nullopt);
        return;
      }
      ASSERT_EQ(key, expected->first);
      bound = expected->first + '\0';
      if (random_() % 200 == 0) records.add_writes(draw_writes(1));
      for (const std::string& probe : {bound.substr(0, bound.size() - 1), make_key(draw_prefix(), random_())}) {
        ASSERT_EQ(records.find_record(probe), find_expected_record(probe));
      }
      if (!is_nested && random_() % 200 == 0) check_scan(records, random_() % 10, true);
    }
  }

  std::mt19937 random_{GetParam()};
  std::map<std::string, std::string> expected_;
};

TEST_P(StagedRecordsTest, ReadsEqualThoseOfAnOrderedMap) {
  RecordSet committed;
  apply_writes(committed, draw_writes(static_cast<int>(GetParam() % 4 * 20)));
  SpeculativeRecords base(committed);
  const Writes speculative_writes = draw_writes(static_cast<int>(GetParam() % 3 * 10));
  base.add_speculative_writes(CommandIndex(1), speculative_writes);
  StagedRecords records(base);
  for (int round = 0; round < 20; ++round) {
    check_scan(records, SIZE_MAX, false);
    records.add_writes(draw_writes(2));
  }

  Writes changes;
  records.copy_changes(changes);
  apply_writes(committed, speculative_writes);
  apply_writes(committed, changes);
  EXPECT_EQ(records.get_size().record_count, expected_.size());
  EXPECT_EQ(committed.get_record_count(), expected_.size());
  for (const auto& [key, value] : expected_) EXPECT_EQ(committed.find_record(key), value);
}

INSTANTIATE_TEST_SUITE_P(Seeds, StagedRecordsTest, testing::Range(0U, 60U));

}  // namespace
}  // namespace clustermap::sandbox

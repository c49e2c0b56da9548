#include "sandbox/write_layer.h"

#include <gtest/gtest.h>

#include <random>

namespace clustermap::sandbox {
namespace {

std::string make_key(uint32_t number) { return std::to_string(100'000 + number); }

class WriteLayerTest : public testing::Test {
 protected:
  void write_record(uint32_t number, std::optional<std::string_view> value) {
    Writes writes;
    add_write(writes, make_key(number), value);
    layer.add_write(writes[0]);
  }

  std::optional<std::string_view> seek_base_key(std::string_view key) {
    ++base_seek_count;
    return base.seek_key(key);
  }

  RecordSet base;
  WriteLayer layer;
  size_t base_seek_count = 0;
  const std::function<std::optional<std::string_view>(std::string_view)> seek_base =
      std::bind_front(&WriteLayerTest::seek_base_key, this);
};

TEST_F(WriteLayerTest, RememberedRangesChangeNoResult) {
  std::mt19937 generator(1);
  for (uint32_t number = 0; number < 300; number += 1 + generator() % 3) base.put_record(make_key(number), "base");
  for (int round = 0; round < 600; ++round) {
    write_record(generator() % 300, generator() % 20 == 0 ? std::optional<std::string_view>("new") : std::nullopt);
    for (int seek = 0; seek < 100; ++seek) {
      const std::string key = make_key(generator() % 300);
      const std::string prefix = key.substr(0, 3 + generator() % 3);
      size_t tombstone_count = 0;
      ASSERT_EQ(layer.skip_tombstones(seek_base, prefix, key), layer.seek_key(seek_base, prefix, key, tombstone_count));
    }
  }
}

TEST_F(WriteLayerTest, RepeatedSeeksWalkARunOfTombstonesOnce) {
  constexpr uint32_t kCount = 10'000;
  for (uint32_t number = 0; number <= kCount; ++number) base.put_record(make_key(number), "base");
  for (uint32_t number = 0; number < kCount; ++number) write_record(number, std::nullopt);
  for (uint32_t number = kCount; number > 0; --number) {
    ASSERT_EQ(layer.skip_tombstones(seek_base, "1", make_key(number - 1)), make_key(kCount));
  }
  EXPECT_LT(base_seek_count, 4 * kCount);
}

}  // namespace
}  // namespace clustermap::sandbox

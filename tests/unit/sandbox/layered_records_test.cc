#include "sandbox/layered_records.h"

#include <gtest/gtest.h>

#include <random>

namespace clustermap::sandbox {
namespace {

std::vector<std::string> list_records(const RecordReader& records, std::string_view prefix, std::string_view first_key,
                                      size_t max_count) {
  std::vector<std::string> items;
  records.scan_records(prefix, first_key, [&](std::string_view key, std::string_view value) {
    items.push_back(std::string(key).append("=").append(value));
    return items.size() < max_count;
  });
  return items;
}

TEST(LayeredRecordsTest, ScansMatchThoseOfARecordSet) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 generator(seed);
    const auto generate_key = [&] { return "a/" + std::to_string(10 + generator() % 30); };
    RecordSet base;
    for (uint32_t index = 0; index < seed % 20; ++index) base.put_record(generate_key(), "base");
    Writes writes;
    for (uint32_t index = 0; index < seed / 10; ++index) {
      add_write(writes, generate_key(), index % 2 == 0 ? std::optional<std::string_view>("layer") : std::nullopt);
    }
    WriteLayer layer;
    for (const pb::Write& write : writes) layer.add_write(write);
    RecordSet expected = base;
    apply_writes(expected, writes);
    for (size_t max_count = 1; max_count < 30; ++max_count) {
      const std::string prefix = generate_key().substr(0, 2 + max_count % 2);
      const std::string first_key = generate_key();
      ASSERT_EQ(list_records(LayeredRecords(base, layer), prefix, first_key, max_count),
                list_records(expected, prefix, first_key, max_count));
    }
  }
}

}  // namespace
}  // namespace clustermap::sandbox

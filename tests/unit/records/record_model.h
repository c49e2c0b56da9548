#pragma once

#include <gtest/gtest.h>

#include <map>

#include "records/epoch_state.h"

namespace clustermap::test {

using RecordModel = std::map<std::string, std::string>;
using RecordList = std::vector<RecordModel::value_type>;

inline RecordList list_records(const RecordSet& records, std::string_view prefix = "",
                               std::string_view first_key = "") {
  RecordList list;
  records.scan_records(prefix, first_key, [&](std::string_view key, std::string_view value) {
    list.emplace_back(key, value);
    return true;
  });
  return list;
}

inline void expect_equal_to_model(const RecordSet& records, const RecordModel& model) {
  // EXPECT_EQ would print megabytes.
  EXPECT_TRUE(list_records(records) == RecordList(model.begin(), model.end()));
  RecordSet rebuilt;
  size_t byte_count = 0;
  for (const auto& [key, value] : model) {
    ASSERT_TRUE(records.find_record(key) == value) << key;
    rebuilt.put_record(key, value);
    byte_count += key.size() + value.size();
  }
  EXPECT_EQ(records.get_record_count(), model.size());
  EXPECT_EQ(records.get_byte_count(), byte_count);
  EXPECT_EQ(get_published_digests(records), get_published_digests(rebuilt));
}

}  // namespace clustermap::test

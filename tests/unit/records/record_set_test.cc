#include "records/record_set.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/encoding.h"
#include "records/epoch_state.h"

namespace clustermap {
namespace {

using Model = std::map<std::string, std::string>;
using RecordList = std::vector<Model::value_type>;

RecordList list_records(const RecordSet& records, std::string_view prefix = "", std::string_view first_key = "") {
  RecordList list;
  records.scan_records(prefix, first_key, [&](std::string_view key, std::string_view value) {
    list.emplace_back(key, value);
    return true;
  });
  return list;
}

void expect_equal_to_model(const RecordSet& records, const Model& model) {
  EXPECT_EQ(list_records(records), RecordList(model.begin(), model.end()));
  EXPECT_EQ(records.get_record_count(), model.size());
  RecordSet rebuilt;
  for (const auto& [key, value] : model) rebuilt.put_record(key, value);
  EXPECT_EQ(get_published_digests(records), get_published_digests(rebuilt));
}

TEST(RecordSet, MatchesAnOrderedMapAndLeavesCopiesUnchanged) {
  std::mt19937 random(1);
  RecordSet records;
  Model model;
  std::vector<std::pair<RecordSet, Model>> copies;
  for (int step = 0; step < 120'000; ++step) {
    const std::string key = "tpas"[random() % 4] + std::to_string(random() % 800);
    const bool is_growing = step / 30'000 % 2 == 0;
    if (is_growing && random() % 4 != 0) {
      records.put_record(key, model[key] = std::string(random() % 20, static_cast<char>(step)));
      ASSERT_EQ(records.find_record(key), model[key]);
    } else {
      records.delete_record(key);
      model.erase(key);
      ASSERT_EQ(records.find_record(key), std::nullopt);
    }
    const auto successor = model.lower_bound(key);
    ASSERT_EQ(records.seek_key(key).value_or("none"), successor == model.end() ? "none" : successor->first);
    if (step % 5000 == 0) copies.emplace_back(records, model);
  }
  for (const auto& [copy, expected] : copies) expect_equal_to_model(copy, expected);
  for (const auto& [key, value] : model) records.delete_record(key);
  expect_equal_to_model(records, {});
}

TEST(RecordSet, ScansOnePrefixFromTheFirstKey) {
  RecordSet records;
  for (const char* key : {"a/1", "p/1", "p/2", "p/3", "t/1"}) records.put_record(key, "");
  EXPECT_EQ(list_records(records, "p/", "p/2"), (RecordList{{"p/2", ""}, {"p/3", ""}}));
  EXPECT_EQ(list_records(records, "p/", "q"), RecordList{});
}

// The expected value comes from an independent implementation of the documented format.
TEST(EpochHash, CoversOnlyThePublishedSections) {
  RecordSet records;
  for (const char* key : {"t/1", "t/2", "p/1", "a/1", "s/1"}) records.put_record(key, "value");
  EXPECT_EQ(encode_hex(compute_epoch_hash(7, get_published_digests(records))),
            "d37e6626187e2fe1290017255cd0669ca75eca4665ca2151018523d0f9d0dd38");
}

}  // namespace
}  // namespace clustermap

#include "records/record_set.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>

#include "base/encoding.h"
#include "unit/records/record_model.h"

namespace clustermap {
namespace {

using namespace test;
using Model = RecordModel;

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

// Keys that are prefixes of others, exceed a node's prefix, or have the bytes that pad a head or border a section.
std::string draw_key(std::mt19937& random) {
  using namespace std::string_literals;
  static const std::array kParts = {
      "a"s, "b"s, "p"s, "q"s, "s"s, "t"s, "u"s, "\0"s, "\xff"s, "/"s, std::string(19, 'x')};
  std::string key;
  for (size_t count = random() % 7; count > 0; --count)
    key += kParts[random() % (key.empty() ? 11 : 5) + (key.empty() ? 0 : 6)];
  return key;
}

// Changes several versions of one set, which share their segments, through many compactions.
void change_random_versions(const RecordSet& base, uint32_t seed, int step_count) {
  std::mt19937 random(seed);
  const RecordList base_records = list_records(base);
  std::vector<std::pair<RecordSet, Model>> versions(3, {base, Model(base_records.begin(), base_records.end())});
  for (int step = 0; step < step_count; ++step) {
    auto& [records, model] = versions[random() % 8 % versions.size()];
    // Makes the next change copy its path.
    const std::optional<RecordSet> copy = random() % 2 == 0 ? std::optional(records) : std::nullopt;
    const std::string key = draw_key(random);
    const std::optional<std::string> previous_value(records.find_record(key));
    ASSERT_EQ(previous_value.has_value(), model.contains(key));
    if (random() % 3 != 0) {
      records.put_record(key, model[key] = std::string(random() % 2000, static_cast<char>(step)));
      ASSERT_EQ(reinterpret_cast<uintptr_t>(records.find_record(key)->data()) % 8, 0);
    } else {
      records.delete_record(key);
      model.erase(key);
    }
    if (copy) ASSERT_EQ(copy->find_record(key), previous_value);
    const std::string bound = draw_key(random);
    const auto successor = model.lower_bound(bound);
    ASSERT_EQ(records.seek_key(bound).value_or("none"), successor == model.end() ? "none" : successor->first);
    if (step % 20'011 == 0) {
      expect_equal_to_model(records, model);
      versions[random() % versions.size()] = std::pair(records, model);
    }
  }
  for (const auto& [records, model] : versions) expect_equal_to_model(records, model);
}

TEST(RecordSet, DivergingCopiesMatchOrderedMapsThroughCompactions) { change_random_versions({}, 2, 250'000); }

TEST(RecordSet, ThreadsChangeCopiesOfOneSet) {
  RecordSet base;
  for (const char* key : {"a", "p", "s", "t"}) base.put_record(key, key);
  std::array<std::jthread, 3> threads;
  for (uint32_t seed = 0; seed < threads.size(); ++seed)
    threads[seed] = std::jthread(change_random_versions, std::cref(base), seed, 40'000);
}

TEST(RecordSet, GrowsBeyondItsSegmentAndAcceptsItsOwnValuesAsArguments) {
  RecordSet records;
  const std::string value(40 << 20, 'v');
  records.put_record("s/0", value);
  for (const char* key : {"s/1", "s/2", "s/1"}) records.put_record(key, *records.find_record("s/0"));
  for (const char* key : {"s/0", "s/1", "s/2"}) EXPECT_TRUE(records.find_record(key) == value);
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

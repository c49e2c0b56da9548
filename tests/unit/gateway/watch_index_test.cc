#include "gateway/history/watch_index.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace clustermap::gateway {
namespace {

TEST(WatchIndexTest, FindsExactlyTheFiltersThatMatch) {
  constexpr std::array<std::string_view, 3> kKinds{"client", "pool", ""};
  std::mt19937 random(1);
  const auto draw_text = [&random](size_t max_length) {
    std::string text(random() % (max_length + 1), ' ');
    for (char& character : text) character = "ab /"[random() % 4];
    return text;
  };
  WatchIndex index;
  std::map<WatchIndex::WatchId, ChangeFilter> filters;
  size_t match_count = 0;
  for (WatchIndex::WatchId id = 0; id < 3000; ++id) {
    ChangeFilter& filter = filters[id] = {.name = draw_text(2), .prefix = draw_text(2)};
    for (size_t count = random() % 3; count > 0; --count) filter.kinds.emplace(kKinds.at(random() % 2));
    index.add_watch(id, filter);
    if (const auto removed = filters.lower_bound(random() % (id + 1)); filters.size() > 200) {
      index.remove_watch(removed->first, removed->second);
      filters.erase(removed);
    }
    const ChangeName change{kKinds.at(random() % 3), draw_text(4), random() % 4 == 0 ? draw_text(4) : ""};
    std::set<WatchIndex::WatchId> expected_ids;
    for (const auto& [other_id, other] : filters) {
      if (other.matches_change(change)) expected_ids.insert(other_id);
    }
    const std::vector<WatchIndex::WatchId> ids = index.find_watches(change);
    ASSERT_EQ(std::set(ids.begin(), ids.end()), expected_ids) << "name '" << change.name << "'";
    match_count += expected_ids.size();
  }
  EXPECT_GT(match_count, 3000);
}

}  // namespace
}  // namespace clustermap::gateway

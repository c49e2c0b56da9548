#include "store/timestamp_index.h"

#include <algorithm>

namespace clustermap::store {

pb::ReplicaEvent::Results TimestampIndex::find_first_result(const History& history, int64_t min_timestamp_ms) {
  const pb::SeriesRange& range = history.get_range(Series::kResults);
  groups_.erase(groups_.begin(), groups_.lower_bound(range.first() / group_block_count_));
  pb::ReplicaEvent::Results reply;
  pb::ResultBlock block;
  const PageTimer timer = history.start_page_timer();
  uint64_t read_group_count = 0;
  auto entry = groups_.begin();
  for (uint64_t number = range.first() / group_block_count_; number * group_block_count_ < range.end(); ++number) {
    Group group{.first_block = std::max(number * group_block_count_, range.first())};
    while (entry != groups_.end() && entry->first < number) ++entry;
    const bool is_indexed =
        entry != groups_.end() && entry->first == number && entry->second.first_block <= group.first_block;
    if (is_indexed && entry->second.max_timestamp_ms < min_timestamp_ms) continue;
    if (read_group_count == page_group_count_ || (read_group_count > 0 && timer.has_expired())) {
      reply.set_next_command_index(block.results().rbegin()->command_index());
      return reply;
    }
    ++read_group_count;
    const uint64_t end_block = (number + 1) * group_block_count_;
    for (uint64_t block_number = group.first_block; block_number < std::min(end_block, range.end()); ++block_number) {
      const std::string row = history.read_row(Series::kResults, block_number);
      parse_row(std::string_view(row).substr(kNumberBytes), block);
      for (const pb::CommandResult& result : block.results()) {
        group.max_timestamp_ms = std::max(group.max_timestamp_ms, result.timestamp_ms());
        if (result.timestamp_ms() < min_timestamp_ms) continue;
        *reply.add_results() = result;
        return reply;
      }
    }
    if (end_block <= range.end()) groups_[number] = group;
  }
  return reply;
}

}  // namespace clustermap::store

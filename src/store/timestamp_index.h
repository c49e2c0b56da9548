#pragma once

#include <map>

#include "store/history.h"

namespace clustermap::store {

// Finds a result by its timestamp. Timestamps can step back by any amount, so a bisection would skip results. This
// keeps the highest timestamp of each group of result blocks instead. It is only in memory, and searches fill it, so it
// costs a commit nothing and covers the results of every release. Not thread-safe.
class TimestampIndex {
 public:
  // One search reads about `group_block_count` * `page_group_count` blocks at most.
  explicit TimestampIndex(uint64_t group_block_count = 256, uint64_t page_group_count = 16)
      : group_block_count_(group_block_count), page_group_count_(page_group_count) {}

  // Answers ListResults.min_timestamp_ms. `history` must have no gaps, and must continue that of the previous call.
  pb::ReplicaEvent::Results find_first_result(const History& history, int64_t min_timestamp_ms);

 private:
  struct Group {
    uint64_t first_block = 0;  // The first that was retained when it was read.
    int64_t max_timestamp_ms = INT64_MIN;
  };

  uint64_t group_block_count_;
  uint64_t page_group_count_;
  std::map<uint64_t, Group> groups_;  // By block number / `group_block_count_`. Only those that were read to their end.
};

}  // namespace clustermap::store

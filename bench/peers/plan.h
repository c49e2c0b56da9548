#pragma once

#include <algorithm>
#include <deque>

#include "etcd_connection.h"
#include "peer_bench.h"

namespace clustermap::bench {

inline constexpr std::string_view kMapKey = "map";

struct Batch {
  TimeNs due_offset;
  size_t end_position;  // In Plan::stream.
};

struct Plan {
  std::vector<TimeNs> command_offsets;
  std::vector<Batch> batches;  // None is empty.
  std::string stream;          // The random bytes of all commands.

  // The bytes of the batches from `first_index` up to, but excluding, `end_index`.
  std::string_view get_bytes(size_t first_index, size_t end_index) const {
    const size_t start_position = first_index == 0 ? 0 : batches[first_index - 1].end_position;
    return std::string_view(stream).substr(start_position, batches[end_index - 1].end_position - start_position);
  }
  // Also the index of the batch that holds a command scheduled at `offset`.
  size_t count_due_batches(TimeNs offset) const {
    return std::ranges::upper_bound(batches, offset, {}, &Batch::due_offset) - batches.begin();
  }
};

// Depends only on `options`, so that every process derives the same plan.
Plan create_plan(const Options& options);

// Writes each batch at its due time to the next of `writers`, and returns when each was committed. Without writers,
// that is its due time.
std::vector<TimeNs> publish_batches(const Plan& plan, TimeNs start_time, Poller& poller,
                                    std::deque<EtcdConnection>& writers);

}  // namespace clustermap::bench

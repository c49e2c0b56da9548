#pragma once

#include <optional>
#include <set>

#include "paxos/types.h"

namespace clustermap::replica {

// Bounds the bytes that one flow has in the log without a result, so that they delay a later command of another flow by
// a few tens of milliseconds, however fast the members are. The backlog then waits in the fair queue instead.
//
// The window follows the commit latency, relative to that of commands which found the log almost empty. A slow disk or
// a distant majority therefore does not shrink it. Does no I/O. See journal/commit-window.md.
class CommitWindow {
 public:
  static constexpr uint64_t kMinBytes = 32 << 10;
  static constexpr uint64_t kInitialBytes = 4 * kMinBytes;

  // The state when a command entered the log.
  struct Admission {
    paxos::Duration time{};
    uint64_t size_bytes = 0;
    uint64_t flow_bytes = 0;  // With the command's own.
    bool is_unqueued = false;
  };

  // `flow_bytes` is the sum of the flow's unresolved `size_bytes`. A flow may always have one command, and as many
  // bytes as the largest command of any, so large commands gain no larger share.
  bool can_admit(uint64_t flow_bytes, uint64_t size_bytes) const;
  Admission add_command(uint64_t flow_bytes, uint64_t size_bytes, paxos::Duration now);
  // `result_time` is absent if the command has not entered the log after all.
  void remove_command(const Admission& admission, std::optional<paxos::Duration> result_time);

 private:
  void record_latency(const Admission& admission, paxos::Duration latency);

  uint64_t window_bytes_ = kInitialBytes;
  uint64_t unresolved_bytes_ = 0;
  std::multiset<uint64_t> large_sizes_;  // Of the unresolved commands above kMinBytes.
  std::optional<paxos::Duration> base_latency_;
};

}  // namespace clustermap::replica

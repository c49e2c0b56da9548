#pragma once

#include "paxos/types.h"

namespace clustermap::replica {

// Decides when the leader may seal the next epoch. A seal is immediate while epochs are cheap. It waits when commands
// are frequent, or when the relays would put several epochs into each write anyway. See journal/adaptive-intervals.md.
class SealSchedule {
 public:
  // A `fixed_interval` of 0 makes the interval follow the load.
  explicit SealSchedule(paxos::Duration fixed_interval) : fixed_interval_(fixed_interval) {}

  paxos::Duration get_next_seal_time() const { return next_seal_time_; }
  // `requested_interval` is the longest that a relay has asked for.
  void record_seal(paxos::Duration now, int64_t command_count, paxos::Duration requested_interval);

 private:
  paxos::Duration fixed_interval_;
  paxos::Duration next_seal_time_{};
};

}  // namespace clustermap::replica

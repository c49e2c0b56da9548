#pragma once

#include <algorithm>

#include "base/token_bucket.h"
#include "replica/settings.h"

namespace clustermap::replica {

// Spaces the log entries of one kind by Settings::entry_interval, after a short burst.
class EntryPacer {
 public:
  explicit EntryPacer(const Settings& settings)
      : tokens_(std::chrono::duration<double>(1) / std::max(settings.entry_interval, paxos::Duration(1)),
                kMaxBurstEntries) {}

  paxos::Duration get_ready_time() const {
    return std::chrono::ceil<paxos::Duration>(tokens_.get_ready_time(1).time_since_epoch());
  }

  void charge_entry(int command_count, paxos::Duration now) {
    const TokenBucket::Clock::time_point time(now);
    if (tokens_.try_take_tokens(1, time)) {
      tokens_.take_tokens(std::min(command_count / kCommandsPerEntryCost, kMaxEntryCost - 1), time);
    }
  }

 private:
  static constexpr int kMaxBurstEntries = 8;
  // A large entry counts as up to kMaxEntryCost small ones. The cost of each entry would otherwise take half of the
  // leader's time just when it has none to spare.
  static constexpr double kCommandsPerEntryCost = 24;
  static constexpr double kMaxEntryCost = 3;

  TokenBucket tokens_;
};

}  // namespace clustermap::replica

#pragma once

#include <array>
#include <optional>
#include <unordered_map>

#include "base/backoff.h"
#include "controller/types.h"

namespace clustermap::controller {

// Groups one kind of internal command into batches, each of which becomes one epoch. Does no I/O.
// A command after a quiet period goes out at once, the last of a burst soon after the burst ends, and commands that
// arrive within 2 s make at most four batches, however they are spread.
class BatchSchedule {
 public:
  static constexpr ServiceTime kQuietPeriod{750};
  static constexpr ServiceTime kGatherDelay{20};
  // During a burst, a batch waits for this gap between two commands, or else for kMaxBatchInterval.
  static constexpr ServiceTime kBurstGap{200};
  static constexpr ServiceTime kCompleteBurstGap{50};
  static constexpr ServiceTime kMinBatchInterval{550};
  static constexpr ServiceTime kMaxBatchInterval{1200};
  // Any four consecutive batches span at least this time.
  static constexpr ServiceTime kFourBatchSpan{2100};
  static constexpr size_t kMaxBatchSize = 1000;
  static constexpr Backoff kRetryBackoff{std::chrono::seconds(1), std::chrono::seconds(30)};

  // `pending` is every command that has not taken effect. Returns those to submit at `now`.
  // A command that stays pending after submission is returned again with backoff and delays no other.
  // `is_complete` says that nothing announces further commands. They are then awaited for kCompleteBurstGap during a
  // burst, and not at all after a quiet period.
  CommandBodies select_batch(const CommandBodies& pending, ServiceTime now, bool is_complete);

 private:
  struct Retry {
    ServiceTime time;
    Backoff::Duration delay;
  };

  static constexpr ServiceTime kLongAgo = -std::chrono::hours(1);

  bool is_batch_due(size_t new_count, ServiceTime now, bool is_complete);

  std::unordered_map<std::string, Retry> retries_;
  size_t waiting_count_ = 0;
  bool has_oversized_batch_ = false;
  std::optional<ServiceTime> gather_end_time_;
  ServiceTime last_arrival_time_ = kLongAgo;
  std::array<ServiceTime, 3> batch_times_{kLongAgo, kLongAgo, kLongAgo};  // Oldest first.
};

}  // namespace clustermap::controller

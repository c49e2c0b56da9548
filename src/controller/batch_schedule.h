#pragma once

#include <optional>
#include <unordered_map>

#include "base/backoff.h"
#include "controller/liveness_tracker.h"

namespace clustermap::controller {

// Groups one kind of internal command into batches, each of which becomes one epoch. Does no I/O.
class BatchSchedule {
 public:
  // A lone failure must be published within 500 ms, and reports that arrive over 2 s must make at most 4 epochs, the
  // last within 1 s. These values send batches 0.25, 1, 1.75 and 2.5 s after the first command is pending.
  static constexpr ServiceTime kGatherDelay{250};
  static constexpr ServiceTime kMinBatchInterval{750};
  static constexpr size_t kMaxBatchSize = 1000;
  static constexpr Backoff kRetryBackoff{std::chrono::seconds(1), std::chrono::seconds(30)};

  // `pending` is every command that has not taken effect. Returns those to submit at `now`.
  // A command that stays pending after submission is returned again with backoff and delays no other.
  CommandBodies select_batch(const CommandBodies& pending, ServiceTime now);

 private:
  struct Retry {
    ServiceTime time;
    Backoff::Duration delay;
  };

  std::unordered_map<std::string, Retry> retries_;
  std::optional<ServiceTime> batch_time_;
  ServiceTime earliest_batch_time_{};
};

}  // namespace clustermap::controller

#pragma once

#include <optional>
#include <unordered_map>

#include "base/backoff.h"
#include "controller/types.h"

namespace clustermap::controller {

// Groups one kind of internal command into batches, each of which becomes one epoch. Does no I/O.
// Each interval has at most one batch. No command therefore waits longer than kBatchInterval, and reports that arrive
// within 2 s make at most four batches, however they are spread.
class BatchSchedule {
 public:
  // What the failure reports say about the pending commands.
  struct Evidence {
    std::optional<ServiceTime> first_report_time;  // The first interval of a burst starts there.
    bool is_conclusive;                            // No further command is in sight, so kGatherDelay is omitted.
  };

  static constexpr ServiceTime kBatchInterval{700};
  static constexpr ServiceTime kGatherDelay{20};
  static constexpr size_t kMaxBatchSize = 1000;
  static constexpr Backoff kRetryBackoff{std::chrono::seconds(1), std::chrono::seconds(30)};

  // `pending` is every command that has not taken effect. Returns those to submit at `now`.
  // A command that stays pending after submission is returned again with backoff and delays no other.
  CommandBodies select_batch(const CommandBodies& pending, ServiceTime now, const Evidence& evidence);

 private:
  struct Retry {
    ServiceTime time;
    Backoff::Duration delay;
  };

  bool is_batch_due(size_t new_count, ServiceTime now, const Evidence& evidence);

  std::unordered_map<std::string, Retry> retries_;
  bool has_oversized_batch_ = false;
  std::optional<ServiceTime> first_pending_time_;
  ServiceTime interval_end_time_{};
};

}  // namespace clustermap::controller

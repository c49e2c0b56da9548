#pragma once

#include <array>
#include <deque>
#include <optional>
#include <unordered_map>

#include "base/backoff.h"
#include "controller/types.h"
#include "protocol/local.pb.h"

namespace clustermap::controller {

// Groups one kind of internal command into batches, each of which becomes one epoch. Does no I/O.
// Each interval has at most one batch, so commands that arrive within 2 s make at most four batches, however they are
// spread. The intervals of reported failures double, which extends that window to 4.9 s: it also holds the reports that
// are delayed in delivery, and those that count only after a delay.
class BatchSchedule {
 public:
  // What the failure reports say about the pending commands.
  struct Evidence {
    std::optional<ServiceTime> first_report_time;  // The first interval of a burst starts there.
    bool is_conclusive;                            // No further command is in sight, so kGatherDelay is omitted.
  };

  static constexpr ServiceTime kBatchInterval{700};
  // The minimum time from a batch of reported failures until the next one, the second next and the third next.
  static constexpr std::array kReportedBatchSpans{kBatchInterval, 3 * kBatchInterval, 7 * kBatchInterval};
  // A new leader has the repeated reports after 1 s, and some count only 2 s later.
  static constexpr ServiceTime kTakeoverDelay{3200};
  static constexpr ServiceTime kGatherDelay{20};
  // A batch delays the commands behind it. Failures have a larger limit, since each further batch costs them an epoch.
  static constexpr size_t kMaxBatchSize = 1000;
  static constexpr size_t kMaxFailureBatchSize = 8000;
  static constexpr Backoff kRetryBackoff{std::chrono::seconds(1), std::chrono::seconds(30)};

  explicit BatchSchedule(size_t max_batch_size = kMaxBatchSize) : max_batch_size_(max_batch_size) {}

  // `pending` is every command that has not taken effect. Returns those to submit at `now`.
  // A command that stays pending after submission is returned again with backoff and delays no other.
  CommandBodies select_batch(const CommandBodies& pending, ServiceTime now, const Evidence& evidence);
  // `answers` belong to `bodies`. A command that has faulted goes last in later batches, because the leader defers
  // those behind it. Any other deferred one is due at once.
  void record_answers(const CommandBodies& bodies, const google::protobuf::RepeatedPtrField<pb::SubmitAnswer>& answers);
  // A follower calls these two, so that it continues the leader's burst if it is elected.
  void record_reported_batch(ServiceTime start_time);
  void set_leadership_start(ServiceTime now) { leadership_start_ = now; }

 private:
  struct Retry {
    ServiceTime time;
    Backoff::Duration delay;
    uint32_t fault_count;
  };

  ServiceTime get_next_interval_start(const Evidence& evidence) const;
  bool is_batch_due(size_t new_count, ServiceTime now, const Evidence& evidence);

  size_t max_batch_size_;
  std::unordered_map<std::string, Retry> retries_;
  bool has_oversized_batch_ = false;
  std::optional<ServiceTime> first_pending_time_;
  ServiceTime interval_end_time_{};
  ServiceTime leadership_start_ = ServiceTime::min();
  std::deque<ServiceTime> reported_interval_starts_;  // Of the latest batches of reported failures, newest first.
};

}  // namespace clustermap::controller

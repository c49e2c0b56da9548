#pragma once

#include <atomic>
#include <chrono>

#include "protocol/worker.pb.h"
#include "sandbox/speculative_records.h"
#include "sandbox/write_check.h"

namespace clustermap::sandbox {

// Runs a WriteCheck in an executor, which a crash, an exception or an endless loop (SIGVTALRM) then ends. A command
// must not be rejected because the map fails without it too, since it may be the repair. Such a failure instead
// suspends the checks that read the map, in the executor's successors.
class WriteCheckRunner {
 public:
  // Construct it in the zygote. If `check` is null, nothing is checked.
  explicit WriteCheckRunner(WriteCheck* check);

  // Call it for the result of every APPLY, before `records` have its `writes`.
  void check_result(const pb::Invocation& invocation, const Writes& writes, const SpeculativeRecords& records);
  // Only WriteCheck::check_records().
  void check_records(const Writes& writes);
  // Call it when the records change other than by those results.
  void discard_indexes() { has_indexes_ = false; }
  // Call it when the executor fails. Returns false if the invocation is the cause. Async-signal-safe.
  bool try_attribute_failure_to_map();

 private:
  using Clock = std::chrono::steady_clock;

  // Shared by the executors of one zygote.
  struct SharedState {
    std::atomic<uint64_t> failed_command_index = 0;  // Of the latest failure in WriteCheck::check_change().
    std::atomic<Clock::time_point> resume_time{};
  };

  void check_change(uint64_t command_index, const Writes& writes, const SpeculativeRecords& records);
  void index_map(const RecordReader& records);

  WriteCheck* check_;
  std::shared_ptr<SharedState> shared_state_;
  bool has_indexes_ = false;
  Clock::time_point next_indexing_time_;
  std::atomic<bool> is_checking_previous_map_ = false;
  std::atomic<uint64_t> checked_command_index_ = 0;  // 0 outside WriteCheck::check_change().
};

}  // namespace clustermap::sandbox

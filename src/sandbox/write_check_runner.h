#pragma once

#include <unistd.h>

#include <atomic>
#include <chrono>
#include <system_error>

#include "protocol/worker.pb.h"
#include "sandbox/speculative_records.h"
#include "sandbox/write_check.h"

namespace clustermap::sandbox {

// Returns the last write of each published key, in key order.
Writes merge_published_writes(CommandWrites commands);

// Calls `function` in an executor. An exception is a fault of the host, unless the machine lacks a resource.
auto run_or_exit(const auto& function) try { return function(); } catch (const std::bad_alloc&) {
  _exit(1);
} catch (const std::system_error&) {
  _exit(1);
} catch (...) {
  __builtin_trap();
}

// Runs a WriteCheck in an executor, which a crash, an exception or an endless loop (SIGVTALRM) then ends. A command
// must not be rejected because the map fails without it too, since it may be the repair. Such a failure instead
// suspends the checks that read the map, in the executor's successors. After the failure of a group, the successors
// check its commands singly, which names the cause.
class WriteCheckRunner {
 public:
  // Construct it in the zygote. If `check` is null, nothing is checked.
  explicit WriteCheckRunner(WriteCheck* check);

  // Makes the calling thread receive SIGVTALRM periodically while it runs. Its handler must call count_cpu_tick().
  static void start_cpu_ticks();
  // Returns false if this thread's check has exceeded its CPU limit. Async-signal-safe.
  static bool count_cpu_tick();

  // Call this or check_group() for the result of every APPLY, before `records` have its `writes`.
  void check_result(const pb::Invocation& invocation, const Writes& writes, const SpeculativeRecords& records);
  // For commands of the kind MAP. `published_writes` is merge_published_writes(`commands`).
  void check_group(CommandWrites commands, const Writes& published_writes, const SpeculativeRecords& records);
  // Only WriteCheck::check_records().
  void check_records(const Writes& writes);
  // Call it when the records change other than by those results.
  void discard_indexes() { has_indexes_ = false; }
  // Call it when the executor fails. Returns false if the invocation is the cause. Async-signal-safe.
  bool try_attribute_failure_to_map();
  // Call it instead if any of the commands up to `last_index` may be the cause. Async-signal-safe.
  void record_group_failure(uint64_t last_index) { shared_state_->last_single_index = last_index; }
  bool may_check_in_group(uint64_t command_index) const { return command_index > shared_state_->last_single_index; }

 private:
  using Clock = std::chrono::steady_clock;

  // Shared by the executors of one zygote.
  struct SharedState {
    std::atomic<uint64_t> failed_command_index = 0;  // Of the latest failure in WriteCheck::check_change().
    std::atomic<uint64_t> last_single_index = 0;
    std::atomic<Clock::time_point> resume_time{};
  };

  void check_records(CommandWrites commands);
  // `command_index` is 0 for a group.
  void check_change(uint64_t command_index, CommandWrites commands, const Writes& published_writes,
                    const SpeculativeRecords& records);
  void check_command(uint64_t command_index, const Writes& published_writes, const RecordReader& previous,
                     std::chrono::microseconds limit);
  void index_map(const RecordReader& records);

  WriteCheck* check_;
  std::shared_ptr<SharedState> shared_state_;
  bool has_indexes_ = false;
  Clock::time_point next_indexing_time_;
  std::atomic<bool> is_checking_previous_map_ = false;
  std::atomic<uint64_t> checked_command_index_ = 0;  // 0 outside WriteCheck::check_change().
};

}  // namespace clustermap::sandbox

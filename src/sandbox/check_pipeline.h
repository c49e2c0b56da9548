#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "sandbox/write_check_runner.h"

namespace clustermap::sandbox {

// Checks the writes of applied commands in groups, on a thread of its own, while the executor's thread applies later
// commands. A result leaves the process only after the check of its group, so results keep their order. The check sees
// the map after each command, so a result does not depend on its group.
//
// All methods are for the executor's thread. It may use the WriteCheckRunner and the descriptor only while is_idle().
class CheckPipeline {
 public:
  // Returns once the thread has called `prepare_thread`. The thread runs until the process exits.
  CheckPipeline(int descriptor, WriteCheckRunner& runner, const std::function<void()>& prepare_thread);

  // `event` has the result of an APPLY that no check has seen. It may wait in this thread until submit_results().
  void add_unchecked_result(CommandIndex command_index, pb::ExecutorEvent event);
  // For a result that the caller has checked itself. Requires is_idle().
  void add_checked_writes(CommandIndex command_index, const Writes& writes);
  void submit_results();
  void wait_until_idle();

  // As the methods of SpeculativeRecords. The second requires is_idle().
  void install_records(CommandIndex command_index, RecordSet committed);
  void discard_speculative_writes() { records_.discard_speculative_writes(); }

  // Async-signal-safe.
  bool is_idle() const { return unfinished_count_.load(std::memory_order_acquire) == 0; }

 private:
  // A result, or else committed records.
  struct Task {
    CommandIndex command_index = 0;
    pb::ExecutorEvent event{};
    std::unique_ptr<RecordSet> committed{};
  };

  [[noreturn]] void run_thread();
  std::vector<Task> take_group();
  void check_group(std::vector<Task>& group);

  const int descriptor_;
  WriteCheckRunner& runner_;
  SpeculativeRecords records_;  // The published records after the checked commands.
  std::vector<Task> unsubmitted_tasks_;
  std::atomic<size_t> unfinished_count_ = 0;

  std::mutex mutex_;
  std::condition_variable has_tasks_;
  std::condition_variable has_finished_;
  std::deque<Task> tasks_;
};

}  // namespace clustermap::sandbox

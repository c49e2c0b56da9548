#include "sandbox/check_pipeline.h"

#include <unistd.h>

#include "os/descriptors.h"
#include "protocol/framing.h"
#include "protocol/outcome_codec.h"

namespace clustermap::sandbox {
namespace {

// A group ends with the command that reaches one of these. They bound the delay of its first result, and the number of
// commands that are checked again after a failure.
constexpr size_t kMaxGroupTaskCount = 128;
constexpr size_t kMaxGroupBytes = 128 << 10;

}  // namespace

CheckPipeline::CheckPipeline(int descriptor, WriteCheckRunner& runner, const std::function<void()>& prepare_thread)
    : descriptor_(descriptor), runner_(runner), unfinished_count_(1) {
  std::thread([this, &prepare_thread] {
    prepare_thread();
    run_thread();
  }).detach();
  wait_until_idle();
}

void CheckPipeline::add_unchecked_result(CommandIndex command_index, pb::ExecutorEvent event) {
  unsubmitted_tasks_.push_back({.command_index = command_index, .event = std::move(event)});
  ++unfinished_count_;
}

void CheckPipeline::add_checked_writes(CommandIndex command_index, const Writes& writes) {
  const Writes* const commands[] = {&writes};
  records_.add_speculative_writes(command_index, merge_published_writes(commands));
}

void CheckPipeline::install_records(CommandIndex command_index, RecordSet committed) {
  if (is_idle()) return records_.install_records(command_index, std::move(committed));
  unsubmitted_tasks_.push_back(
      {.command_index = command_index, .committed = std::make_unique<RecordSet>(std::move(committed))});
  ++unfinished_count_;
}

void CheckPipeline::submit_results() {
  if (unsubmitted_tasks_.empty()) return;
  {
    const std::lock_guard lock(mutex_);
    std::ranges::move(unsubmitted_tasks_, std::back_inserter(tasks_));
  }
  has_tasks_.notify_one();
  unsubmitted_tasks_.clear();
}

void CheckPipeline::wait_until_idle() {
  if (is_idle()) return;
  submit_results();
  std::unique_lock lock(mutex_);
  has_finished_.wait(lock, [this] { return is_idle(); });
}

void CheckPipeline::run_thread() {
  for (size_t finished_count = 1;;) {
    {
      const std::lock_guard lock(mutex_);
      unfinished_count_ -= finished_count;
    }
    has_finished_.notify_one();
    std::vector<Task> group = take_group();
    run_or_exit([&] { check_group(group); });
    finished_count = group.size();
  }
}

std::vector<CheckPipeline::Task> CheckPipeline::take_group() {
  std::unique_lock lock(mutex_);
  has_tasks_.wait(lock, [this] { return !tasks_.empty(); });
  std::vector<Task> group;
  group.reserve(std::min(tasks_.size(), kMaxGroupTaskCount));
  for (size_t byte_count = 0; !tasks_.empty() && group.size() < kMaxGroupTaskCount && byte_count < kMaxGroupBytes;
       tasks_.pop_front()) {
    byte_count += group.emplace_back(std::move(tasks_.front())).event.ByteSizeLong();
  }
  return group;
}

void CheckPipeline::check_group(std::vector<Task>& group) {
  std::vector<const Writes*> commands;
  Task* last_result = nullptr;
  Task* last_installation = nullptr;
  for (Task& task : group) {
    (task.committed ? last_installation : last_result) = &task;
    if (!task.committed) commands.push_back(&task.event.result().writes());
  }
  const Writes published_writes = merge_published_writes(commands);
  runner_.check_group(commands, published_writes, records_);

  std::string frames;
  for (Task& task : group) {
    if (task.committed) continue;
    encode_outcome(*task.event.mutable_result());
    append_frame(frames, task.event);
  }
  if (!write_all(descriptor_, frames)) _exit(0);

  if (last_result != nullptr) records_.add_speculative_writes(last_result->command_index, published_writes);
  // Committed records include no command that follows them in the queue, so they may be installed late.
  if (last_installation != nullptr)
    records_.install_records(last_installation->command_index, std::move(*last_installation->committed));
}

}  // namespace clustermap::sandbox

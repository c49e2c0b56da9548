#include "replica/command_runner.h"

#include <spdlog/spdlog.h>

namespace clustermap::replica {
namespace {

// A worker that is slower than the others skips the commands whose results are installed before their invocation.
constexpr size_t kMaxUnansweredInvocations = 1024;
constexpr size_t kMaxComputedBytes = 64 << 20;
constexpr size_t kMaxReportBytes = 4 << 20;
// One fault among other invocations, and one alone on a new worker.
constexpr int kSandboxFailureFaultCount = 2;

}  // namespace

int CommandRunner::get_worker_fault_count(CommandIndex index) const {
  const auto count = worker_fault_counts_.find(index);
  return count == worker_fault_counts_.end() ? 0 : count->second;
}

bool CommandRunner::needs_worker(CommandIndex index) const {
  return sequencer_.get_command(index).command->kind() != pb::Command::CANCEL &&
         get_worker_fault_count(index) < kSandboxFailureFaultCount;
}

void CommandRunner::execute_commands(CommandIndex last_index) {
  while (started_index_ < last_index && unanswered_indexes_.size() < kMaxUnansweredInvocations &&
         computed_bytes_ < kMaxComputedBytes) {
    const CommandIndex index = started_index_ + 1;
    // A command that made a worker fault runs alone: after all earlier results are installed, and before any later one.
    if (get_worker_fault_count(index) > 0 && started_index_ > sequencer_.get_installed_index()) break;
    if (get_worker_fault_count(started_index_) > 0 && get_computed_index() < started_index_) break;
    if (needs_worker(index)) invoke_worker(index);
    started_index_ = index;
    add_results_without_worker();
  }
}

void CommandRunner::invoke_worker(CommandIndex index) {
  const UnresolvedCommand& unresolved = sequencer_.get_command(index);
  pb::Invocation invocation;
  invocation.set_operation(pb::Invocation::APPLY);
  *invocation.mutable_command() = *unresolved.command;
  invocation.set_command_index(index);
  invocation.set_epoch(unresolved.batch->entry.epoch());
  invocation.set_timestamp_ms(unresolved.batch->entry.timestamp_ms());
  unanswered_indexes_.push_back(index);
  host_.invoke(std::move(invocation));
}

void CommandRunner::add_result(pb::Execution execution) {
  const Digest& parent_hash = computed_.empty() ? sequencer_.get_chain_hash() : computed_.back().chain_hash;
  const uint64_t entry_hash = sequencer_.get_command(get_computed_index() + 1).batch->entry_hash;
  const Digest chain_hash = extend_chain_hash(parent_hash, entry_hash, execution);
  computed_bytes_ += execution.outcome().size();
  computed_.push_back({std::move(execution), chain_hash});
}

void CommandRunner::add_results_without_worker() {
  while (get_computed_index() < started_index_ && !needs_worker(get_computed_index() + 1)) {
    const bool is_cancellation =
        sequencer_.get_command(get_computed_index() + 1).command->kind() == pb::Command::CANCEL;
    add_result(encode_rejection(
        is_cancellation ? make_error(ErrorCode::kCancelled, "the request id was cancelled before a command used it")
                        : make_fault(kSandboxFailure, "the worker process faulted twice while it applied the command",
                                     sequencer_.get_active_module())));
  }
}

std::optional<CommandIndex> CommandRunner::handle_worker_result(pb::InvocationResult result) {
  if (unanswered_indexes_.empty()) return std::nullopt;
  const CommandIndex index = unanswered_indexes_.front();
  unanswered_indexes_.pop_front();
  const bool is_underestimated = result.error().code() == ErrorCode::kFuelUnderestimated;
  pb::Execution execution;
  if (result.verdict() == pb::InvocationResult::OK) {
    execution.mutable_outcome()->swap(*result.mutable_outcome());
  } else {
    execution = encode_rejection(std::move(*result.mutable_error()));
  }
  if (is_underestimated) execution.set_required_fuel_limit(result.fuel_limit());
  if (result.verdict() == pb::InvocationResult::FAULT) execution.set_fault_fuel_used(result.fuel_used());
  if (expected_outcomes_.empty()) {
    add_result(std::move(execution));
    add_results_without_worker();
    return index;
  }
  if (expected_outcomes_.front() == execution.outcome()) {
    expected_outcomes_.pop_front();
  } else {
    handle_divergence(index);
  }
  return std::nullopt;
}

void CommandRunner::handle_worker_loss(bool is_fault) {
  if (is_fault && !unanswered_indexes_.empty() && expected_outcomes_.empty()) {
    ++worker_fault_counts_[unanswered_indexes_.front()];
  }
  forget_results();
}

void CommandRunner::handle_installation(const Installation& installation) {
  const CommandIndex installed_index = sequencer_.get_installed_index();
  // The worker's own writes stand for those of the commands that it has received. New records would cost this thread a
  // copy of each changed tree node, which a seal has made anyway.
  if (installation.update || installed_index > started_index_) host_.refresh_records(installed_index);
  if (installation.entry.executions().empty()) return;
  worker_fault_counts_.erase(worker_fault_counts_.begin(), worker_fault_counts_.upper_bound(installed_index));

  CommandIndex index = installation.entry.first_command_index();
  for (const pb::Execution& execution : installation.entry.executions()) {
    if (index > started_index_) break;
    if (execution.imposed() || expected_outcomes_.size() + 1 >= kMaxUnansweredInvocations) {
      pb::Outcome outcome;
      decode_outcome(execution, outcome);
      // After `divergent`, this worker may be the faulty one, and would otherwise disagree on every later command.
      // After a deferral, it may be looping on a command that no longer needs a result.
      if (outcome.error().has_fault() || is_deferral(execution, outcome.error())) {
        host_.restart_executor();
      } else {
        host_.discard_speculative_writes();
      }
      return forget_results();
    }
    if (!computed_.empty()) {
      if (computed_.front().execution.outcome() != execution.outcome()) return handle_divergence(index);
      computed_bytes_ -= execution.outcome().size();
      computed_.pop_front();
      if (reported_count_ > 0) --reported_count_;
    } else if (expected_outcomes_.size() < unanswered_indexes_.size() &&
               unanswered_indexes_[expected_outcomes_.size()] == index) {
      expected_outcomes_.push_back(execution.outcome());
    }
    ++index;
  }
  started_index_ = std::max(started_index_, installed_index);
  add_results_without_worker();
}

// The zygote's memory may be what is wrong, so it is replaced too.
void CommandRunner::handle_divergence(CommandIndex index) {
  spdlog::error("result_diverged command_index={}", index);
  ++divergence_count_;
  last_divergent_index_ = index;
  host_.reload_records();
  forget_results();
}

void CommandRunner::restart_execution() {
  worker_fault_counts_.clear();
  forget_results();
}

void CommandRunner::forget_results() {
  computed_.clear();
  computed_bytes_ = 0;
  reported_count_ = 0;
  started_index_ = sequencer_.get_installed_index();
  host_.refresh_records(started_index_);
  unanswered_indexes_.clear();
  expected_outcomes_.clear();
}

std::optional<bool> CommandRunner::verify_entry(const pb::PaxosEntry& entry) {
  if (entry.payload().empty() || Sequencer::holds_commands(entry)) return true;
  if (claim_.entry_hash != entry.hash()) {
    pb::LogPayload payload;
    if (!payload.ParseFromString(entry.payload())) return false;
    const pb::Results& results = payload.results();
    claim_ = {entry.hash(), results.first_command_index() + results.executions_size() - 1, results.chain_hash()};
  }
  const CommandIndex installed_index = sequencer_.get_installed_index();
  if (claim_.last_index < installed_index || claim_.last_index > get_computed_index()) return std::nullopt;
  const Digest& chain_hash = claim_.last_index == installed_index
                                 ? sequencer_.get_chain_hash()
                                 : computed_[claim_.last_index - installed_index - 1].chain_hash;
  return to_view(chain_hash) == claim_.chain_hash;
}

std::optional<pb::ResultReport> CommandRunner::take_report() {
  if (!has_unreported_results()) return std::nullopt;
  pb::ResultReport report;
  report.set_first_command_index(sequencer_.get_installed_index() + reported_count_ + 1);
  // Concatenated encodings of a message parse as one message with all repeated elements.
  pb::Results wrapper;
  pb::Execution& element = *wrapper.add_executions();
  for (; reported_count_ < computed_.size() && report.executions().size() < kMaxReportBytes; ++reported_count_) {
    ComputedResult& computed = computed_[reported_count_];
    report.mutable_chain_hashes()->append(to_view(computed.chain_hash));
    element.Swap(&computed.execution);
    wrapper.AppendToString(report.mutable_executions());
    element.Swap(&computed.execution);
  }
  return report;
}

}  // namespace clustermap::replica

#include "client/trial/index_trials.h"

#include "client/trial/trial_request.h"

namespace clustermap::client {
namespace {

using namespace std::chrono_literals;

// Three times the helper's limit of CPU time.
constexpr auto kTimeout = 30s;
// The event loop waits for a trial, so after one that has not passed, the next is delayed by this multiple of its time.
constexpr int kDelayFactor = 4;
// Between the attempts to start a helper that cannot run.
constexpr auto kRestartInterval = 1s;

}  // namespace

bool IndexTrials::run_trial(const ClusterMap& previous, const VerifiedEpoch& epoch) {
  if (program_descriptor_ < 0) return false;
  if (failed_epoch_ == 0 && !reads_records(previous, epoch)) return true;
  const auto start_time = std::chrono::steady_clock::now();
  // The whole map may pass although its delta has failed.
  const bool repeats_failure = epoch.state.epoch == failed_epoch_ && !has_failed_on_delta_;
  if (start_time >= next_start_time_ && !repeats_failure) {
    const TrialResult result = run_in_helper(previous, epoch);
    if (result == TrialResult::kPassed) {
      failed_epoch_ = 0;
      return true;
    }
    const auto now = std::chrono::steady_clock::now();
    next_start_time_ = now + kDelayFactor * (now - start_time);
    if (result == TrialResult::kFailed) {
      failed_epoch_ = epoch.state.epoch;
      has_failed_on_delta_ = updates_indexes(previous, epoch);
    } else {
      next_start_time_ += kRestartInterval;
    }
  }
  if (failed_epoch_ != 0) throw std::runtime_error("the code of this release crashes or loops on it");
  return false;
}

TrialResult IndexTrials::run_in_helper(const ClusterMap& previous, const VerifiedEpoch& epoch) {
  // After an exception, the helper's state is unknown, and it is destroyed.
  std::unique_ptr<TrialProcess> process = std::move(process_);
  const bool holds_previous = process && !process->poll_result();
  if (!holds_previous) process = std::make_unique<TrialProcess>(program_descriptor_);
  if (!process->is_running()) return process->wait_for_result(kTimeout);
  TrialResult result = TrialResult::kPassed;
  const auto run_request = [&](const pb::TrialRequest& request) {
    process->send_request(request);
    result = process->wait_for_result(kTimeout);
    return result == TrialResult::kPassed;
  };
  if (!updates_indexes(previous, epoch)) visit_instance_fence_requests(epoch.state.records, run_request);
  if (result != TrialResult::kPassed) return result;
  TrialRequestBuilder builder;
  builder.omit_instance_fences();
  builder.add_first_epoch(previous, epoch, holds_previous);
  if (run_request(builder.take_request())) process_ = std::move(process);
  return result;
}

}  // namespace clustermap::client

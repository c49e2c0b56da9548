#include "client/trial/trial_queue.h"

namespace clustermap::client {
namespace {

constexpr size_t kMaxRunningCount = 4;

Status to_status(TrialResult result, const std::string& start_error) {
  if (result == TrialResult::kFailed) return Error{ErrorCode::kIndexFailed, "this library crashes or loops on it"};
  if (result != TrialResult::kInterrupted) return {};
  return Error{ErrorCode::kUnavailable, start_error.empty()
                                            ? "the helper process that tried it was killed or timed out"
                                            : "it must be tried in a helper process, but " + start_error};
}

}  // namespace

TrialQueue::RunningTrial::~RunningTrial() {
  if (has_started) poller.unwatch_descriptor(process.get_descriptor());
}

void TrialQueue::add_trial(Trial trial) {
  schedule_start();
  waiting_trials_.push_back(std::move(trial));
}

void TrialQueue::cancel_trials() {
  waiting_trials_.clear();
  running_trials_.clear();
}

// One start for each event, so that the feed is read in between.
void TrialQueue::schedule_start() {
  start_timer_.start_at(net::Clock::now(), [this] { start_next_trial(); });
}

void TrialQueue::start_next_trial() {
  if (waiting_trials_.empty() || running_trials_.size() == kMaxRunningCount) return;
  schedule_start();
  Trial input = std::move(waiting_trials_.front());
  waiting_trials_.pop_front();
  const Position trial = running_trials_.emplace(running_trials_.end(), poller_, program_descriptor_);
  trial->on_result = std::move(input.on_result);
  if (trial->has_started) trial->process.send_request(input.make_request());
  trial->deadline_timer.start_at(input.deadline, [this, trial] { finish_trial(trial, TrialResult::kInterrupted); });
  continue_trial(trial);
}

void TrialQueue::continue_trial(Position trial) {
  if (const std::optional<TrialResult> result = trial->process.poll_result()) return finish_trial(trial, *result);
  poller_.watch_descriptor(trial->process.get_descriptor(), trial->process.get_events(),
                           [this, trial] { continue_trial(trial); });
}

void TrialQueue::finish_trial(Position trial, TrialResult result) {
  // The trial is destroyed also after an exception, or its descriptor would stay readable.
  std::list<RunningTrial> finished;
  finished.splice(finished.end(), running_trials_, trial);
  const Status status = to_status(result, trial->process.get_start_error());
  const auto on_result = std::move(trial->on_result);
  finished.clear();
  schedule_start();
  on_result(status);
}

}  // namespace clustermap::client

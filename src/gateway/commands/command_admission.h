#pragma once

#include <chrono>
#include <optional>
#include <variant>

#include "base/evidence.h"
#include "base/features.h"
#include "protocol/relay_control.pb.h"
#include "protocol/worker.pb.h"

namespace clustermap::gateway {

// Whether the request is valid but does not fit the map, as opposed to a module that is missing or migrating.
bool is_map_conflict(const pb::InvocationResult& result);
Error make_worker_timeout_error();

// Takes one command from its arrival to its outcome: the dry run, the checks of its preconditions, the submission, and
// their repetition while the log finds the evidence stale. Does no I/O. Each function returns the next effect, and the
// caller performs it and passes what it yields to the function that the effect names.
//
// Once a command has been submitted, a copy of it may still be on its way to the log. From then on only the log may
// reject the request, and any other failure makes its outcome unknown.
class CommandAdmission {
 public:
  using Clock = std::chrono::steady_clock;

  // For handle_read_barrier(). The caller must also authenticate the principal again.
  struct WaitForReadBarrier {};
  // For handle_dry_run().
  struct RunDryRun {
    pb::Invocation invocation;
  };
  // For handle_feature_gap().
  struct FindFeatureGap {
    FeatureMask features;
  };
  // For handle_controller_answer().
  struct QueryController {
    pb::ControllerQuery query;
  };
  // For handle_submit_answer().
  struct SubmitCommand {
    pb::Command command;
  };
  // For handle_timer(). The delay is a random part of `max_delay`.
  struct StartTimer {
    Clock::duration max_delay;
  };
  // For handle_recorded_result(): read the result to which the request id is bound.
  struct FindResult {};
  // The outcome. For a preview, `answer.result` has only the `response` or the `error`.
  struct Finish {
    pb::SubmitAnswer answer;
    pb::InvocationResult::Verdict verdict = pb::InvocationResult::OK;  // Of the dry run, if that refused the command.
  };
  using Effect = std::variant<WaitForReadBarrier, RunDryRun, FindFeatureGap, QueryController, SubmitCommand, StartTimer,
                              FindResult, Finish>;

  struct Options {
    bool is_preview = false;    // Commit nothing.
    bool is_current = false;    // A read barrier has passed since the request arrived.
    bool may_be_retry = false;  // The caller chose the request id.
  };

  // No attempt but the first kMinAttemptCount starts later than this after the request.
  static constexpr std::chrono::seconds kRetryTimeout{10};
  static constexpr int kMinAttemptCount = 3;

  CommandAdmission(Options options, Clock::time_point now) : options_(options), start_time_(now) {}

  Effect start(pb::Command command);
  Effect handle_read_barrier(const Status& status);
  // Takes the command back from `invocation`. `result` is null if no worker answered.
  Effect handle_dry_run(pb::Invocation& invocation, const pb::InvocationResult* result);
  // `gap` describes a subscriber that lacks a feature, or is empty.
  Effect handle_feature_gap(const Result<std::string>& gap);
  Effect handle_controller_answer(const Result<pb::ControllerAnswer>& answer);
  Effect handle_submit_answer(const pb::SubmitAnswer& answer, Clock::time_point now);
  Effect handle_timer();
  // `result` is null if the request id is not bound.
  Effect handle_recorded_result(const pb::CommandResult* result);

  // Otherwise a dry run that refuses the command is repeated after a read barrier.
  bool is_current() const { return options_.is_current; }

 private:
  enum class State : uint8_t {
    kNew,
    kReadBarrier,
    kDryRun,
    kFeatureCheck,
    kRiskCheck,
    kCapacityCheck,
    kSubmission,
    kBackoff,
    kResultLookup,
    kFinished
  };

  Effect enter_state(State state, Effect effect);
  Effect start_dry_run();
  Effect check_preconditions(const pb::InvocationResult& result, int64_t timestamp_ms);
  Effect check_risks();
  Effect check_capacity();
  Effect submit_command();
  Effect deny_command(const std::string& risk, std::string field = {});
  Effect refuse_command(const Error& error);
  Effect refuse_command(pb::CommandError error, pb::InvocationResult::Verdict verdict);
  Effect finish(Finish outcome) { return enter_state(State::kFinished, std::move(outcome)); }

  Options options_;
  Clock::time_point start_time_;
  State state_ = State::kNew;
  int submission_count_ = 0;
  bool has_placement_hold_ = false;     // A result has made the leader hold other changes of placement.
  pb::Command command_;                 // In kDryRun, the effect has it.
  pb::ControllerQuery risk_query_;      // Of the latest dry run.
  pb::ControllerQuery capacity_query_;  // Likewise.
  std::string preview_;                 // The response of a preview's dry run.
  Finish refusal_;                      // In kResultLookup.
};

}  // namespace clustermap::gateway

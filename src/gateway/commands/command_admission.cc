#include "gateway/commands/command_admission.h"

#include <fmt/format.h>

#include "base/backoff.h"
#include "base/check.h"
#include "base/section.h"
#include "map/capacity_thresholds.h"
#include "map/placement_inputs.h"
#include "map/pool_cleanup.h"
#include "module/abi.h"
#include "records/sha256.h"

namespace clustermap::gateway {
namespace {

using abi::ClaimKind;
using Effect = CommandAdmission::Effect;
using Verdict = pb::InvocationResult;

constexpr Backoff kRetryBackoff{std::chrono::milliseconds(10), std::chrono::milliseconds(1000)};

pb::CommandError make_command_error(const Error& error) {
  pb::CommandError encoded;
  encoded.set_code(get_name(error.code));
  encoded.set_message(error.message);
  encoded.set_field(error.field);
  encoded.set_retryable(is_retryable(error.code));
  return encoded;
}

// This member's records may lag, so the log decides a conflict with the map.
bool is_submittable(const pb::InvocationResult& result) {
  return result.verdict() == Verdict::OK || is_map_conflict(result);
}

pb::ControllerQuery make_risk_query(const abi::Claims& preconditions, const pb::InvocationResult& result) {
  pb::ControllerQuery query;
  for (const uint64_t id : preconditions.list_numbers(ClaimKind::kSafeToStop)) query.add_stopped_ids(id);
  for (const uint64_t id : preconditions.list_numbers(ClaimKind::kSafeToErase)) query.add_destroyed_ids(id);
  for (const uint64_t id : preconditions.list_numbers(ClaimKind::kSafeToMaintain)) query.add_maintained_ids(id);
  for (const uint64_t id : preconditions.list_numbers(ClaimKind::kSafeMinSize)) query.add_min_size_pool_ids(id);
  for (const uint64_t epoch : preconditions.list_numbers(ClaimKind::kSafeToRelease)) query.set_release_epoch(epoch);
  query.set_needs_evidence(query.release_epoch() + query.stopped_ids_size() + query.destroyed_ids_size() +
                               query.maintained_ids_size() + query.min_size_pool_ids_size() >
                           0);
  if (!query.needs_evidence()) return query;
  for (const pb::Write& write : result.writes()) {
    if (contains_key(to_mask(Section::kTopology) | to_mask(Section::kPools), write.key())) *query.add_writes() = write;
  }
  return query;
}

pb::ControllerQuery make_capacity_query(const abi::Claims& preconditions, const pb::InvocationResult& result) {
  pb::ControllerQuery query;
  if (!preconditions.contains(ClaimKind::kFitsCapacity)) return query;
  query.set_checks_capacity(true);
  const std::vector<uint64_t> forced_hashes = preconditions.list_numbers(ClaimKind::kForcedRecord);
  const std::vector<uint64_t> unmoved_hashes = preconditions.list_numbers(ClaimKind::kUnmovedRecord);
  for (const pb::Write& write : result.writes()) {
    const bool is_cleanup = write.key().starts_with(map::kPoolCleanupPrefix);
    if (!is_cleanup && !map::is_placement_key(write.key()) && write.key() != map::kCapacityThresholdsKey) continue;
    const uint64_t hash = abi::hash_key(write.key());
    if (std::ranges::binary_search(unmoved_hashes, hash)) continue;
    // The controller applies a cleanup both before and after `writes`, so each part gets the deletions that it causes.
    const bool is_forced = is_cleanup ? !forced_hashes.empty() : std::ranges::binary_search(forced_hashes, hash);
    *(is_forced ? query.add_forced_writes() : query.add_writes()) = write;
  }
  return query;
}

// A permit of the capacity guard is verified at apply, so only its refusal must rest on a current map.
bool needs_current_map(const pb::InvocationResult& result) {
  if (!is_submittable(result)) return true;
  abi::Claims preconditions(result.preconditions());
  for (const ClaimKind kind : {ClaimKind::kFitsCapacity, ClaimKind::kForcedRecord, ClaimKind::kUnmovedRecord})
    preconditions.remove_claims(kind);
  return !preconditions.is_empty();
}

}  // namespace

bool is_map_conflict(const pb::InvocationResult& result) {
  const pb::CommandError& error = result.error();
  return result.verdict() == Verdict::CONFLICT && !error.retryable() && error.code() != ErrorCode::kNoModule &&
         error.code() != ErrorCode::kUnsupportedModule;
}

Error make_worker_timeout_error() {
  return {ErrorCode::kWorkerTimeout,
          "no worker of this member completed the request within 10 s; retry on another member"};
}

Effect CommandAdmission::enter_state(State state, Effect effect) {
  CHECK_INVARIANT(state_ != State::kFinished);
  CHECK_INVARIANT(!options_.is_preview || state != State::kSubmission);
  const auto* outcome = std::get_if<Finish>(&effect);
  CHECK_INVARIANT(outcome == nullptr || !outcome->answer.has_refused() || submission_count_ == 0 ||
                  (submission_count_ == 1 && state_ == State::kSubmission));
  state_ = state;
  return effect;
}

Effect CommandAdmission::start(pb::Command command) {
  CHECK_INVARIANT(state_ == State::kNew);
  command_ = std::move(command);
  return options_.is_preview ? enter_state(State::kReadBarrier, WaitForReadBarrier{}) : start_dry_run();
}

Effect CommandAdmission::handle_read_barrier(const Status& status) {
  CHECK_INVARIANT(state_ == State::kReadBarrier);
  options_.is_current = static_cast<bool>(status);
  if (status) return start_dry_run();
  // A caller that is no longer authenticated gets no recorded result.
  options_.may_be_retry &= status.error().code == ErrorCode::kNoQuorum;
  return refuse_command(status.error());
}

Effect CommandAdmission::start_dry_run() {
  RunDryRun effect;
  effect.invocation.set_operation(options_.is_preview ? pb::Invocation::PREVIEW : pb::Invocation::ADMIT);
  command_.clear_evidence();
  effect.invocation.mutable_command()->Swap(&command_);
  return enter_state(State::kDryRun, std::move(effect));
}

Effect CommandAdmission::handle_dry_run(pb::Invocation& invocation, const pb::InvocationResult* result) {
  CHECK_INVARIANT(state_ == State::kDryRun);
  command_.Swap(invocation.mutable_command());
  if (result == nullptr) return refuse_command(make_worker_timeout_error());
  // A newer epoch may have another role for the caller, another module, records on which nothing traps, or a copy less.
  if (!options_.is_current && needs_current_map(*result)) return enter_state(State::kReadBarrier, WaitForReadBarrier{});
  if (!is_submittable(*result)) return refuse_command(result->error(), result->verdict());
  if (options_.is_preview && result->has_error()) {
    Finish outcome;
    *outcome.answer.mutable_result()->mutable_error() = result->error();
    return finish(std::move(outcome));
  }
  preview_ = result->response();
  command_.set_is_priority(result->is_priority());
  command_.clear_traits();
  if (result->has_traits()) *command_.mutable_traits() = result->traits();
  command_.set_fuel_limit(result->fuel_limit());
  command_.set_published_bytes(result->published_bytes());
  return check_preconditions(*result, invocation.timestamp_ms());
}

Effect CommandAdmission::check_preconditions(const pb::InvocationResult& result, int64_t timestamp_ms) {
  abi::Claims preconditions(result.preconditions());
  if (!preconditions.is_empty() || submission_count_ > 0) {
    risk_query_ = make_risk_query(preconditions, result);
    capacity_query_ = make_capacity_query(preconditions, result);
  }
  preconditions.remove_claims(ClaimKind::kForcedRecord);
  preconditions.remove_claims(ClaimKind::kUnmovedRecord);
  // A command with only a check of capacity waits for a guarded one too, unless the hold is its own.
  command_.set_may_move_pg(result.may_move_pg() && !has_placement_hold_ &&
                           preconditions.get_count() == (capacity_query_.checks_capacity() ? 1 : 0));
  if (!preconditions.is_empty()) command_.set_evidence(preconditions.encode() + abi::encode_deadline(timestamp_ms));
  FeatureMask features = 0;
  for (const uint64_t number : preconditions.list_numbers(ClaimKind::kFeatureSupported)) {
    features |= to_mask(static_cast<Feature>(number % 64));
  }
  return features == 0 ? check_risks() : enter_state(State::kFeatureCheck, FindFeatureGap{features});
}

Effect CommandAdmission::handle_feature_gap(const Result<std::string>& gap) {
  CHECK_INVARIANT(state_ == State::kFeatureCheck);
  if (!gap) return refuse_command(gap.error());
  return gap->empty() ? check_risks() : deny_command(*gap + ", and would be disconnected until it is upgraded");
}

Effect CommandAdmission::check_risks() {
  if (!risk_query_.needs_evidence()) return check_capacity();
  // The controller must know every daemon that an acknowledged command has taken out of service.
  CHECK_INVARIANT(options_.is_current);
  return enter_state(State::kRiskCheck, QueryController{std::exchange(risk_query_, {})});
}

// It is the last check, because the controller waits for what it permits.
Effect CommandAdmission::check_capacity() {
  if (!capacity_query_.checks_capacity()) return submit_command();
  capacity_query_.set_is_preview(options_.is_preview);
  capacity_query_.set_is_repeated(has_placement_hold_);
  return enter_state(State::kCapacityCheck, QueryController{std::exchange(capacity_query_, {})});
}

Effect CommandAdmission::handle_controller_answer(const Result<pb::ControllerAnswer>& answer) {
  CHECK_INVARIANT(state_ == State::kRiskCheck || state_ == State::kCapacityCheck);
  if (!answer) return refuse_command(answer.error());
  if (!answer->risks().empty()) {
    if (!options_.is_current) return enter_state(State::kReadBarrier, WaitForReadBarrier{});
    return deny_command(fmt::format("this is not safe ({})", fmt::join(answer->risks(), "; ")),
                        state_ == State::kCapacityCheck ? "capacity" : "");
  }
  command_.mutable_evidence()->append(answer->evidence());
  return check_capacity();
}

Effect CommandAdmission::submit_command() {
  if (options_.is_preview) {
    Finish outcome;
    outcome.answer.mutable_result()->set_response(std::move(preview_));
    return finish(std::move(outcome));
  }
  ++submission_count_;
  SubmitCommand effect{command_};
  if (!command_.evidence().empty()) {
    const uint64_t fuel = command_.fuel_limit() + abi::kFuelPerEvidenceByte * command_.evidence().size();
    effect.command.set_fuel_limit(std::min(fuel, abi::kMaxCommandFuel));
  }
  return enter_state(State::kSubmission, std::move(effect));
}

Effect CommandAdmission::handle_submit_answer(const pb::SubmitAnswer& answer, Clock::time_point now) {
  CHECK_INVARIANT(state_ == State::kSubmission);
  // Without quorum, a retry still gets its recorded result.
  if (answer.has_refused() && (submission_count_ > 1 || answer.refused().code() == ErrorCode::kNoQuorum)) {
    --submission_count_;
    return refuse_command(answer.refused(), Verdict::OK);
  }
  const pb::CommandError& error = answer.has_result() ? answer.result().error() : pb::CommandError::default_instance();
  if (error.code() != ErrorCode::kStaleEvidence) return finish({answer});
  has_placement_hold_ |= error.message() == abi::kStalePlacementMessage;
  if (submission_count_ >= kMinAttemptCount && now - start_time_ >= kRetryTimeout)
    return refuse_command(error, Verdict::OK);
  return enter_state(State::kBackoff, StartTimer{kRetryBackoff.get_delay(submission_count_ - 1)});
}

Effect CommandAdmission::handle_timer() {
  CHECK_INVARIANT(state_ == State::kBackoff);
  return enter_state(State::kReadBarrier, WaitForReadBarrier{});
}

Effect CommandAdmission::deny_command(const std::string& risk, std::string field) {
  if (submission_count_ > 0 && !command_.evidence().empty()) {
    command_.set_evidence(abi::kDenialPrefix + risk);
    return submit_command();
  }
  const Error error{ErrorCode::kUnsafeChange, risk + "; set \"force\": true to proceed", std::move(field)};
  if (!options_.is_preview) return refuse_command(error);
  Finish outcome;
  *outcome.answer.mutable_result()->mutable_error() = make_command_error(error);
  return finish(std::move(outcome));
}

Effect CommandAdmission::refuse_command(const Error& error) {
  return refuse_command(make_command_error(error), Verdict::OK);
}

Effect CommandAdmission::refuse_command(pb::CommandError error, pb::InvocationResult::Verdict verdict) {
  *(submission_count_ == 0 ? refusal_.answer.mutable_refused() : refusal_.answer.mutable_unknown()) = std::move(error);
  refusal_.verdict = verdict;
  if (options_.is_preview || !options_.may_be_retry) return finish(std::move(refusal_));
  return enter_state(State::kResultLookup, FindResult{});
}

Effect CommandAdmission::handle_recorded_result(const pb::CommandResult* result) {
  CHECK_INVARIANT(state_ == State::kResultLookup);
  if (result == nullptr) return finish(std::move(refusal_));
  Finish outcome;
  // The hash is empty in a cancellation, and shortened in a trimmed result.
  if (to_view(compute_sha256({command_.body()})).starts_with(result->body_sha256())) {
    *outcome.answer.mutable_result() = *result;
  } else {
    // No copy of this command can be applied under that id.
    submission_count_ = 0;
    *outcome.answer.mutable_refused() = make_command_error(
        {ErrorCode::kRequestIdReused,
         fmt::format("the request id is bound to another command, at log_index {}", result->command_index())});
  }
  return finish(std::move(outcome));
}

}  // namespace clustermap::gateway

#include "replica/leader.h"

#include <spdlog/spdlog.h>

#include "base/encoding.h"
#include "base/system_keys.h"
#include "protocol/activation_description.h"
#include "replica/key_denial.h"

namespace clustermap::replica {
namespace {

constexpr int kMaxLearnerCount = 64;
constexpr Duration kBootstrapRetryInterval = std::chrono::seconds(1);

// Cluster operations and the controller's commands bypass the queue.
bool is_exempt_command(const pb::Command& command, bool is_single_epoch) {
  return is_single_epoch || (command.kind() != pb::Command::MAP && command.kind() != pb::Command::CANCEL);
}

// Only one such command is unresolved at a time, because each is checked against the members that work now.
bool affects_quorum(const pb::Command& command) {
  return is_membership_command(command) || !list_denied_keys(command).empty();
}

bool needs_snapshot(const Context& context, MemberId member_id) {
  const paxos::LogIndex last_index = context.core.get_peer_status(member_id).last_index;
  return last_index < context.core.get_last_index() && !context.core.get_entry(last_index + 1);
}

// Such a voter gets no entry that it could sync.
bool will_vote_after_download(const Context& context, MemberId member_id) {
  const pb::MemberStatus& status = context.members.get_status(member_id);
  return status.state() == "follower" && status.syncs_during_download();
}

// A member that is stopped or lags behind the log may defer the results of its next snapshot.
bool may_lack_request_ids(const Context& context, MemberId member_id) {
  if (member_id == context.member_id) return false;
  return needs_snapshot(context, member_id) || !context.is_reachable(member_id) ||
         context.members.get_status(member_id).lacks_request_ids();
}

// A leader without all request ids admits no command, so every majority needs a voter that has them.
std::optional<pb::CommandError> check_remaining_request_ids(const Context& context, MemberId removed_id) {
  if (context.find_member(removed_id)->learner()) return std::nullopt;
  size_t voter_count = 0;
  size_t incomplete_count = 0;
  for (const pb::PaxosMember& member : context.core.get_configuration().members()) {
    if (member.learner() || member.id() == removed_id) continue;
    ++voter_count;
    if (may_lack_request_ids(context, member.id())) ++incomplete_count;
  }
  if (incomplete_count <= voter_count / 2) return std::nullopt;
  return make_error(ErrorCode::kUnsafeChange,
                    fmt::format("without member {}, {} of {} voters may lack old request ids; wait until health no "
                                "longer shows member_unreachable, catching_up or history_incomplete, "
                                "or set \"force\": true to proceed",
                                removed_id, incomplete_count, voter_count));
}

// Checks that the voters which satisfy `syncs_log` or download are a majority after a removal or a denial of keys.
Status check_remaining_quorum(const Context& context, const pb::Command& command,
                              const std::function<bool(MemberId)>& syncs_log) {
  const auto has_working_disk = [&](MemberId id) { return syncs_log(id) || will_vote_after_download(context, id); };
  if (!is_membership_command(command)) return check_key_denial(context, list_denied_keys(command), has_working_disk);
  if (command.kind() != pb::Command::REMOVE_MEMBER) return {};
  pb::PaxosConfiguration remaining;
  for (const pb::PaxosMember& member : context.core.get_configuration().members()) {
    if (member.id() != command.member_id()) *remaining.add_members() = member;
  }
  if (paxos::has_majority(remaining, [&](MemberId id) { return context.is_reachable(id) && has_working_disk(id); }))
    return {};
  return Error{ErrorCode::kWouldLoseQuorum,
               fmt::format("without member {}, the reachable voters that sync the log would not be a majority; "
                           "read each member's health for slow_disk or catching_up",
                           command.member_id())};
}

// A timestamp is an upper bound, so a fast clock in a bare majority would extend the lifetime of a secret.
std::optional<pb::CommandError> check_token_lifetime(const Context& context, const pb::Command& command) {
  if (!command.traits().sets_token_lifetime() || !context.clock.is_disputed(context.core.get_configuration())) {
    return std::nullopt;
  }
  return make_error(ErrorCode::kUnavailable,
                    "no majority of the members' clocks agrees, so ttl_seconds and overlap_seconds cannot be applied "
                    "to a token; correct the clocks, start the other members, or omit those fields");
}

// The rejection of an expired token is final, so it must not rest on a timestamp that one fast clock has raised. The
// gateway's member may know other clocks than the leader, and see no dispute.
std::optional<pb::CommandError> check_token_expiry(const Context& context, const pb::Command& command) {
  constexpr int64_t kMaxQueueTimeMs = 60'000;  // The command gets its timestamp when it is proposed.
  const pb::PaxosConfiguration& configuration = context.core.get_configuration();
  const int64_t expires_at_ms = command.token_expires_at_ms();
  if (expires_at_ms == 0 || command.kind() == pb::Command::CANCEL || !context.clock.is_disputed(configuration) ||
      expires_at_ms > context.clock.get_timestamp_ms(configuration).value_or(0) + kMaxQueueTimeMs) {
    return std::nullopt;
  }
  return make_error(ErrorCode::kUnavailable,
                    "the members' clocks disagree on whether the bearer token has expired; retry, and correct any "
                    "clock that health reports as clock_skew");
}

// The description of a finalization names the module of the member that got the request, which a retry need not share.
Digest compute_activation_hash(bool is_rollback) {
  return compute_sha256({is_rollback ? kRollbackDescription : R"({"type":"upgrade.finalize"})"});
}

// A cancellation matches every command.
std::optional<Digest> compute_retry_hash(const pb::Command& command) {
  if (command.kind() == pb::Command::CANCEL) return std::nullopt;
  if (command.kind() == pb::Command::ACTIVATE_MODULE)
    return compute_activation_hash(command.description() == kRollbackDescription);
  return compute_sha256({store::get_audit_body(command)});
}

// A trimmed result has only a prefix of its hash.
bool matches_result(const Digest& retry_hash, const pb::CommandResult& result) {
  // This comes first because the rebuild after a repair has the kind of an activation, and is compared by description.
  if (result.kind() == pb::Command::CANCEL || to_view(retry_hash).starts_with(result.body_sha256())) return true;
  return is_activation_result(result) && retry_hash == compute_activation_hash(is_rollback_result(result));
}

void set_answer(pb::SubmitAnswer& answer, const pb::CommandResult& result, const std::optional<Digest>& retry_hash) {
  if (!retry_hash || matches_result(*retry_hash, result)) {
    *answer.mutable_result() = result;
  } else if (result.error().code() == ErrorCode::kStaleEvidence) {
    *answer.mutable_refused() = make_error(
        ErrorCode::kUnavailable, "another command with the request id was open, and ended without a result; retry");
  } else {
    *answer.mutable_refused() =
        make_error(ErrorCode::kRequestIdReused,
                   fmt::format("the request id belongs to another command, at log_index {}", result.command_index()));
  }
}

}  // namespace

Leader::Leader(const Context& context, ReplyHandler on_reply)
    : context_(context),
      on_reply_(std::move(on_reply)),
      proposer_(context),
      installed_index_(context.sequencer.get_installed_index()),
      queue_(context.settings),
      activations_(context) {
  const auto timestamp_ms = context.clock.get_timestamp_ms(context.core.get_configuration());
  queue_.inherit_faults(context.sequencer.get_fault_ledger(), timestamp_ms.value_or(context.host.get_unix_time_ms()),
                        context.now);
  for (CommandIndex index = installed_index_ + 1; index <= context.sequencer.get_accepted_index(); ++index) {
    const auto& [batch, command] = context.sequencer.get_command(index);
    track_command(*command, open_command(*command, make_request_key(*command)));
    queue_.add_unresolved_command(*command, *admitted_.back(),
                                  is_exempt_command(*command, batch->entry.single_epoch()));
  }
}

std::unique_ptr<Leader::OpenCommand> Leader::open_command(const pb::Command& command, std::string request_key) {
  auto open = std::make_unique<OpenCommand>(command);
  open->request_key = std::move(request_key);
  open->member_id = command.member_id();
  if (!open->request_key.empty()) open_by_request_key_.emplace(open->request_key, open.get());
  return open;
}

void Leader::track_command(const pb::Command& command, std::unique_ptr<OpenCommand> open) {
  admitted_.push_back(std::move(open));
  if (affects_quorum(command)) last_membership_index_ = installed_index_ + admitted_.size();
  order_conditions_.track_command(command, installed_index_ + admitted_.size());
  activations_.track_command(command, installed_index_ + admitted_.size());
}

void Leader::propose_command(pb::Command command, std::unique_ptr<OpenCommand> open) {
  activations_.mark_command(command);
  if (command.kind() != pb::Command::MAP && command.kind() != pb::Command::CANCEL)
    command.set_requires_admin_token(!command.credential().empty());
  track_command(command, std::move(open));
  proposer_.add_command(std::move(command));
}

void Leader::propose_exempt_command(pb::Command command, std::unique_ptr<OpenCommand> open) {
  if (!open) open = open_command(command, {});
  queue_.add_unresolved_command(command, *open, /*is_exempt=*/true);
  propose_command(std::move(command), std::move(open));
}

void Leader::add_waiter(OpenCommand& open, Waiter waiter) {
  ++waiter.submission->unanswered_count;
  ++waiter_count_;
  open.waiters.push_back(std::move(waiter));
}

void Leader::close_command(const OpenCommand& open, const auto& write_answer) {
  for (const Waiter& waiter : open.waiters) {
    Submission& submission = *waiter.submission;
    write_answer(waiter, *submission.reply.mutable_reply()->mutable_answers(waiter.position));
    if (--submission.unanswered_count == 0) on_reply_(submission.origin_id, std::move(submission.reply));
  }
  waiter_count_ -= open.waiters.size();
  open_by_request_key_.erase(open.request_key);
}

void Leader::close_unbound_command(OpenCommand& open, const auto& write_answer) {
  decltype(open.waiters) cancellations;
  for (Waiter& waiter : std::exchange(open.waiters, {})) {
    (waiter.cancellation ? cancellations : open.waiters).push_back(std::move(waiter));
  }
  close_command(open, write_answer);
  if (cancellations.empty()) return;
  pb::Command command = std::move(*cancellations.front().cancellation);
  for (Waiter& waiter : cancellations) waiter.cancellation.reset();
  std::unique_ptr<OpenCommand> open_cancellation = open_command(command, open.request_key);
  open_cancellation->set_earlier_wait(context_.now - cancellations.front().submission->start_time);
  open_cancellation->waiters = std::move(cancellations);
  queue_command(std::move(command), std::move(open_cancellation));
}

void Leader::refuse_command(OpenCommand& open, const pb::CommandError& error) {
  close_unbound_command(open, [&](const Waiter&, pb::SubmitAnswer& answer) { *answer.mutable_refused() = error; });
}

void Leader::update_held_activation() {
  if (const auto error = is_membership_changing() ? check_membership_change(held_activation_->queued_command)
                                                  : activations_.check_held_activation()) {
    refuse_command(*std::exchange(held_activation_, nullptr), *error);
  } else if (activations_.is_held_activation_ready() && admitted_.empty()) {
    // An unresolved command could still get its result from members that restart with an earlier release.
    pb::Command command = std::move(held_activation_->queued_command);
    propose_exempt_command(std::move(command), std::exchange(held_activation_, nullptr));
  }
  if (!held_activation_) activations_.release_activation();
}

void Leader::admit_commands(const pb::WriteSet& bootstrap_writes) {
  sync_monitor_.update_progress();
  bootstrap_cluster(bootstrap_writes);
  if (auto continuation = activations_.make_continuation()) propose_exempt_command(std::move(*continuation));
  if (held_activation_) update_held_activation();
  for (const auto& [ticket, error] : queue_.take_expired_commands(context_.now)) {
    refuse_command(*queued_.extract(ticket).mapped(), error);
  }
  if (queued_.empty() || activations_.is_closed()) return;
  while (AdmissionQueue::Ticket* ticket = queue_.take_command(context_.now, placement_hold_.is_active(context_.now))) {
    std::unique_ptr<OpenCommand> open = std::move(queued_.extract(ticket).mapped());
    pb::Command command = std::move(open->queued_command);
    // While this one waited, its token may have been revoked, or its body or subject may have faulted.
    auto error = check_credential(command);
    if (!error) error = order_conditions_.check_command(command, installed_index_ + admitted_.size());
    if (error) {
      refuse_command(*open, *error);
      queue_.release_command(*open);
    } else if (queue_.has_changed_flow(command, *open)) {
      queue_.release_command(*open);
      queue_command(std::move(command), std::move(open));
    } else {
      propose_command(std::move(command), std::move(open));
    }
  }
}

void Leader::bootstrap_cluster(const pb::WriteSet& bootstrap_writes) {
  if (context_.sequencer.get_store().get_installed_epoch() > 0 || !admitted_.empty()) return;
  if (bootstrap_writes.writes().empty() || context_.now < next_bootstrap_time_ || !context_.is_start_permitted())
    return;
  next_bootstrap_time_ = context_.now + kBootstrapRetryInterval;
  pb::Command command;
  command.set_kind(pb::Command::BOOTSTRAP);
  command.set_principal(std::string(kLocalPrincipal));
  command.set_body(bootstrap_writes.SerializeAsString());
  command.set_description(R"({"type":"cluster.bootstrap"})");
  propose_exempt_command(std::move(command));
}

std::optional<pb::CommandError> Leader::find_reason_to_decline(const pb::ReplicaRequest::Submit& submit,
                                                               const RecordedResults& results) {
  // A closed connection is known before the core's election timeout, and a refusal is more useful than `unknown`.
  const size_t reachable_count = std::ranges::count_if(
      context_.core.get_configuration().members(),
      [&](const pb::PaxosMember& member) { return !member.learner() && context_.is_reachable(member.id()); });
  if (reachable_count < context_.get_majority_size()) {
    return make_error(ErrorCode::kNoQuorum, fmt::format("{} members are reachable, and a quorum needs {}",
                                                        reachable_count, context_.get_majority_size()));
  }
  const auto is_working = [this](MemberId id) { return context_.is_reachable(id) && !sync_monitor_.is_stalled(id); };
  if (!paxos::has_majority(context_.core.get_configuration(), is_working)) {
    return make_error(ErrorCode::kNoQuorum,
                      fmt::format("{} members are reachable, but fewer than {} of them sync the log to their disks",
                                  reachable_count, context_.get_majority_size()));
  }
  if (context_.sequencer.get_store().get_installed_epoch() == 0) {
    return make_error(ErrorCode::kNoQuorum, "the cluster has not committed its first epoch");
  }
  if (submit.single_epoch() && activations_.is_closed()) {
    return make_error(ErrorCode::kMigrating, "a finalization is in progress");
  }
  if (submit.single_epoch() && placement_hold_.is_active(context_.now) &&
      std::ranges::any_of(submit.commands(), &pb::Command::may_move_pg)) {
    return make_error(ErrorCode::kOverloaded, "changes of placement wait for a guarded command");
  }
  const auto is_new = [&](const pb::Command& command) {
    const std::string request_key = make_request_key(command);
    return !open_by_request_key_.contains(request_key) && !results.contains(request_key);
  };
  if (submit.commands_size() == 1 && affects_quorum(submit.commands(0)) && is_new(submit.commands(0)))
    return is_membership_changing() ? check_membership_change(submit.commands(0)) : probe_disks(submit.commands(0));
  return std::nullopt;
}

std::optional<pb::CommandError> Leader::probe_disks(const pb::Command& command) {
  const auto has_synced_recently = [this](MemberId id) { return sync_monitor_.has_synced_recently(id); };
  if (find_reason_to_refuse(command) || check_remaining_quorum(context_, command, has_synced_recently))
    return std::nullopt;
  sync_monitor_.propose_probe();
  return make_error(ErrorCode::kUnavailable, "a majority of the remaining voters has not synced a recent entry yet");
}

void Leader::handle_forward(MemberId origin_id, pb::Forward forward, const RecordedResults& results) {
  const auto submission = std::make_shared<Submission>();
  submission->origin_id = origin_id;
  submission->start_time = context_.now - std::chrono::milliseconds(forward.waited_ms());
  submission->reply.set_session(forward.session());
  submission->reply.set_attempt(forward.attempt());
  pb::ReplicaEvent::SubmitReply& reply = *submission->reply.mutable_reply();
  const bool is_single_epoch = forward.submit().single_epoch();
  const auto& commands = forward.submit().commands();
  // All commands of a single epoch enter the log, or none does.
  const auto overload = commands.empty() ? std::nullopt : queue_.check_exempt_command(commands[0]);
  proposer_.set_single_epoch(is_single_epoch);
  ++submission->unanswered_count;  // Keeps a refusal from sending the reply before the last command.
  for (pb::Command& command : *forward.mutable_submit()->mutable_commands()) {
    Waiter waiter{submission, reply.answers_size(), std::nullopt};
    handle_command(command, std::move(waiter), overload, is_exempt_command(command, is_single_epoch), results,
                   *reply.add_answers());
  }
  proposer_.set_single_epoch(false);
  if (--submission->unanswered_count == 0) on_reply_(origin_id, std::move(submission->reply));
}

void Leader::handle_command(pb::Command& command, Waiter waiter, const std::optional<pb::CommandError>& overload,
                            bool is_exempt, const RecordedResults& results, pb::SubmitAnswer& answer) {
  if (std::max(command.principal().size(), command.request_id().size()) > kMaxIdentifierBytes) {
    *answer.mutable_refused() =
        make_error(ErrorCode::kInvalidArgument,
                   fmt::format("principal and request_id may have at most {} bytes", kMaxIdentifierBytes));
    return;
  }
  std::string request_key = make_request_key(command);
  if (const auto first = open_by_request_key_.find(request_key); first != open_by_request_key_.end()) {
    if (waiter_count_ >= admitted_.size() + queued_.size() + context_.settings.max_unresolved_commands) {
      *answer.mutable_unknown() = make_error(ErrorCode::kOverloaded, "too many retries wait for unresolved commands");
      return;
    }
    waiter.body_hash = compute_retry_hash(command);
    if (command.kind() == pb::Command::CANCEL) waiter.cancellation = std::make_unique<pb::Command>(std::move(command));
    add_waiter(*first->second, std::move(waiter));
  } else if (const auto result = results.find(request_key); result != results.end()) {
    set_answer(answer, result->second, compute_retry_hash(command));
  } else if (auto error = find_reason_to_refuse(command)) {
    *answer.mutable_refused() = std::move(*error);
  } else if (is_exempt && overload) {
    *answer.mutable_refused() = *overload;
  } else if (is_exempt) {
    activations_.drop_redundant_module(command);
    activations_.convert_rebuild_request(command);
    command.clear_fuel_limit();  // A second execution could not be in the same epoch.
    std::unique_ptr<OpenCommand> open = open_command(command, std::move(request_key));
    add_waiter(*open, std::move(waiter));
    if (!activations_.try_hold_activation(command)) return propose_exempt_command(std::move(command), std::move(open));
    open->queued_command = std::move(command);
    held_activation_ = std::move(open);
  } else {
    std::unique_ptr<OpenCommand> open = open_command(command, std::move(request_key));
    open->set_earlier_wait(context_.now - waiter.submission->start_time);
    add_waiter(*open, std::move(waiter));
    queue_command(std::move(command), std::move(open));
  }
}

void Leader::queue_command(pb::Command command, std::unique_ptr<OpenCommand> open) {
  const auto refusal = queue_.push_command(command, *open, context_.now);
  if (refusal) return refuse_command(*open, *refusal);
  open->queued_command = std::move(command);
  queued_[open.get()].swap(open);
}

void Leader::repeat_command(OpenCommand& previous, pb::Command command, uint64_t required_fuel_limit) {
  open_by_request_key_.erase(previous.request_key);
  if (previous.waiters.empty()) return;
  // Result agreement does not cover `required_fuel_limit`, so doubling bounds the number of repetitions.
  command.set_fuel_limit(std::max(required_fuel_limit, 2 * command.fuel_limit()));
  std::unique_ptr<OpenCommand> open = open_command(command, previous.request_key);
  open->waiters = std::move(previous.waiters);
  queue_command(std::move(command), std::move(open));
}

void Leader::defer_command(OpenCommand& previous, pb::Command command) {
  const Duration wait =
      previous.waiters.empty() ? Duration::max() : context_.now - previous.waiters[0].submission->start_time;
  if (wait >= context_.settings.result_timeout) {
    return refuse_command(
        previous, make_error(ErrorCode::kOverloaded,
                             "the command has waited behind others that made the workers fail; see GET /v1/faults"));
  }
  open_by_request_key_.erase(previous.request_key);
  std::unique_ptr<OpenCommand> open = open_command(command, previous.request_key);
  open->waiters = std::move(previous.waiters);
  open->set_earlier_wait(wait);
  open->mark_deferred();
  queue_command(std::move(command), std::move(open));
}

void Leader::record_execution(CommandIndex index, uint64_t fuel_used) {
  queue_.record_execution(*admitted_.at(index - installed_index_ - 1), fuel_used);
}

void Leader::handle_installation(const Installation& installation) {
  activations_.handle_installation(installation);
  auto execution = installation.entry.executions().begin();
  auto underestimated_command = installation.underestimated_commands.begin();
  for (const pb::CommandResult& result : installation.block.results()) {
    OpenCommand& admitted = *admitted_.at(0);
    const bool is_deferred = is_deferral(*execution, result.error());
    if (is_deferred) {
      queue_.release_command(admitted);
    } else {
      queue_.charge_result(admitted, result, execution->fault_fuel_used(), context_.now);
    }
    if (!is_deferred && result.error().code() != ErrorCode::kFuelUnderestimated)
      placement_hold_.record_result(admitted.request_key, result, context_.now);
    const auto write_result = [&](const Waiter& waiter, pb::SubmitAnswer& answer) {
      set_answer(answer, result, waiter.body_hash);
    };
    if (is_deferred && admitted.is_exempt()) {
      // A second execution could not be in the same epoch.
      refuse_command(admitted, result.error());
      ++underestimated_command;
    } else if (is_deferred) {
      defer_command(admitted, *underestimated_command++);
    } else if (result.error().code() == ErrorCode::kFuelUnderestimated) {
      repeat_command(admitted, *underestimated_command++, execution->required_fuel_limit());
    } else if (result.error().code() == ErrorCode::kStaleEvidence) {
      close_unbound_command(admitted, write_result);
    } else {
      close_command(admitted, write_result);
    }
    if (result.kind() == pb::Command::TRANSFER_LEADER && !result.has_error() &&
        admitted.member_id != context_.member_id) {
      const Status status = context_.core.transfer_leadership(admitted.member_id);
      if (!status) spdlog::warn("leader_transfer_failed reason={}", status.error().message);
    }
    if (result.kind() == pb::Command::BOOTSTRAP && result.has_error()) {
      spdlog::error("bootstrap_rejected reason={}", result.error().message());
    }
    admitted_.pop_front();
    ++installed_index_;
    ++execution;
  }
}

bool Leader::is_membership_changing() const {
  return last_membership_index_ > installed_index_ ||
         context_.sequencer.get_store().get_state().has_membership_change();
}

std::optional<pb::CommandError> Leader::check_credential(const pb::Command& command) const {
  if (command.kind() == pb::Command::MAP || command.credential().empty()) return std::nullopt;
  const std::string key = std::string(kTokenKeyPrefix) + encode_hex(command.credential());
  if (context_.sequencer.get_store().get_installed_reader().find_record(key)) return std::nullopt;
  return make_error(ErrorCode::kUnauthorized, "the bearer token has been revoked or rotated");
}

std::optional<pb::CommandError> Leader::find_reason_to_refuse(const pb::Command& command) const {
  if (auto error = check_credential(command)) return error;
  if (auto error = check_token_lifetime(context_, command)) return error;
  if (auto error = check_token_expiry(context_, command)) return error;
  if (!pb::Command::Kind_IsValid(command.kind()) || command.kind() == pb::Command::BOOTSTRAP ||
      command.kind() == pb::Command::CONTINUE_MIGRATION) {
    return make_error(ErrorCode::kInvalidArgument,
                      fmt::format("command kind {} cannot be submitted", static_cast<int>(command.kind())));
  }
  if (command.kind() == pb::Command::ACTIVATE_MODULE) {
    return is_membership_changing() ? check_membership_change(command) : activations_.check_activation(command);
  }
  if (command.kind() == pb::Command::TRANSFER_LEADER) return check_transfer(command);
  if (affects_quorum(command)) return check_membership_change(command);
  return std::nullopt;
}

std::optional<pb::CommandError> Leader::check_membership_change(const pb::Command& command) const {
  if (is_membership_changing()) return make_error(ErrorCode::kChangeInProgress, "a membership change is in progress");
  if (command.kind() == pb::Command::ADD_MEMBER) {
    const auto& removed_ids = context_.sequencer.get_store().get_state().removed_member_ids();
    if (std::ranges::count(removed_ids, command.member_id()) > 0) {
      return make_error(ErrorCode::kAlreadyExists,
                        fmt::format("member id {} belonged to a removed member; use a new id", command.member_id()));
    }
    if (std::ranges::count_if(context_.core.get_configuration().members(), &pb::PaxosMember::learner) >=
        kMaxLearnerCount) {
      return make_error(
          ErrorCode::kLimitExceeded,
          fmt::format("{} added members have not caught up; start or remove one first", kMaxLearnerCount));
    }
    const auto endpoint = net::parse_member_endpoint(command.member_address());
    if (!endpoint) return make_error(ErrorCode::kInvalidArgument, endpoint.error().message);
  }
  Status status;
  if (is_membership_command(command)) status = context_.core.check_membership_change(to_membership_change(command));
  if (status)
    status = check_remaining_quorum(context_, command, [this](MemberId id) { return !sync_monitor_.is_stalled(id); });
  if (!status) return make_error(status.error().code, status.error().message);
  const auto& members = context_.core.get_configuration().members();
  const auto is_voter = [](const pb::PaxosMember& member) { return !member.learner(); };
  if (command.kind() == pb::Command::REMOVE_MEMBER && !command.is_forced() &&
      is_voter(*context_.find_member(command.member_id())) && std::ranges::count_if(members, is_voter) == 2) {
    return make_error(ErrorCode::kUnsafeChange,
                      fmt::format("without member {}, one disk would hold the only copy of the map; add a member "
                                  "first, or set \"force\": true to proceed",
                                  command.member_id()));
  }
  if (command.kind() == pb::Command::REMOVE_MEMBER && !command.is_forced()) {
    return check_remaining_request_ids(context_, command.member_id());
  }
  return std::nullopt;
}

std::optional<pb::CommandError> Leader::check_transfer(const pb::Command& command) const {
  const MemberId target_id = command.member_id();
  if (target_id == 0 || target_id == context_.member_id) return std::nullopt;
  const pb::PaxosMember* target = context_.find_member(target_id);
  if (target == nullptr) return make_error(ErrorCode::kNotFound, fmt::format("member {} does not exist", target_id));
  const paxos::PeerStatus status = context_.core.get_peer_status(target_id);
  if (target->learner() || !context_.is_reachable(target_id) || !status.is_reachable || status.is_recovering) {
    return make_error(ErrorCode::kUnavailable, fmt::format("member {} is unreachable or catching up", target_id));
  }
  if (sync_monitor_.is_stalled(target_id))
    return make_error(ErrorCode::kUnavailable, fmt::format("member {} does not sync the log to its disk", target_id));
  return std::nullopt;
}

}  // namespace clustermap::replica

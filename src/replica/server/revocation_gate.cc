#include "replica/server/revocation_gate.h"

#include <fmt/ranges.h>

#include "paxos/configuration.h"
#include "protocol/command_patterns.h"

namespace clustermap::replica {
namespace {

constexpr std::chrono::seconds kRecordingTimeout{5};
constexpr std::chrono::milliseconds kRequestInterval{100};
// A confirmed reply waits this long for the sync of `majority_recorded_index`, because the disk may stall.
constexpr std::chrono::milliseconds kIndexSyncTimeout{1000};
// A member of release 0.4 sends no `recorded_index`. It starts to write the files within 200 ms of an installation.
constexpr std::chrono::milliseconds kUnconfirmedRecordingTime{600};

bool may_revoke_credential(pb::Command::Kind kind, std::string_view body) {
  if (kind == pb::Command::MAP) return may_contain_revocation(body);
  return kind == pb::Command::REMOVE_MEMBER || kind == pb::Command::REPAIR || kind == pb::Command::CANCEL;
}

// Also true if `history` lacks the result or the body of the command at `command_index`.
bool may_have_revoked_credential(const store::History& history, CommandIndex command_index) {
  pb::ReplicaRequest request;
  request.mutable_list_results()->set_first_command_index(command_index);
  request.mutable_list_results()->set_limit(1);
  if (history.needs_missing_rows(request)) return true;
  const pb::ReplicaEvent::Results page = history.list_results(request.list_results());
  if (page.results().empty() || page.results(0).command_index() != command_index) return true;
  const pb::CommandResult& result = page.results(0);
  return result.body().empty() || may_revoke_credential(result.kind(), result.body());
}

bool is_applied(const pb::SubmitAnswer& answer) { return answer.has_result() && !answer.result().has_error(); }

pb::CommandError make_timeout_error(const pb::PaxosConfiguration& configuration,
                                    const std::set<MemberId>& confirmed_ids) {
  std::vector<uint32_t> unconfirmed_ids;
  for (const pb::PaxosMember& member : configuration.members()) {
    if (!member.learner() && !confirmed_ids.contains(member.id())) unconfirmed_ids.push_back(member.id());
  }
  return make_error(ErrorCode::kTimeout,
                    fmt::format("the command is in effect, but no majority of the members has written tokens.bin and "
                                "revocations.bin within {} s: members {} have not confirmed it; read health for "
                                "revocations_not_recorded, member_unreachable or an unfinished upgrade, and retry",
                                kRecordingTimeout.count(), fmt::join(unconfirmed_ids, ", ")));
}

}  // namespace

void RevocationGate::submit_commands(pb::ReplicaRequest::Submit submit, SubmitHandler on_reply) {
  std::vector<int> answer_indexes;
  for (int index = 0; index < submit.commands_size(); ++index) {
    const pb::Command& command = submit.commands(index);
    if (may_revoke_credential(command.kind(), command.body())) answer_indexes.push_back(index);
  }
  const bool is_own_removal = std::ranges::all_of(answer_indexes, [&](int index) {
    return submit.commands(index).kind() == pb::Command::REMOVE_MEMBER &&
           submit.commands(index).member_id() == member_id_;
  });
  const bool is_cancellation = std::ranges::all_of(
      answer_indexes, [&](int index) { return submit.commands(index).kind() == pb::Command::CANCEL; });
  if (!answer_indexes.empty()) {
    on_reply = std::bind_front(&RevocationGate::delay_reply, this, std::move(on_reply), is_own_removal, is_cancellation,
                               std::move(answer_indexes));
  }
  node_.submit_commands(std::move(submit), std::move(on_reply));
}

void RevocationGate::delay_reply(const SubmitHandler& on_reply, bool is_own_removal, bool is_cancellation,
                                 std::vector<int> answer_indexes, pb::ReplicaEvent::SubmitReply reply) {
  std::erase_if(answer_indexes,
                [&](int index) { return index >= reply.answers_size() || !is_applied(reply.answers(index)); });
  uint64_t command_index = 0;
  uint64_t epoch = 0;
  for (const int index : answer_indexes) {
    command_index = std::max(command_index, reply.answers(index).result().command_index());
    epoch = std::max(epoch, reply.answers(index).result().epoch());
  }
  if (command_index == 0) return on_reply(std::move(reply));
  if (!is_cancellation && command_index > node_.get_majority_recorded_index())
    revocations_.require_index(command_index);
  delayed_replies_.push_back({std::move(reply), on_reply, std::move(answer_indexes), command_index, epoch,
                              is_own_removal, is_cancellation,
                              net::Clock::now() + kRecordingTimeout + node_.get_slow_disk_margin()});
  if (is_cancellation) delayed_replies_.back().next_request_time = net::Clock::now() + kRequestInterval;
}

bool RevocationGate::try_handle_message(MemberId sender_id, const pb::PeerMessage& message) {
  if (message.has_status() && !delayed_replies_.empty()) status_times_[sender_id] = net::Clock::now();
  if (message.has_status()) raise_majority_index(message.status().majority_recorded_index());
  if (message.has_majority_recorded_index()) {
    raise_majority_index(message.majority_recorded_index());
    return true;
  }
  if (message.has_index_to_record()) {
    requested_indexes_[sender_id] = std::max<CommandIndex>(requested_indexes_[sender_id], message.index_to_record());
    revocations_.require_index(message.index_to_record());
    return true;
  }
  if (message.has_hello_refusal()) handle_refusal(sender_id, message);
  if (message.has_recorded_index()) confirm_index(sender_id, message.recorded_index());
  return message.has_hello_refusal() || message.has_recorded_index();
}

void RevocationGate::confirm_index(MemberId sender_id, CommandIndex recorded_index) {
  for (DelayedReply& delayed : delayed_replies_) {
    if (delayed.command_index <= recorded_index) delayed.confirmed_ids.insert(sender_id);
  }
}

// A removed member gets no other message from its peers.
void RevocationGate::handle_refusal(MemberId sender_id, const pb::PeerMessage& message) {
  if (message.has_refusal_recorded_index()) return confirm_index(sender_id, message.refusal_recorded_index());
  if (message.hello_refusal().code() != ErrorCode::kRevoked) return;
  const auto now = net::Clock::now();
  for (DelayedReply& delayed : delayed_replies_) {
    const auto refusal_time = delayed.refusal_times.try_emplace(sender_id, now).first->second;
    if (delayed.is_own_removal && now >= refusal_time + kUnconfirmedRecordingTime)
      delayed.confirmed_ids.insert(sender_id);
  }
}

void RevocationGate::raise_majority_index(CommandIndex command_index) {
  if (command_index > node_.get_majority_recorded_index()) node_.set_majority_recorded_index(command_index);
}

void RevocationGate::confirm_required_index() {
  if (!node_.has_quorum()) return access_version_.reset();
  if (std::exchange(access_version_, node_.get_access_version()) != node_.get_access_version())
    revocations_.require_installed_index();
  const CommandIndex required_index = revocations_.get_required_index();
  if (!delayed_replies_.empty() || required_index <= node_.get_majority_recorded_index() ||
      required_index > node_.get_store().get_state().installed_command_index())
    return;
  delayed_replies_.push_back({.command_index = required_index,
                              .epoch = node_.get_store().get_installed_epoch(),
                              .deadline = net::Clock::now() + kRecordingTimeout});
}

void RevocationGate::send_due_messages() {
  confirm_required_index();
  std::erase_if(requested_indexes_, [this](const auto& request) {
    if (revocations_.get_recorded_index() < request.second) return false;
    pb::PeerMessage message;
    message.set_recorded_index(revocations_.get_recorded_index());
    peers_.send_message(request.first, message);
    return true;
  });
  delayed_replies_.remove_if([this](DelayedReply& delayed) { return try_send_reply(delayed); });
}

void RevocationGate::confirm_other_releases(DelayedReply& delayed, net::Clock::time_point now) const {
  const pb::ReplicaStatus status = node_.get_status();
  const auto own_status = std::ranges::find(status.members(), member_id_, &pb::ReplicaStatus::Member::id);
  const std::string own_module = own_status == status.members().end() ? "" : own_status->offered_module();
  const auto can_confirm = [&](MemberId id) {
    const auto member = std::ranges::find(status.members(), id, &pb::ReplicaStatus::Member::id);
    return member != status.members().end() && member->reachable() && member->offered_module() == own_module &&
           member->epoch() >= delayed.epoch;
  };
  // A member of release 0.4 does not report a failed write, so it counts only if a majority needs it.
  if (paxos::has_majority(node_.get_core().get_configuration(), can_confirm)) return delayed.installation_times.clear();
  for (const auto& member : status.members()) {
    if (!member.reachable() || member.offered_module().empty() || member.offered_module() == own_module ||
        member.epoch() < delayed.epoch) {
      delayed.installation_times.erase(member.id());
      continue;
    }
    const auto installation_time = delayed.installation_times.try_emplace(member.id(), now).first->second;
    // Only a later message shows that the member has not crashed before its write.
    const auto status_time = status_times_.find(member.id());
    if (status_time != status_times_.end() && status_time->second >= installation_time + kUnconfirmedRecordingTime)
      delayed.confirmed_ids.insert(member.id());
  }
}

void RevocationGate::lower_cancellation_index(DelayedReply& delayed, net::Clock::time_point now) {
  if (!delayed.is_cancellation || node_.get_store().get_state().installed_command_index() < delayed.command_index)
    return;
  delayed.is_cancellation = false;
  delayed.command_index = std::min(delayed.command_index, node_.get_credential_change_index());
  delayed.next_request_time = now;
  if (delayed.command_index <= node_.get_majority_recorded_index()) return;
  for (const int index : std::vector(delayed.answer_indexes))
    check_cancelled_command(delayed.reply.answers(index).result().command_index());
}

void RevocationGate::check_cancelled_command(CommandIndex command_index) {
  const auto may_be_revocation = std::make_shared<bool>(true);
  const auto read_command = [command_index, may_be_revocation](const store::History& history) {
    *may_be_revocation = may_have_revoked_credential(history, command_index);
  };
  host_.read_history(node_.get_store().get_history(), read_command, [this, command_index, may_be_revocation] {
    if (*may_be_revocation) return;
    for (DelayedReply& delayed : delayed_replies_) {
      const auto has_command = [&](int index) {
        return delayed.reply.answers(index).result().command_index() == command_index;
      };
      if (std::erase_if(delayed.answer_indexes, has_command) > 0 && delayed.answer_indexes.empty())
        delayed.deadline = net::Clock::now();
    }
  });
}

void RevocationGate::collect_confirmations(DelayedReply& delayed, net::Clock::time_point now) {
  lower_cancellation_index(delayed, now);
  if (now >= delayed.next_request_time) confirm_other_releases(delayed, now);
  if (revocations_.get_recorded_index() >= delayed.command_index) delayed.confirmed_ids.insert(member_id_);
  const auto is_confirmed = [&](MemberId id) { return delayed.confirmed_ids.contains(id); };
  pb::PeerMessage message;
  if (delayed.command_index <= node_.get_majority_recorded_index() ||
      paxos::has_majority(node_.get_core().get_configuration(), is_confirmed)) {
    delayed.answer_indexes.clear();
    raise_majority_index(delayed.command_index);
    delayed.batch_sequence = node_.get_majority_index_sequence();
    delayed.deadline = std::min(delayed.deadline, now + kIndexSyncTimeout);
    message.set_majority_recorded_index(delayed.command_index);
    for (const pb::PaxosMember& peer : node_.get_core().get_peers()) peers_.send_message(peer.id(), message);
  } else if (now >= delayed.next_request_time) {
    delayed.next_request_time = now + kRequestInterval;
    revocations_.require_index(delayed.command_index);
    message.set_index_to_record(delayed.command_index);
    for (const pb::PaxosMember& peer : node_.get_core().get_peers()) {
      if (is_confirmed(peer.id())) continue;
      peers_.send_message(peer.id(), message);
      peers_.shorten_retry_delay(peer.id());
    }
  }
}

bool RevocationGate::try_send_reply(DelayedReply& delayed) {
  const auto now = net::Clock::now();
  if (!delayed.batch_sequence) collect_confirmations(delayed, now);
  const bool is_synced = delayed.batch_sequence && *delayed.batch_sequence <= node_.get_synced_sequence();
  if (!is_synced && now < delayed.deadline) return false;
  for (const int index : delayed.answer_indexes) {
    *delayed.reply.mutable_answers(index)->mutable_unknown() =
        make_timeout_error(node_.get_core().get_configuration(), delayed.confirmed_ids);
  }
  if (delayed.on_reply) delayed.on_reply(std::move(delayed.reply));
  return true;
}

}  // namespace clustermap::replica

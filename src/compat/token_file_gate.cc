#include "compat/token_file_gate.h"

#include <fmt/ranges.h>

#include "base/error_code.h"
#include "compat/command_traits.h"

namespace clustermap::compat {
namespace {

constexpr std::chrono::seconds kRecordingTimeout{5};
constexpr std::chrono::milliseconds kRequestInterval{100};
constexpr std::chrono::milliseconds kOverdueTime{200};

// The answer to a cancellation may be the result of a revocation.
bool may_revoke_credential(const pb::Command& command) {
  if (command.kind() == pb::Command::MAP) return may_contain_revocation(command.body());
  return command.kind() == pb::Command::REMOVE_MEMBER || command.kind() == pb::Command::REPAIR ||
         command.kind() == pb::Command::CANCEL;
}

}  // namespace

TokenFileGate::ReplyHandler TokenFileGate::delay_reply(const pb::ReplicaRequest::Submit& submit,
                                                       std::chrono::microseconds extra_timeout, ReplyHandler on_reply) {
  std::vector<int> indexes;
  for (int index = 0; index < submit.commands_size(); ++index) {
    if (may_revoke_credential(submit.commands(index))) indexes.push_back(index);
  }
  if (indexes.empty()) return on_reply;
  return [=, this](pb::ReplicaEvent::SubmitReply reply) {
    DelayedReply delayed{std::move(reply), on_reply, {}, 0, Clock::now() + kRecordingTimeout + extra_timeout};
    for (const int index : indexes) {
      if (index >= delayed.reply.answers_size()) break;
      const pb::SubmitAnswer& answer = delayed.reply.answers(index);
      if (!answer.has_result() || answer.result().has_error()) continue;
      delayed.answer_indexes.push_back(index);
      delayed.command_index = std::max<uint64_t>(delayed.command_index, answer.result().command_index());
    }
    if (delayed.answer_indexes.empty()) return on_reply(std::move(delayed.reply));
    required_index_ = std::max(required_index_, delayed.command_index);
    delayed_replies_.push_back(std::move(delayed));
  };
}

bool TokenFileGate::try_handle_message(MemberId sender_id, const pb::PeerMessage& message) {
  if (message.has_index_to_record()) {
    Request& request = requests_.try_emplace(sender_id, Request{0, Clock::now(), {}}).first->second;
    request.command_index = std::max<uint64_t>(request.command_index, message.index_to_record());
    request.last_time = Clock::now();
    required_index_ = std::max(required_index_, request.command_index);
    return true;
  }
  // A removed member gets only refusals from its peers.
  if (!message.has_recorded_index() && !message.has_hello_refusal()) return false;
  recorded_indexes_[sender_id] = std::max(message.recorded_index(), message.refusal_recorded_index());
  return true;
}

bool TokenFileGate::has_overdue_request() const {
  return std::ranges::any_of(requests_,
                             [](const auto& entry) { return Clock::now() >= entry.second.first_time + kOverdueTime; });
}

void TokenFileGate::send_due_messages(const pb::PaxosConfiguration& configuration, CommandIndex recorded_index) {
  std::erase_if(requests_, [&](const auto& entry) {
    if (recorded_index < entry.second.command_index) return Clock::now() >= entry.second.last_time + kRecordingTimeout;
    pb::PeerMessage message;
    message.set_recorded_index(recorded_index);
    send_message_(entry.first, message);
    return true;
  });
  delayed_replies_.remove_if([&](DelayedReply& delayed) {
    recorded_indexes_[member_id_] = recorded_index;
    return try_send_reply(delayed, configuration);
  });
}

bool TokenFileGate::try_send_reply(DelayedReply& delayed, const pb::PaxosConfiguration& configuration) {
  std::vector<MemberId> unconfirmed_ids;
  size_t confirmed_count = 0;
  for (const pb::PaxosMember& member : configuration.members()) {
    if (member.learner()) continue;
    if (recorded_indexes_[member.id()] >= delayed.command_index) {
      ++confirmed_count;
    } else {
      unconfirmed_ids.push_back(member.id());
    }
  }
  if (confirmed_count <= unconfirmed_ids.size()) {
    if (Clock::now() < delayed.deadline) {
      if (Clock::now() < delayed.next_request_time) return false;
      delayed.next_request_time = Clock::now() + kRequestInterval;
      pb::PeerMessage message;
      message.set_index_to_record(delayed.command_index);
      for (const MemberId id : unconfirmed_ids) send_message_(id, message);
      return false;
    }
    for (const int index : delayed.answer_indexes) {
      pb::CommandError& error = *delayed.reply.mutable_answers(index)->mutable_unknown();
      error.set_code(get_name(ErrorCode::kTimeout));
      error.set_retryable(true);
      error.set_message(
          fmt::format("the command is in effect, but members {} have not confirmed that they wrote it to "
                      "tokens.bin; read health for revocations_not_recorded or member_unreachable, and retry",
                      fmt::join(unconfirmed_ids, ", ")));
    }
  }
  delayed.on_reply(std::move(delayed.reply));
  return true;
}

}  // namespace clustermap::compat

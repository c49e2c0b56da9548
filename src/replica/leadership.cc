#include "replica/leadership.h"

#include <fmt/core.h>

namespace clustermap::replica {
namespace {

constexpr Duration kLeaderTransferInterval = std::chrono::milliseconds(100);

bool acknowledges_removal(const pb::SubmitAnswer& answer) { return is_applied_removal(answer.result()); }

}  // namespace

// If an even number of voters remains, each majority of them is also a majority of the previous configuration.
bool may_need_removed_member(const Context& context) {
  const pb::Command& change = context.sequencer.get_store().get_state().membership_change();
  if (change.kind() != pb::Command::REMOVE_MEMBER) return false;
  const auto is_remaining_voter = [&](const pb::PaxosMember& member) {
    return !member.learner() && member.id() != change.member_id();
  };
  return std::ranges::count_if(context.core.get_configuration().members(), is_remaining_voter) % 2 == 1;
}

void Leadership::update_ballot() {
  const bool is_new_ballot = std::exchange(ballot_, context_.core.get_ballot()) != context_.core.get_ballot();
  if (is_new_ballot) command_runner_.repeat_reports();
  if (std::exchange(elected_ballot_, context_.core.get_elected_ballot()) < context_.core.get_elected_ballot()) {
    ++ballot_change_count_;
  } else if (is_new_ballot) {
    ++ballot_renewal_count_;
  }
  if (context_.core.get_leader_id() != context_.member_id) return stop_leader();
  last_led_ballot_ = ballot_;
  if (std::exchange(first_led_ballot_, elected_ballot_) != elected_ballot_) {
    stop_leader();
    last_attempts_.clear();
  }
}

void Leadership::start_leader(bool may_start) {
  if (context_.core.get_state() != paxos::State::kLeader || !context_.core.is_ballot_established()) return;
  // It would take the retry of an applied command for a new one.
  if (context_.sequencer.get_store().get_history().lacks_request_ids()) return transfer_to_complete_member();
  if (!leader_ && !may_start) return;
  if (!leader_) leader_.emplace(context_, std::bind_front(&Leadership::handle_leader_reply, this));
  leader_->get_proposer().finish_renewal();
}

void Leadership::stop_leader() {
  leader_.reset();
  request_lookup_.cancel_lookups();
}

void Leadership::handle_forward(MemberId origin_id, pb::Forward forward) {
  update_ballot();
  // Only the process that led the ballot knows whether it has seen this attempt: a duplicate of a declined attempt must
  // not be admitted, and a duplicate of an admitted one must not be declined.
  if (forward.ballot() < first_led_ballot_ || forward.ballot() > last_led_ballot_) return;
  uint64_t& last_attempt = last_attempts_[forward.session()];
  if (forward.attempt() <= last_attempt) return;
  last_attempt = forward.attempt();

  if (!leader_) return admit_forward(origin_id, std::move(forward), nullptr);
  request_lookup_.add_forward(origin_id, std::move(forward));
}

void Leadership::handle_installation(const Installation& installation) {
  request_lookup_.handle_installation(installation);
  if (leader_) leader_->handle_installation(installation);
}

void Leadership::check_request_lookups() {
  const Duration delay = request_lookup_.get_delay();
  if (delay >= context_.settings.paxos.election_timeout) transfer_to_complete_member();
  if (delay >= context_.settings.result_timeout) request_lookup_.cancel_lookups();
}

void Leadership::admit_forward(MemberId origin_id, pb::Forward forward, const RecordedResults* results) {
  if (results != nullptr) update_ballot();
  std::optional<pb::CommandError> reason;
  if (!leader_) {
    reason = make_no_quorum_error(origin_id);
  } else if (results == nullptr) {
    reason = make_error(
        ErrorCode::kUnavailable,
        fmt::format("the disk of member {} has not answered the lookup of a request id", context_.member_id));
  } else {
    reason = leader_->find_reason_to_decline(forward.submit(), *results);
    if (!reason) return leader_->handle_forward(origin_id, std::move(forward), *results);
  }
  pb::ForwardReply reply;
  reply.set_session(forward.session());
  reply.set_attempt(forward.attempt());
  *reply.mutable_declined() = std::move(*reason);
  send_forward_reply(origin_id, std::move(reply));
}

void Leadership::handle_leader_reply(MemberId origin_id, pb::ForwardReply reply) {
  if (may_need_removed_member(context_) && std::ranges::any_of(reply.reply().answers(), acknowledges_removal)) {
    deferred_replies_.push_back({origin_id, std::move(reply), context_.now});
  } else {
    send_forward_reply(origin_id, std::move(reply));
  }
}

void Leadership::send_deferred_replies() {
  if (may_need_removed_member(context_)) {
    // The origin repeats an unanswered attempt, or reports the outcome as unknown.
    std::erase_if(deferred_replies_, [this](const DeferredReply& deferred) {
      return context_.now - deferred.deferral_time >= context_.settings.result_timeout + context_.slow_disk_margin;
    });
    return;
  }
  for (DeferredReply& deferred : std::exchange(deferred_replies_, {}))
    send_forward_reply(deferred.origin_id, std::move(deferred.reply));
}

void Leadership::send_forward_reply(MemberId origin_id, pb::ForwardReply reply) {
  if (origin_id == context_.member_id) return forwarder_.add_reply(std::move(reply));
  pb::PeerMessage message;
  *message.mutable_forward_reply() = std::move(reply);
  context_.host.send_to_peer(origin_id, message);
}

void Leadership::transfer_to_complete_member() {
  if (context_.now < next_transfer_time_) return;
  next_transfer_time_ = context_.now + kLeaderTransferInterval;
  const MemberId successor_id = context_.core.find_successor([this](MemberId peer_id) {
    return context_.members.get_status(peer_id).executes_commands() &&
           !context_.members.get_status(peer_id).lacks_request_ids();
  });
  if (successor_id != 0) std::ignore = context_.core.transfer_leadership(successor_id);
}

}  // namespace clustermap::replica

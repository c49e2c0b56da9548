#include "paxos/recovery.h"

#include <algorithm>
#include <utility>

namespace clustermap::paxos {

Recovery::Recovery(Context& context) : context_(context) { start_round(); }

void Recovery::start_round() {
  nonce_ = context_.random();
  request_time_ = kDistantPast;
  round_time_ = context_.now;
  round_ticket_ = context_.log_ticket;
  previous_replies_ = std::exchange(replies_, {});
}

void Recovery::send_requests() {
  if (!context_.poll_heartbeat(request_time_)) return;
  for (const pb::PaxosMember& peer : context_.get_peers()) {
    context_.queue_message(peer.id()).mutable_recover()->set_nonce(nonce_);
  }
}

void Recovery::handle_reply(MemberId sender_id, const pb::PaxosMessage& message) {
  const pb::PaxosMessage::RecoverReply& body = message.recover_reply();
  if (body.nonce() != nonce_ || !body.durable()) return;
  Reply reply{body.run_id(), body.intact(), !message.recovering(), body.reaches_majority(), message.last_position()};
  reply.has_lost_data = message.lost_data();
  reply.is_founder = body.is_founder();
  const auto sync_position = std::ranges::find(message.sync_positions(), sender_id, &pb::SyncPosition::member_id);
  if (sync_position != message.sync_positions().end()) reply.sync_position = *sync_position;
  if (const auto* replaced_position = find_replaced_position(message.replaced_positions(), reply.sync_position))
    reply.replaced_position = *replaced_position;
  const auto earlier = replies_.find(sender_id);
  if (earlier != replies_.end() && earlier->second.is_voting == reply.is_voting &&
      earlier->second.run_id == reply.run_id && is_ahead(reply.last_position, earlier->second.last_position)) {
    reply.last_position = earlier->second.last_position;
  }
  replies_[sender_id] = std::move(reply);
}

const Recovery::Reply* Recovery::find_adopted_reply(MemberId peer_id) const {
  const auto reply = replies_.find(peer_id);
  if (reply == replies_.end()) return nullptr;
  return is_ahead(reply->second.last_position, context_.get_log().get_last_position()) ? nullptr : &reply->second;
}

bool Recovery::has_voting_majority() const {
  return has_majority(context_.get_configuration(), [&](MemberId member_id) {
    const Reply* reply = find_adopted_reply(member_id);
    return reply != nullptr && reply->is_voting;
  });
}

bool Recovery::may_have_lost_data(MemberId member_id) const {
  if (member_id == context_.member_id) return context_.acceptor.has_lost_data();
  const auto found = replies_.find(member_id);
  if (found == replies_.end()) return false;
  const Reply& reply = found->second;
  if (reply.has_lost_data || reply.is_voting) return reply.has_lost_data;
  // The peer may have replied before it saw the sync position that exposes its loss. Its next reply decides.
  const pb::SyncPosition* replaced_position = context_.acceptor.find_replaced_position(member_id);
  return is_ahead(context_.acceptor.get_sync_position(member_id), reply.sync_position) ||
         (replaced_position != nullptr && reply.replaced_position &&
          is_ahead(*replaced_position, *reply.replaced_position));
}

bool Recovery::has_replied(MemberId member_id) const {
  return member_id == context_.member_id || find_adopted_reply(member_id) != nullptr;
}

bool Recovery::has_majority_without_loss() const {
  return has_majority(context_.get_configuration(),
                      [&](MemberId voter_id) { return has_replied(voter_id) && !may_have_lost_data(voter_id); });
}

// Half of the voters can promote a learner, and then be a majority with it.
bool Recovery::needs_reply(const pb::PaxosMember& member) const {
  return !member.learner() || !has_majority_without_loss();
}

bool Recovery::has_complete_replies() const {
  const auto is_missing = [&](const pb::PaxosMember& member) {
    return !has_replied(member.id()) && needs_reply(member);
  };
  return std::ranges::none_of(context_.get_configuration().members(), is_missing) &&
         !context_.has_majority_lost_data([&](MemberId voter_id) { return may_have_lost_data(voter_id); });
}

bool Recovery::has_peer_restarted() const {
  return std::ranges::any_of(replies_, [&](const auto& reply) {
    const auto previous = previous_replies_.find(reply.first);
    const pb::PaxosMember* member = find_member(context_.get_configuration(), reply.first);
    return member != nullptr && needs_reply(*member) &&
           (previous == previous_replies_.end() || previous->second.run_id != reply.second.run_id);
  });
}

bool Recovery::has_founding_majority() const {
  const pb::PaxosPosition last_position = context_.get_log().get_last_position();
  const bool has_founder = context_.acceptor.is_founder() || std::ranges::any_of(replies_, [&](const auto& reply) {
                             return reply.second.is_founder &&
                                    reply.second.last_position.hash() == last_position.hash() &&
                                    reply.second.last_position.index() == last_position.index();
                           });
  return has_founder && !context_.acceptor.has_lost_data() && has_majority_without_loss();
}

bool Recovery::has_intact_reply(MemberId peer_id) const {
  const Reply* reply = find_adopted_reply(peer_id);
  return reply != nullptr && reply->is_intact;
}

bool Recovery::has_bare_majority() const {
  if (has_founding_majority()) return true;
  if (!context_.acceptor.is_intact()) return false;
  // Under a partial partition, a single peer may be this member's only link to a majority.
  const bool has_indirect_majority = std::ranges::any_of(
      replies_, [](const auto& reply) { return reply.second.is_voting && reply.second.reaches_majority; });
  return has_indirect_majority || has_majority(context_.get_configuration(), [&](MemberId member_id) {
           const auto reply = replies_.find(member_id);
           return member_id == context_.member_id || (reply != replies_.end() && reply->second.is_intact);
         });
}

bool Recovery::poll_bare_majority() {
  if (!has_bare_majority()) return false;
  if (!bare_majority_time_) bare_majority_time_ = context_.now;
  return context_.now - *bare_majority_time_ >= context_.settings.recovery_timeout &&
         std::ranges::all_of(replies_, [&](const auto& reply) { return find_adopted_reply(reply.first) != nullptr; });
}

bool Recovery::has_further_member() const {
  return !has_majority(context_.get_configuration(), [&](MemberId voter_id) { return !has_intact_reply(voter_id); });
}

bool Recovery::is_listening() const {
  if (phase_ != Phase::kProbing || !context_.acceptor.is_rebooted() || !context_.acceptor.is_intact()) return false;
  return listening_start_time_ && (context_.settings.waits_for_further_member ||
                                   context_.now - *listening_start_time_ < context_.settings.listening_time);
}

void Recovery::confirm_log_reads() {
  const auto has_log = [&](MemberId voter_id) {
    return voter_id == context_.member_id ? context_.acceptor.is_intact() : has_intact_reply(voter_id);
  };
  if (confirmed_ticket_ == context_.log_ticket || !has_majority(context_.get_configuration(), has_log)) return;
  if (confirmed_ticket_ < round_ticket_) context_.effects.confirmed_log_ticket = confirmed_ticket_ = round_ticket_;
  // A slower peer needs the time to answer, because its reply may end the listening.
  if (round_ticket_ < context_.log_ticket && !context_.is_recent(round_time_)) start_round();
}

bool Recovery::poll_first_round() {
  const bool has_replies = has_voting_majority() || has_complete_replies() || poll_bare_majority();
  if (!listening_start_time_ && (has_replies || has_bare_majority())) listening_start_time_ = context_.now;
  if (!context_.is_recovery_blocked && (!is_listening() || has_further_member())) return has_replies;
  confirm_log_reads();
  return false;
}

bool Recovery::advance_rounds() {
  if (phase_ == Phase::kSyncingSyncPosition) {
    // The first round makes the peers sync the sync position that the next incarnation is derived from.
    if (!context_.acceptor.are_incarnations_durable()) return false;
    phase_ = Phase::kProbing;
  }
  // The log of a peer that has stopped answering cannot be adopted.
  std::erase_if(replies_, [&](const auto& reply) {
    return !context_.is_recent(context_.peers[reply.first].reply_time) && find_adopted_reply(reply.first) == nullptr;
  });
  if (phase_ == Phase::kProbing && poll_first_round()) {
    if (has_voting_majority() || has_complete_replies()) context_.acceptor.record_full_round(/*is_second_round=*/false);
    if (has_voting_majority()) context_.may_hide_rollback = false;
    context_.acceptor.start_incarnation();
    phase_ = Phase::kSyncingIncarnation;
  }
  if (phase_ == Phase::kSyncingIncarnation && context_.acceptor.are_incarnations_durable()) {
    phase_ = Phase::kAnnouncing;
    start_round();
  }
  if (phase_ == Phase::kAnnouncing) {
    // Replies from suspect members are complete only if no member lost its disk while the round collected them.
    if (has_voting_majority() || (has_complete_replies() && !has_peer_restarted())) {
      context_.acceptor.record_full_round(/*is_second_round=*/true);
      return true;
    }
    if (poll_bare_majority()) return true;
    if (has_complete_replies()) start_round();
  }
  send_requests();
  return false;
}

}  // namespace clustermap::paxos

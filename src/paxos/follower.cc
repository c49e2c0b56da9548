#include "paxos/follower.h"

#include <algorithm>

namespace clustermap::paxos {

Follower::Follower(Context& context, Duration timeout) : context_(context) { schedule_pre_vote(timeout); }

MemberId Follower::get_proposer_id() const { return paxos::get_proposer_id(context_.acceptor.get_promised_ballot()); }

MemberId Follower::get_leader_id() const {
  return has_leader_ && context_.is_recent(contact_time_) ? get_proposer_id() : 0;
}

bool Follower::can_grant_pre_vote() const {
  // The last heartbeat may have reached this member but not the one that asks.
  return !context_.is_recent(contact_time_ - 2 * context_.settings.heartbeat_interval);
}

void Follower::schedule_pre_vote(Duration timeout) {
  // Members start in the order of precedence, so that there is usually one candidate.
  const auto rank = std::ranges::count_if(context_.get_configuration().members(), [&](const pb::PaxosMember& member) {
    return context_.has_precedence(member.id()) && member.id() != get_proposer_id();
  });
  pre_vote_time_ = context_.now + timeout + rank * context_.settings.heartbeat_interval / 2;
}

void Follower::record_proposer_contact() {
  contact_time_ = context_.now;
  pre_vote_.reset();
  schedule_pre_vote(context_.settings.election_timeout);
}

void Follower::handle_partial_message(MemberId peer_id) {
  if (peer_id == get_leader_id()) record_proposer_contact();
}

void Follower::handle_peer_loss(MemberId peer_id) {
  if (peer_id != get_proposer_id() || !context_.is_recent(contact_time_)) return;
  contact_time_ = kDistantPast;
  schedule_pre_vote(Duration::zero());
}

void Follower::handle_renewal() {
  phase_one_timer_ = {};
  is_promise_due_ = false;
  match_index_ = 0;
  is_reply_due_ = false;
  reply_.Clear();
  durable_indexes_.clear();
}

void Follower::handle_prepare() {
  phase_one_timer_.record_wait(context_);
  if (!phase_one_timer_.has_expired(context_)) record_proposer_contact();
  is_promise_due_ = true;
  if (!context_.acceptor.is_promise_durable()) context_.queue_message(get_proposer_id()).mutable_promise();
}

bool Follower::handle_accept(pb::PaxosMessage& message) {
  record_proposer_contact();
  has_leader_ = true;
  pb::PaxosMessage::Accept& accept = *message.mutable_accept();
  shares_votes_ = accept.shares_votes();
  is_late_voter_ = accept.is_late_voter();
  pb::PaxosMessage::Segment& segment = *accept.mutable_segment();
  // Rewinds and leader changes reopen the leader's window, so it alone does not bound the queue of a stalled disk.
  const bool drops_entries = context_.is_publication_backlogged ||
                             context_.acceptor.get_unsynced_bytes() >= context_.settings.max_unsynced_bytes;
  if (drops_entries) {
    segment.clear_entries();
    accept.clear_tentative_segment();
  }
  context_.acceptor.accept_tentative_entries(segment.previous_index(), segment.previous_hash());
  const Acceptor::MergeResult result = context_.acceptor.merge_segment(segment);
  if (result == Acceptor::MergeResult::kContradictsChosenEntry) return false;
  if (result == Acceptor::MergeResult::kMerged) {
    match_index_ = std::max<LogIndex>(match_index_, segment.previous_index() + segment.entries_size());
    context_.acceptor.advance_commit_index(std::min<LogIndex>(match_index_, message.commit_position().index()));
    if (accept.has_tentative_segment()) context_.acceptor.add_tentative_entries(*accept.mutable_tentative_segment());
  } else {
    context_.request_snapshot(get_proposer_id(), segment);
  }
  if (context_.acceptor.get_commit_index() >= message.commit_position().index()) caught_up_time_ = context_.now;

  reply_.set_generation(accept.generation());
  // A mismatch makes the leader resend its window at once. The first heartbeat after the backlog reports it.
  reply_.set_mismatch(result == Acceptor::MergeResult::kMismatch && !drops_entries);
  is_reply_due_ = is_reply_due_ || reply_.mismatch() || accept.heartbeat_round() > reply_.heartbeat_round();
  reply_.set_heartbeat_round(std::max(reply_.heartbeat_round(), accept.heartbeat_round()));
  return true;
}

void Follower::handle_accepted(MemberId sender_id, const pb::PaxosMessage::Accepted& accepted) {
  LogIndex& durable_index = durable_indexes_[sender_id];
  durable_index = std::max<LogIndex>(durable_index, accepted.durable_index());
}

// Only the leader commits the first entry of its ballot. A shorter log has not been accepted in this ballot.
bool Follower::can_learn_from_followers() const {
  const pb::PaxosPosition commit_position = context_.get_log().get_position(context_.acceptor.get_commit_index());
  return shares_votes_ && commit_position.ballot() == context_.acceptor.get_promised_ballot();
}

bool Follower::reaches_follower_majority() const {
  return has_majority(context_.get_configuration(), [&](MemberId voter_id) {
    return voter_id != get_proposer_id() && context_.is_reachable(voter_id);
  });
}

void Follower::share_vote(LogIndex durable_index) {
  durable_indexes_[context_.member_id] = durable_index;
  if (!can_learn_from_followers() || durable_index <= context_.acceptor.get_commit_index()) return;
  for (const pb::PaxosMember& peer : context_.get_peers()) {
    if (peer.id() == get_proposer_id()) continue;
    context_.queue_message(peer.id()).mutable_accepted()->set_durable_index(durable_index);
  }
}

void Follower::advance_commit_index() {
  if (!can_learn_from_followers()) return;
  const LogIndex chosen_index =
      find_majority_index(context_.get_configuration(), [&](MemberId voter_id) { return durable_indexes_[voter_id]; });
  context_.acceptor.advance_commit_index(std::min(chosen_index, match_index_));
}

void Follower::handle_pre_vote_reply(MemberId sender_id, const pb::PaxosMessage& message) {
  if (pre_vote_) pre_vote_->handle_reply(sender_id, message);
}

void Follower::send_messages() {
  if (is_promise_due_ && context_.acceptor.is_promise_durable()) {
    is_promise_due_ = false;
    context_.queue_message(get_proposer_id()).mutable_promise()->set_durable(true);
  }
  // Covers the tentative entries that have been accepted since the last Accept.
  const pb::PaxosPosition last = context_.get_log().get_last_position();
  if (has_leader_ && last.ballot() == context_.acceptor.get_promised_ballot()) match_index_ = last.index();
  const LogIndex durable_index = std::min(match_index_, context_.acceptor.get_durable_index());
  // The next heartbeat may be queued behind entries.
  const bool is_heartbeat_late = has_leader_ && contact_time_ - reply_time_ >= 2 * context_.settings.heartbeat_interval;
  const bool has_new_vote = durable_index > reply_.durable_index();
  if (is_reply_due_ || is_heartbeat_late || has_new_vote) {
    reply_time_ = context_.now;
    is_reply_due_ = false;
    reply_.set_durable_index(durable_index);
    reply_.set_send_time_ms(context_.now / std::chrono::milliseconds(1));
    reply_.set_takes_tentative_entries(true);
    reply_.set_counts_votes(can_learn_from_followers() && reaches_follower_majority());
    *context_.queue_message(get_proposer_id()).mutable_accepted() = reply_;
  }
  if (has_new_vote) share_vote(durable_index);
  advance_commit_index();
  if (!pre_vote_ && context_.now >= pre_vote_time_) pre_vote_.emplace(context_);
  if (pre_vote_) pre_vote_->send_requests();
}

}  // namespace clustermap::paxos

#include "paxos/election.h"

namespace clustermap::paxos {
namespace {

// Whether `voter_id` has voted and its log is not ahead of `log`.
bool is_vote_adopted(const Votes& votes, MemberId voter_id, const Log& log) {
  const auto vote = votes.find(voter_id);
  return vote != votes.end() && !is_ahead(vote->second, log.get_last_position());
}

}  // namespace

void PreVote::send_requests() {
  if (!context_.poll_heartbeat(request_time_)) return;
  for (const pb::PaxosMember& peer : context_.get_peers()) {
    pb::PaxosMessage::PreVote& request = *context_.queue_message(peer.id()).mutable_pre_vote();
    request.set_nonce(nonce_);
    request.set_is_time_limited(is_time_limited_);
  }
}

void PreVote::handle_reply(MemberId sender_id, const pb::PaxosMessage& message) {
  if (message.pre_vote_reply().nonce() != nonce_) return;
  if (message.pre_vote_reply().granted()) {
    votes_[sender_id] = message.last_position();
  } else {
    votes_.erase(sender_id);
  }
}

bool PreVote::has_succeeded() const {
  return is_voter(context_.get_configuration(), context_.member_id) && !context_.is_disk_backlogged() &&
         has_majority(context_.get_configuration(), [&](MemberId voter_id) {
           return voter_id == context_.member_id ||
                  (context_.is_reachable(voter_id) && is_vote_adopted(votes_, voter_id, context_.get_log()));
         });
}

void Candidate::send_requests() {
  timer_.record_wait(context_);
  if (!context_.poll_heartbeat(request_time_)) return;
  for (const pb::PaxosMember& peer : context_.get_peers()) context_.queue_message(peer.id()).mutable_prepare();
}

void Candidate::handle_promise(MemberId sender_id, const pb::PaxosMessage& message) {
  record_reply(sender_id);
  if (message.promise().durable()) promises_[sender_id] = message.last_position();
}

bool Candidate::has_succeeded() const {
  return has_majority(context_.get_configuration(), [&](MemberId voter_id) {
    if (voter_id == context_.member_id) return context_.acceptor.is_promise_durable();
    return is_vote_adopted(promises_, voter_id, context_.get_log());
  });
}

bool Candidate::reaches_majority() const {
  return has_majority(context_.get_configuration(), [&](MemberId voter_id) {
    const auto reply_time = reply_times_.find(voter_id);
    return voter_id == context_.member_id ||
           context_.is_recent(reply_time == reply_times_.end() ? start_time_ : reply_time->second);
  });
}

}  // namespace clustermap::paxos

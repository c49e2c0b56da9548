#pragma once

#include <map>
#include <optional>

#include "paxos/election.h"

namespace clustermap::paxos {

// Answers the proposer of the promised ballot, and starts a pre-vote when there is none. Lives for one ballot
// and its renewals.
class Follower {
 public:
  // Without a message from the proposer, the pre-vote starts after `timeout`.
  Follower(Context& context, Duration timeout);

  MemberId get_leader_id() const;
  // Whether the commit index has recently been level with the leader's.
  bool is_caught_up() const { return context_.is_recent(caught_up_time_); }
  bool is_late_voter() const { return is_late_voter_; }
  bool can_grant_pre_vote() const;
  bool has_won_pre_vote() const { return pre_vote_ && pre_vote_->has_succeeded(); }

  // The proposer has renewed its ballot, and still counts as the leader.
  void handle_renewal();
  void handle_prepare();
  // Returns false if the leader tried to replace a chosen entry.
  [[nodiscard]] bool handle_accept(pb::PaxosMessage& message);
  void handle_accepted(MemberId sender_id, const pb::PaxosMessage::Accepted& accepted);
  // Discards the acceptances of an earlier incarnation of `peer_id`.
  void void_votes(MemberId peer_id) { durable_indexes_.erase(peer_id); }
  void handle_pre_vote_reply(MemberId sender_id, const pb::PaxosMessage& message);
  void handle_partial_message(MemberId peer_id);
  // Skips the election timeout if `peer_id` is the proposer.
  void handle_peer_loss(MemberId peer_id);
  // The log changed other than through handle_accept().
  void reset_match_index() { match_index_ = 0; }
  void send_messages();

 private:
  MemberId get_proposer_id() const;
  void schedule_pre_vote(Duration timeout);
  void record_proposer_contact();
  // Whether the votes of the followers may choose entries without the leader's notice.
  bool can_learn_from_followers() const;
  bool reaches_follower_majority() const;
  void share_vote(LogIndex durable_index);
  void advance_commit_index();

  Context& context_;
  Duration contact_time_ = kDistantPast;
  Duration caught_up_time_ = kDistantPast;
  Duration pre_vote_time_{};
  std::optional<PreVote> pre_vote_;

  PhaseOneTimer phase_one_timer_;
  bool is_promise_due_ = false;  // A Prepare awaits the durable promise.
  bool has_leader_ = false;      // The proposer has finished phase 1.
  LogIndex match_index_ = 0;     // The log in memory equals the leader's up to here.
  bool is_reply_due_ = false;
  Duration reply_time_ = kDistantPast;
  pb::PaxosMessage::Accepted reply_;
  bool shares_votes_ = false;
  bool is_late_voter_ = false;
  std::map<MemberId, LogIndex> durable_indexes_;  // Of the followers, this one included.
};

}  // namespace clustermap::paxos

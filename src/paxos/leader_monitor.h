#pragma once

#include <optional>

#include "paxos/election.h"

namespace clustermap::paxos {

// Tells a follower that its leader is overdue: it stays in contact, but commits nothing or its messages are seconds
// old. An election needs a majority that finds the leader overdue or has none. Each such election multiplies the
// timeouts, because the next leader may be as slow.
class LeaderMonitor {
 public:
  explicit LeaderMonitor(Context& context) : context_(context) {}

  void handle_accept(const pb::PaxosMessage::Accept& accept);
  void handle_pre_vote_reply(MemberId sender_id, const pb::PaxosMessage& message);
  // Call regularly in every role. `has_leader`: this member is a follower in contact with its leader.
  void poll_progress(bool has_leader);
  // A lasting latency may be equal on all links. Only a time-limited pre-vote shows that its sender's are faster.
  bool can_grant_pre_vote(const pb::PaxosMessage::PreVote& request) const {
    return is_overdue_ && ballot_ == context_.acceptor.get_promised_ballot() &&
           (request.is_time_limited() || !requires_time_limit_);
  }
  // A candidate with a round trip above the election timeout would depose the leader and then fail.
  bool has_won_pre_vote() const {
    return pre_vote_ && context_.is_recent(pre_vote_time_) && pre_vote_->has_succeeded();
  }

 private:
  void measure_sync_duration();
  void send_pre_vote();

  Context& context_;
  Ballot ballot_ = 0;
  bool is_overdue_ = false;
  bool requires_time_limit_ = false;  // Only a lasting latency can have set `is_overdue_`.
  int timeout_factor_ = 1;
  Duration last_delay_time_ = kDistantPast;  // When a delay last exceeded its timeout without `timeout_factor_`.

  std::optional<Duration> echoed_time_;  // Of the last Accept.
  Duration fast_link_time_{};            // When the round trip was last short or unknown.
  LogIndex commit_index_ = 0;
  Duration commit_time_{};  // When `commit_index_` last advanced or covered all synced entries.
  std::optional<std::pair<LogIndex, Duration>> timed_entry_;  // An unsynced entry, and when it was sampled.
  Duration sync_duration_{};                                  // Of the last timed entry.

  std::optional<PreVote> pre_vote_;
  Duration pre_vote_time_ = kDistantPast;
};

}  // namespace clustermap::paxos

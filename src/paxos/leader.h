#pragma once

#include <map>
#include <optional>

#include "base/result.h"
#include "paxos/read_tracker.h"

namespace clustermap::paxos {

// Phase 2 for the promised ballot: replication, commit, read confirmation, membership change and leadership transfer.
// Core documents the methods that it forwards.
class Leader {
 public:
  // Appends the ballot's first entry. Whoever accepts it accepts the whole adopted log in this ballot.
  Leader(Context& context, ReadTracker& read_tracker);

  Result<LogIndex> propose(std::string payload, const std::optional<MembershipChange>& change, bool is_tentative);
  bool can_propose_tentatively() const;
  // The configuration after `change`.
  Result<pb::PaxosConfiguration> plan_membership_change(const MembershipChange& change) const;
  Status transfer_leadership(MemberId target_id);
  bool is_transferring() const { return transfer_.has_value(); }
  // Returns the responsive voter with the highest priority and then the most advanced disk, among those that satisfy
  // `is_eligible`, or 0. The priority of a member that is not ready to lead counts as 0.
  MemberId find_successor(const std::function<bool(MemberId)>& is_eligible) const;

  // Promises arrive until the first Accepted does, so a round trip above the election timeout causes no step-down.
  void handle_promise(MemberId sender_id);
  void handle_accepted(MemberId sender_id, const pb::PaxosMessage& message);
  void handle_read_request(MemberId sender_id, const pb::PaxosMessage::ReadRequest& request);
  void handle_partial_message(MemberId peer_id);
  // Discards the acceptances of an earlier incarnation of `peer_id`.
  void void_votes(MemberId peer_id);
  void send_messages();
  // A majority has stopped answering, or this member has been removed.
  bool must_step_down() const;
  // When each follower last answered. No time precedes the start of this leader.
  std::map<MemberId, Duration> list_reply_times() const;
  std::optional<Duration> get_notice_time() const { return notice_time_; }
  Duration get_round_trip_time() const { return round_trip_time_; }

 private:
  struct Progress {
    LogIndex sent_index = 0;
    LogIndex durable_index = 0;
    LogIndex window_index = 0;  // The entries in (window_index, sent_index] are in flight.
    LogIndex sent_commit_index = 0;
    LogIndex sent_tentative_index = 0;  // The entries in (sent_index, sent_tentative_index] were sent as tentative.
    bool takes_tentative_entries = false;
    bool counts_votes = false;
    bool is_late_voter = false;
    uint64_t generation = 0;
    uint64_t sent_round = 0;
    uint64_t acknowledged_round = 0;
    uint64_t send_time_ms = 0;  // Of the last Accepted.
    Duration reply_time = kDistantPast;
  };

  struct ReadBatch {
    std::map<MemberId, uint64_t> tickets;
    uint64_t heartbeat_round = 0;
  };

  struct Transfer {
    MemberId target_id = 0;
    Duration deadline{};
    Duration request_time = kDistantPast;
  };

  LogIndex append_configuration(std::string payload, const pb::PaxosConfiguration& configuration);
  void update_followers();
  void track_configuration();
  // Whether `member_id` is this member or has recently answered an Accept or a Prepare of this ballot.
  bool is_responsive(MemberId member_id) const;
  bool is_change_in_progress() const;
  bool has_responsive_majority(const pb::PaxosConfiguration& configuration) const;
  bool is_removed() const;

  void advance_commit_index();
  void schedule_notice();
  void promote_learner();
  bool is_round_acknowledged(uint64_t heartbeat_round) const;
  void measure_round_trip();
  void confirm_reads();
  void send_accepts(MemberId follower_id, Progress& progress);
  void advance_transfer();

  Context& context_;
  ReadTracker& read_tracker_;
  Duration start_time_;
  LogIndex first_index_;  // Of this ballot.
  // A follower may know that an entry is chosen before this member does, so a read waits for every entry that a
  // follower has voted for. The majority that confirms the read includes one of the voters.
  LogIndex min_read_index_;
  std::map<MemberId, Progress> followers_;
  std::pair<LogIndex, bool> configuration_state_;  // That followers_ reflects.

  // The followers that count votes are notified of the commit index only up to `notice_index_`. It advances at
  // `notice_time_`, unless the followers' own votes have reached the commit index by then.
  LogIndex notice_index_ = 0;
  std::optional<Duration> notice_time_;

  uint64_t heartbeat_round_ = 0;
  Duration heartbeat_time_ = kDistantPast;
  std::optional<std::pair<uint64_t, Duration>> timed_round_;  // An unacknowledged heartbeat, and when it was sent.
  Duration round_trip_time_{};                                // Of the last timed round.
  std::map<MemberId, uint64_t> waiting_reads_;
  bool has_immediate_read_ = false;  // Among waiting_reads_.
  ReadBatch confirming_reads_;
  std::optional<Transfer> transfer_;
};

}  // namespace clustermap::paxos

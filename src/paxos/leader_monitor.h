#pragma once

#include <map>
#include <optional>

#include "paxos/election.h"
#include "paxos/health_meter.h"

namespace clustermap::paxos {

// The rule that replaces a leader which stays in contact. README.md states it, and journal/one-leader-rule.md has the
// reasons. It only starts and grants pre-votes and transfers, so safety does not depend on it.
//
// Each member sums the time for which the leader is much slower than another member would be. A follower judges its
// link to the leader and the progress of the commits, and a majority of them elects a successor, because a message of
// the leader could wait behind its log. The leader judges its own disk and the priorities, and transfers.
class LeaderMonitor {
 public:
  LeaderMonitor(Context& context, const HealthMeter& meter) : context_(context), meter_(meter) {}

  void handle_pre_vote_reply(MemberId sender_id, const pb::PaxosMessage& message);
  // Call regularly in every role. `leader_id` is 0 unless this member leads or is in contact with its leader.
  void poll_leader(MemberId leader_id);

  // For a follower.
  bool can_grant_pre_vote(MemberId candidate_id) const;
  bool has_won_pre_vote() const { return pre_vote_ && pre_vote_->has_succeeded(); }
  // For the leader: whether it should transfer the leadership to `member_id`.
  bool is_preferred_successor(MemberId member_id) const;
  // A transfer pauses the proposals, so one that fails is repeated ever less often.
  void record_transfer() { transfer_deferral_.extend(context_.now); }
  LeaderReplacement describe_replacement(MemberId successor_id) const {
    return {leader_id_, successor_id, delay_, get_commit_time(successor_id)};
  }

 private:
  struct Deferral {
    // Doubles `duration` if the last deferral was recent.
    void extend(Duration now);

    Duration end_time = kDistantPast;
    Duration duration{};
  };

  uint32_t get_priority(MemberId member_id) const { return context_.get_health(member_id).leader_priority(); }
  // As `member_id` reports it, and at least the delay of that report.
  Duration get_commit_time(MemberId member_id) const;
  bool can_lead(MemberId member_id) const;
  // Whether the leader's present delay justifies its replacement by `member_id`.
  bool is_much_faster(MemberId member_id) const;
  bool has_lost_time(Duration margin) const;

  void handle_leader_change(MemberId leader_id);
  void measure_delay();
  void update_tolerated_delay();
  void send_pre_vote();

  Context& context_;
  const HealthMeter& meter_;
  MemberId leader_id_ = 0;  // The last one that was known.
  Ballot ballot_ = 0;
  Ballot elected_ballot_ = 0;
  Duration poll_time_{};

  LogIndex commit_index_ = 0;
  Duration progress_time_{};  // When `commit_index_` last advanced or covered all synced entries.
  Duration delay_{};          // The leader's, if it exceeds the tolerances. Otherwise 0.
  bool is_link_delay_ = false;
  RecentMaximum peak_link_delay_;
  Duration lost_time_{};

  // A successor that is slow from the start shows that the load slows down any leader.
  MemberId replaced_id_ = 0;
  Duration probation_end_time_ = kDistantPast;
  Duration tolerated_link_delay_{};
  Duration tolerance_end_time_{};

  // Of the members that have lost the leadership to a lower priority. A member can seem healthy until it leads.
  std::map<MemberId, Deferral> deferrals_;
  Deferral transfer_deferral_;
  std::optional<PreVote> pre_vote_;
};

}  // namespace clustermap::paxos

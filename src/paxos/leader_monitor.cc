#include "paxos/leader_monitor.h"

#include <algorithm>
#include <utility>

namespace clustermap::paxos {
namespace {

constexpr Duration kRoundTripTimeout = std::chrono::seconds(5);
// A follower's read barrier takes two to three round trips, and times out after 1.5 s.
constexpr Duration kMinLastingTimeout = std::chrono::milliseconds(400);
constexpr Duration kMaxLastingTimeout = std::chrono::seconds(1);
constexpr Duration kLastingDuration = std::chrono::seconds(10);
// The slow link may be this member's, and the replies must not saturate it.
constexpr Duration kPreVoteInterval = std::chrono::seconds(1);
constexpr int kBackoffFactor = 8;
constexpr int kMaxTimeoutFactor = 1 << 15;
constexpr Duration kBackoffLifetime = std::chrono::minutes(10);

}  // namespace

void LeaderMonitor::handle_accept(const pb::PaxosMessage::Accept& accept) {
  echoed_time_.reset();
  if (accept.echoed_time_ms() != 0) echoed_time_ = std::chrono::milliseconds(accept.echoed_time_ms());
}

void LeaderMonitor::handle_pre_vote_reply(MemberId sender_id, const pb::PaxosMessage& message) {
  if (pre_vote_) pre_vote_->handle_reply(sender_id, message);
}

void LeaderMonitor::measure_sync_duration() {
  const LogIndex durable_index = context_.acceptor.get_durable_index();
  const LogIndex last_index = context_.get_log().get_last_index();
  if (timed_entry_ && durable_index >= std::min(timed_entry_->first, last_index)) {
    sync_duration_ = context_.now - timed_entry_->second;
    timed_entry_.reset();
  }
  if (!timed_entry_ && durable_index < last_index) timed_entry_.emplace(last_index, context_.now);
}

void LeaderMonitor::poll_progress(bool has_leader) {
  const Acceptor& acceptor = context_.acceptor;
  const bool is_new_ballot = std::exchange(ballot_, acceptor.get_promised_ballot()) != acceptor.get_promised_ballot();
  if (is_new_ballot && is_overdue_) timeout_factor_ = std::min(timeout_factor_ * kBackoffFactor, kMaxTimeoutFactor);
  if (is_new_ballot || !has_leader) {
    echoed_time_.reset();
    commit_time_ = context_.now;
  }
  const bool has_committed = std::exchange(commit_index_, acceptor.get_commit_index()) < acceptor.get_commit_index();
  if (has_committed || commit_index_ >= acceptor.get_durable_index()) commit_time_ = context_.now;
  measure_sync_duration();

  const Duration round_trip_time = context_.now - echoed_time_.value_or(context_.now);
  // A disk that is as slow as this member's needs up to two syncs for a vote.
  const Duration commit_delay =
      context_.now - commit_time_ - 2 * sync_duration_ - std::max(round_trip_time, Duration::zero());
  const Duration commit_timeout = context_.settings.max_disk_lag;
  // A pre-vote counts within `election_timeout`, and an echo waits up to `heartbeat_interval` in the leader. Below
  // their sum, equally slow links would cause an election.
  const Duration lasting_timeout = std::clamp(context_.settings.election_timeout + context_.settings.heartbeat_interval,
                                              kMinLastingTimeout, kMaxLastingTimeout);
  if (round_trip_time < lasting_timeout) fast_link_time_ = context_.now;
  // The lower timeout causes at most one election in kBackoffLifetime.
  const bool is_delay_lasting = timeout_factor_ == 1 && context_.now - fast_link_time_ >= kLastingDuration;
  const Duration round_trip_timeout = is_delay_lasting ? lasting_timeout : kRoundTripTimeout;
  if (round_trip_time >= round_trip_timeout || commit_delay >= commit_timeout) last_delay_time_ = context_.now;
  if (context_.now - last_delay_time_ >= kBackoffLifetime) timeout_factor_ = 1;

  const bool is_link_slow = round_trip_time >= timeout_factor_ * round_trip_timeout;
  const bool is_commit_stalled = commit_delay >= timeout_factor_ * commit_timeout;
  is_overdue_ = is_link_slow || is_commit_stalled;
  requires_time_limit_ = !is_commit_stalled && round_trip_time < kRoundTripTimeout;
  // If disks stall the commits, only a member that the leader does not reach can add a vote. It runs its own pre-vote.
  if (is_link_slow) return send_pre_vote();
  pre_vote_.reset();
}

// Each round has a new nonce, so `pre_vote_time_` bounds the round trip of its replies.
void LeaderMonitor::send_pre_vote() {
  if (context_.now - pre_vote_time_ < kPreVoteInterval) return;
  pre_vote_time_ = context_.now;
  pre_vote_.emplace(context_, /*is_time_limited=*/true).send_requests();
}

}  // namespace clustermap::paxos

#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "base/leader_priority.h"
#include "base/result.h"
#include "paxos/follower.h"
#include "paxos/leader.h"
#include "paxos/leader_monitor.h"
#include "paxos/log_fetcher.h"
#include "paxos/recovery.h"
#include "paxos/types.h"

namespace clustermap::paxos {

// One member's Multi-Paxos state machine. It does no I/O and reads no clock. Not thread-safe.
// The host calls any number of input methods, then take_effects(); all inputs in between share one write and one
// message per peer.
class Core {
 public:
  // Starts in State::kRecovering. Throws std::runtime_error if `stored` has a gap or a wrong chain hash, or does not
  // contain options.applied_index.
  Core(const StartOptions& options, StoredState stored);
  Core(const Core&) = delete;
  Core& operator=(const Core&) = delete;

  // `sender_id` must be authenticated, but need not be among get_peers(): this member's configuration may be old.
  void handle_message(MemberId sender_id, pb::PaxosMessage message);
  // While `is_backlogged`, an Accept counts only as a heartbeat. The leader repeats its entries afterwards.
  void set_publication_backlogged(bool is_backlogged) { context_.is_publication_backlogged = is_backlogged; }
  // The member whose removal the payloads in the log request, or 0. The entry that removes it may have been lost.
  void set_departing_member(MemberId member_id) { context_.departing_member_id = member_id; }
  // Unless `can_lead`, this member replaces no leader that is in contact, whatever its `priority`.
  void set_leader_preference(uint32_t priority, bool can_lead) {
    leader_priority_ = priority;
    can_lead_ = can_lead;
  }
  // Call about every 10 ms. At most one heartbeat interval counts per call, so the time for which this process was
  // descheduled is not taken for a peer's silence.
  void advance_time(Duration elapsed_time);
  // All writes up to `sequence` are durable.
  void report_synced(WriteSequence sequence);
  // The connection from `peer_id` closed. If that is the leader, a pre-vote starts without the election timeout.
  void report_disconnected(MemberId peer_id);
  // More bytes of an incomplete message from `peer_id` have arrived. Heartbeats wait behind a large message, and on a
  // slow link that must not cause an election.
  void report_partial_message(MemberId peer_id);

  // Appends an entry. It is chosen if chosen_entries later has the returned index with the current get_ballot().
  // An added member is a learner until it has caught up; the leader then promotes it with an entry of its own.
  // Errors, after which nothing is appended: not_leader, overloaded and those of check_membership_change().
  Result<LogIndex> propose(std::string payload, const std::optional<MembershipChange>& change = std::nullopt);
  // As propose(), but no member accepts the entry, or a later one, until it is verified: by accept_tentative_entries(),
  // or by being in another member's log. See docs/result-agreement.md.
  Result<LogIndex> propose_tentatively(std::string payload);
  // This member leads, and a responsive majority can receive tentative entries.
  bool can_propose_tentatively() const;
  // The host has verified the tentative entries up to `index`.
  void accept_tentative_entries(LogIndex index) { context_.acceptor.accept_tentative_entries(index); }
  // The only way for a leader to abandon its tentative entries; phase 1 may still adopt some. It keeps counting as the
  // leader, and takes proposals again after phase 1. If that adopts another leader's entry, it counts as an election.
  void renew_ballot();
  // Errors: not_leader, change_in_progress, invalid_argument, already_exists, not_found, would_lose_quorum.
  Status check_membership_change(const MembershipChange& change) const;
  // Refuses proposals until `target_id` (0: the most advanced follower) leads or the attempt times out.
  // Errors: not_leader, not_found, unavailable.
  Status transfer_leadership(MemberId target_id = 0);
  // See Leader::find_successor(). Returns 0 unless this member leads.
  MemberId find_successor(const std::function<bool(MemberId)>& is_eligible) const;
  // Starts a linearizable read on any member. Tickets increase. The core retries until there is a quorum, in constant
  // memory; the host applies its own timeout.
  ReadTicket request_read(Urgency urgency = Urgency::kImmediate) { return read_tracker_.request_read(urgency); }
  // As request_read(), for Effects::confirmed_log_ticket. While this member listens or its recovery is blocked, the
  // logs of a majority confirm it without a leader.
  ReadTicket request_log_read(Urgency urgency) { return context_.log_ticket = request_read(urgency); }
  // While `is_blocked`, this member is in State::kRecovering. It adopts its peers' logs, and casts no vote.
  void set_recovery_blocked(bool is_blocked);
  // Only a bare majority has answered since this machine's reboot. The member delays its recovery, so that the host can
  // learn of a rollback from outside the cluster and call set_recovery_blocked().
  bool is_listening() const;
  // This member has started after a reboot, and no majority of voting peers has supplied its log. If the reboot was a
  // rollback, the cluster may therefore lack chosen entries.
  bool may_hide_rollback() const { return context_.may_hide_rollback; }
  // The operator declares that this disk was not rolled back. Ignored unless is_listening().
  void end_listening() {
    if (is_listening()) context_.acceptor.clear_reboot();
  }

  // The host has queued the writes that make the chosen entries up to `index` unnecessary for its restart.
  void release_entries(LogIndex index);
  // Describes a snapshot of the host's state at `index`, which is delivered and not below the released index.
  pb::PaxosCheckpoint make_checkpoint(LogIndex index) const;
  // Call when a whole snapshot has arrived. If true, the host calls take_effects() at once and replaces its state
  // atomically with that write; chosen_entries continues after the checkpoint. If false, it discards the snapshot.
  [[nodiscard]] bool install_snapshot(const pb::PaxosCheckpoint& checkpoint);

  [[nodiscard]] Effects take_effects();
  // The time until take_effects() has a commit notification, if one is pending.
  std::optional<Duration> get_notice_delay() const;
  // The time that a majority took to acknowledge a recent heartbeat. 0 unless this member leads.
  Duration get_round_trip_time() const;

  State get_state() const { return static_cast<State>(state_.index()); }
  // 0 unless this member leads, or has heard from the leader within the election timeout.
  MemberId get_leader_id() const;
  // The promised ballot; the leader's ballot if get_leader_id() is not 0.
  Ballot get_ballot() const { return context_.acceptor.get_promised_ballot(); }
  // The ballot in which the leader was elected. Renewals do not change it.
  Ballot get_elected_ballot() const { return context_.elected_ballot == 0 ? get_ballot() : context_.elected_ballot; }
  // There is a leader, and this member has delivered an entry that it proposed since its election, and is not catching
  // up.
  bool has_quorum() const;
  // As has_quorum(), and all entries of earlier ballots are delivered, so no renewal is in progress.
  bool is_ballot_established() const;
  // The leader has recently had the votes of two other followers before this member's.
  bool is_late_voter() const;
  // The disk may have lost synced writes and recovery has not finished: the host must serve nothing.
  bool is_suspect() const { return !context_.acceptor.is_intact(); }
  // A majority of the voters lacks synced writes, so chosen entries may be lost. No recovery ends while this holds.
  bool has_majority_lost_data() const;
  // The store was empty, and this member has not voted since.
  bool has_only_fetched_entries() const { return context_.acceptor.has_only_fetched_entries(); }
  // Why the role is kHalted.
  const std::string& get_halt_reason() const { return halt_reason_; }

  LogIndex get_commit_index() const { return context_.acceptor.get_commit_index(); }
  LogIndex get_last_index() const { return context_.get_log().get_last_index(); }
  // Null if it is trimmed or does not exist. An entry after the commit index may still be removed, and one after the
  // last index is tentative. Equal hashes mean equal logs up to that entry.
  EntryPointer get_entry(LogIndex index) const { return context_.acceptor.find_entry(index); }
  const std::deque<EntryPointer>& get_tentative_entries() const { return context_.acceptor.get_tentative_entries(); }

  // The latest configuration in the log, chosen or not.
  const pb::PaxosConfiguration& get_configuration() const { return context_.get_configuration(); }
  // The other members to keep connections to.
  std::vector<pb::PaxosMember> get_peers() const { return context_.get_peers(); }
  PeerStatus get_peer_status(MemberId peer_id) const;
  const pb::MemberHealth& get_health(MemberId member_id) const { return context_.get_health(member_id); }

 private:
  struct Halted {};

  // Returns false if the sender has chosen other entries than this member.
  bool check_history(MemberId sender_id, const pb::PaxosMessage& message);
  // Returns false if the message comes from a voided incarnation.
  bool merge_sync_positions(MemberId sender_id, pb::PaxosMessage& message);
  void void_votes(MemberId peer_id);
  void adopt_promise(Ballot ballot, Ballot elected_ballot);
  // Handles the messages that are valid in any ballot.
  void dispatch_message(MemberId sender_id, pb::PaxosMessage& message);
  // Handles the messages of the promised ballot.
  void dispatch_ballot_message(MemberId sender_id, pb::PaxosMessage& message);
  void answer_recover(MemberId sender_id, uint64_t nonce);
  void answer_pre_vote(MemberId sender_id, const pb::PaxosMessage& message);
  void start_election();
  void start_phase_one(std::map<MemberId, Duration> reply_times = {});
  // There is no leader, or this member is in phase 1 of a renewal.
  bool lacks_active_leader() const { return get_leader_id() == 0 || get_state() == State::kCandidate; }
  void restart_recovery();
  void halt(MemberId peer_id);
  // Sends the role's due messages and makes the transitions that have become possible.
  void advance_role();
  void replace_slow_leader();
  void send_read_request();
  Error make_not_leader_error() const;

  Context context_;
  LogFetcher log_fetcher_{context_};
  HealthMeter health_meter_{context_};
  LeaderMonitor leader_monitor_{context_, health_meter_};
  ReadTracker read_tracker_{context_};
  uint32_t leader_priority_ = kDefaultLeaderPriority;
  bool can_lead_ = true;
  std::tuple<int64_t, Ballot, MemberId> health_poll_state_;
  uint64_t run_id_;
  LogIndex delivered_index_;
  std::variant<Recovery, Follower, Candidate, Leader, Halted> state_;  // In the order of State.
  std::string halt_reason_;
};

}  // namespace clustermap::paxos

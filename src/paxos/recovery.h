#pragma once

#include <map>
#include <optional>

#include "paxos/context.h"

namespace clustermap::paxos {

// What a member does before it votes. The first round of questions finds its highest incarnation and shows whether its
// disk was rolled back. The second announces a new incarnation, which voids its earlier votes. A reply counts only once
// the log of its sender has been adopted; Core adopts the promise and the sync positions of every message.
class Recovery {
 public:
  explicit Recovery(Context& context);

  void handle_reply(MemberId sender_id, const pb::PaxosMessage& message);
  // Discards the reply from an earlier incarnation of `peer_id`.
  void void_votes(MemberId peer_id) { replies_.erase(peer_id); }
  // Sends the due messages. Returns true when this member may vote.
  bool advance_rounds();
  // See Core::is_listening().
  bool is_listening() const;

 private:
  enum class Phase { kSyncingSyncPosition, kProbing, kSyncingIncarnation, kAnnouncing };

  struct Reply {
    uint64_t run_id = 0;
    bool is_intact = false;
    bool is_voting = false;
    bool reaches_majority = false;
    pb::PaxosPosition last_position;  // The lowest in this round, so that the target does not move under load.
    bool has_lost_data = false;
    bool is_founder = false;
    pb::SyncPosition sync_position{};
    std::optional<pb::SyncPosition> replaced_position{};
  };

  void start_round();
  void send_requests();
  // Null unless `peer_id` has replied in this round and its log has been adopted.
  const Reply* find_adopted_reply(MemberId peer_id) const;
  bool has_voting_majority() const;
  bool may_have_lost_data(MemberId member_id) const;
  bool has_replied(MemberId member_id) const;
  bool has_majority_without_loss() const;
  bool needs_reply(const pb::PaxosMember& member) const;
  // Every voter has replied, and every majority includes a member that has lost no data.
  bool has_complete_replies() const;
  bool has_peer_restarted() const;
  // The restored member has replied, nobody has an entry after the restore, and a majority has forgotten nothing.
  bool has_founding_majority() const;
  bool has_intact_reply(MemberId peer_id) const;
  bool has_bare_majority() const;
  // Whether has_bare_majority() has held for the recovery timeout, and no reachable peer's log remains to be adopted.
  bool poll_bare_majority();
  // Every majority includes an intact peer whose log is adopted, so a rollback of this disk alone has lost nothing.
  bool has_further_member() const;
  // Whether the first round may end. Until then this member starts no incarnation, which would hide its rollback.
  bool poll_first_round();
  // A round that starts after a ticket confirms it with the adopted logs of a majority.
  void confirm_log_reads();

  Context& context_;
  Phase phase_ = Phase::kSyncingSyncPosition;
  uint64_t nonce_ = 0;
  Duration request_time_ = kDistantPast;
  Duration round_time_{};
  ReadTicket round_ticket_ = 0;  // The latest one at the start of the round.
  ReadTicket confirmed_ticket_ = 0;
  std::optional<Duration> bare_majority_time_;
  std::optional<Duration> listening_start_time_;
  std::map<MemberId, Reply> replies_;
  std::map<MemberId, Reply> previous_replies_;
};

}  // namespace clustermap::paxos

#pragma once

#include <map>

#include "paxos/context.h"

namespace clustermap::paxos {

// The last log position of each voter that supports this member.
using Votes = std::map<MemberId, pb::PaxosPosition>;

// Asks whether a majority has no leader, without changing any state. On a learner it only finds logs to fetch.
class PreVote {
 public:
  explicit PreVote(Context& context) : context_(context), nonce_(context.random()) {}

  void send_requests();
  void handle_reply(MemberId sender_id, const pb::PaxosMessage& message);
  // Also requires that the voters' logs have been adopted, so that a long catch-up blocks no other candidate.
  bool has_succeeded() const;

 private:
  Context& context_;
  uint64_t nonce_;
  Duration request_time_ = kDistantPast;
  Votes votes_;
};

// Phase 1 for the promised ballot, for all slots at once. It has no deadline, so it succeeds however slow the disks
// are; it fails when a majority stops answering, or when this member's disk cannot take their logs.
class Candidate {
 public:
  explicit Candidate(Context& context) : context_(context), start_time_(context.now) {}

  void send_requests();
  void handle_promise(MemberId sender_id, const pb::PaxosMessage& message);
  // Discards the promise of an earlier incarnation of `peer_id`.
  void void_votes(MemberId peer_id) { promises_.erase(peer_id); }
  // A majority has durably promised, and the highest of their accepted logs has been adopted.
  bool has_succeeded() const;
  bool reaches_majority() const;

 private:
  Context& context_;
  Duration start_time_;
  Duration request_time_ = kDistantPast;
  Votes promises_;
  std::map<MemberId, Duration> reply_times_;
};

}  // namespace clustermap::paxos

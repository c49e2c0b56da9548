#pragma once

#include <map>
#include <optional>

#include "paxos/context.h"

namespace clustermap::paxos {

// The last log position of each voter that supports this member.
using Votes = std::map<MemberId, pb::PaxosPosition>;

// Asks whether a majority has no leader, without changing any state. On a learner it only finds logs to fetch.
class PreVote {
 public:
  // `is_time_limited`: the caller counts only replies that arrive within the election timeout.
  explicit PreVote(Context& context, bool is_time_limited = false)
      : context_(context), nonce_(context.random()), is_time_limited_(is_time_limited) {}

  void send_requests();
  void handle_reply(MemberId sender_id, const pb::PaxosMessage& message);
  // Also requires that the voters' logs have been adopted, so that a long catch-up blocks no other candidate.
  bool has_succeeded() const;

 private:
  Context& context_;
  uint64_t nonce_;
  bool is_time_limited_;
  Duration request_time_ = kDistantPast;
  Votes votes_;
};

// Measures how long phase 1 has waited for other disks than this member's.
class PhaseOneTimer {
 public:
  // Call regularly during phase 1.
  void record_wait(const Context& context) {
    if (!promise_time_ && context.acceptor.is_promise_durable()) promise_time_ = context.now;
  }
  // A member for which this holds supports another election. A majority of them needs none of the slow disks.
  bool has_expired(const Context& context) const {
    return promise_time_ && context.now - *promise_time_ >= context.settings.max_disk_lag;
  }

 private:
  std::optional<Duration> promise_time_;
};

// Phase 1 for the promised ballot, for all slots at once. It has no deadline, so it succeeds however slow the disks
// are; it fails when a majority stops answering, or when this member's disk cannot take their logs.
class Candidate {
 public:
  // A leader that renews its ballot passes its `reply_times`, so that the renewal does not postpone its step-down.
  Candidate(Context& context, std::map<MemberId, Duration> reply_times)
      : context_(context), start_time_(context.now), reply_times_(std::move(reply_times)) {}

  void send_requests();
  void handle_promise(MemberId sender_id, const pb::PaxosMessage& message);
  // `sender_id` has answered a request, possibly one from before this ballot. Those replies arrive until the first
  // promises do, so a round trip above the election timeout does not end phase 1.
  void record_reply(MemberId sender_id) { reply_times_[sender_id] = context_.now; }
  // Discards the promise of an earlier incarnation of `peer_id`.
  void void_votes(MemberId peer_id) { promises_.erase(peer_id); }
  // A majority has durably promised, and the highest of their accepted logs has been adopted.
  bool has_succeeded() const;
  bool reaches_majority() const;
  bool can_grant_pre_vote() const { return timer_.has_expired(context_); }

 private:
  Context& context_;
  Duration start_time_;
  Duration request_time_ = kDistantPast;
  Votes promises_;
  PhaseOneTimer timer_;
  std::map<MemberId, Duration> reply_times_;
};

}  // namespace clustermap::paxos

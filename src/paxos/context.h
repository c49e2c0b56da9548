#pragma once

#include <functional>
#include <map>
#include <random>
#include <vector>

#include "paxos/acceptor.h"
#include "paxos/configuration.h"
#include "paxos/failure_detector.h"

namespace clustermap::paxos {

// A time before any timeout, for events that have not happened.
inline constexpr Duration kDistantPast = -std::chrono::hours(24);

// What the last message from a peer said about it.
struct PeerState {
  Duration reply_time = kDistantPast;  // Of the last answer to a leaderless request, which proves a two-way link.
  bool is_recovering = false;
  bool has_lost_data = false;
  bool is_of_other_branch = false;
  pb::PaxosPosition last_position;
  LogIndex durable_index = 0;
};

// The state that all roles of one member share.
struct Context {
  Context(const StartOptions& options, StoredState stored);

  const Log& get_log() const { return acceptor.get_log(); }
  // The latest configuration in the log, or the seed configuration if the log has none.
  const pb::PaxosConfiguration& get_configuration() const;
  std::vector<pb::PaxosMember> get_peers() const;
  // Whether `has_lost_data` holds for a majority of the voters in the log, or in a configuration that may follow it.
  bool has_majority_lost_data(const std::function<bool(MemberId)>& has_lost_data) const;
  // Whether `time` is less than one election timeout ago.
  bool is_recent(Duration time) const { return now - time < settings.election_timeout; }
  // Returns true, and sets `last_time` to now, if it is at least one heartbeat interval ago.
  bool poll_heartbeat(Duration& last_time) const;
  void record_contact(MemberId sender_id, const pb::PaxosMessage& message);
  // The log cannot be extended by fetching until the disk has synced more of it.
  bool is_disk_backlogged() const { return acceptor.get_unsynced_bytes() >= settings.max_in_flight_bytes; }
  bool is_reachable(MemberId peer_id) const;
  // The latest of a peer or of this member. Without one, it has only the default priority.
  const pb::MemberHealth& get_health(MemberId id) const;
  // Whether `peer_id` starts an election before this member: by a higher priority, or else by a lower id.
  bool has_precedence(MemberId peer_id) const;
  // An index up to which the log of the sender of `message` equals this one, if both are of one branch.
  LogIndex find_common_index(const pb::PaxosMessage& message) const;
  // Queues a message that describes the current state. The caller sets the body before it queues another.
  pb::PaxosMessage& queue_message(MemberId receiver_id);
  // Asks the host for a snapshot if `segment`, which could not be merged, calls for one.
  void request_snapshot(MemberId source_id, const pb::PaxosMessage::Segment& segment);

  const MemberId member_id;
  const Settings settings;
  const pb::PaxosConfiguration seed_configuration;
  std::mt19937_64 random;
  Duration now{};  // The sum of the ticks.
  bool is_recovering = true;
  bool is_recovery_blocked = false;        // See Core::set_recovery_blocked().
  ReadTicket log_ticket = 0;               // Of the latest Core::request_log_read().
  bool is_publication_backlogged = false;  // See Core::set_publication_backlogged().
  MemberId departing_member_id = 0;        // See Core::set_departing_member().
  Ballot elected_ballot = 0;               // As in PaxosMessage.
  Acceptor acceptor;
  bool may_hide_rollback = acceptor.is_rebooted();  // See Core::may_hide_rollback().
  std::map<MemberId, PeerState> peers;
  std::map<MemberId, pb::MemberHealth> healths;
  FailureDetector failure_detector{settings.election_timeout};
  Effects effects;
};

}  // namespace clustermap::paxos

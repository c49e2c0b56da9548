#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/paxos.pb.h"

namespace clustermap::paxos {

// Position of an entry in the log, from 1.
using LogIndex = DistinctNumber<struct LogIndexTag>;
// round * (kMaxMemberId + 1) + the proposer's id, so that no two members use the same ballot.
using Ballot = DistinctNumber<struct BallotTag>;
using WriteSequence = uint64_t;
using ReadTicket = uint64_t;
using Duration = std::chrono::microseconds;
using EntryPointer = std::shared_ptr<const pb::PaxosEntry>;

inline constexpr MemberId kMaxMemberId = 65535;

inline MemberId get_proposer_id(Ballot ballot) { return ballot % (kMaxMemberId + 1); }

struct Settings {
  Duration heartbeat_interval = std::chrono::milliseconds(50);
  Duration election_timeout = std::chrono::milliseconds(400);
  // How long a starting member waits for all peers before it settles for a bare majority.
  Duration recovery_timeout = std::chrono::milliseconds(2000);
  // How long a rebooted member of a bare majority listens for subscribers that hold an epoch which it lacks. Their
  // longest delay between two connection attempts is 3 s.
  Duration listening_time = std::chrono::seconds(10);
  // Such a member instead listens until a further member answers, or until Core::end_listening(). That also covers a
  // rollback whose lost epochs no reachable subscriber holds. It is off because an honest reboot of a bare majority
  // then needs an operator, and misses the 30 s; turn it on if the members are VMs that may be reverted to snapshots.
  // See journal/subscribers-expose-rollbacks.md.
  bool waits_for_further_member = false;
  // How long phase 1 waits for other disks than this member's, before it supports another election.
  Duration max_disk_lag = std::chrono::milliseconds(1500);
  // Each byte limit may be exceeded by one entry.
  size_t max_message_bytes = 1 << 20;
  size_t max_in_flight_bytes = 8 << 20;  // Sent to one follower and not yet synced there.
  size_t max_unchosen_bytes = 32 << 20;
  size_t max_unsynced_bytes = 128 << 20;  // A leader whose own disk lags by more transfers leadership.
  // Released entries kept, in memory and on disk, so that a lagging member needs no snapshot.
  size_t retained_bytes = 32 << 20;
};

// What the host has stored: the outcome of a prefix of all Writes. Default-constructed for an empty disk.
struct StoredState {
  pb::PaxosState state;
  pb::PaxosCheckpoint checkpoint;
  std::vector<EntryPointer> entries;  // Consecutive, from checkpoint.position().index() + 1.
};

// What the host found when it compared the disk with a PaxosState::sync_position that it recorded elsewhere.
enum class DiskVerdict : uint8_t {
  kCurrent,
  kRebooted,    // Current by all evidence on the machine's disks, which may have been rolled back together.
  kUnverified,  // No sync position was recorded for this disk, or it is a copy whose source is retired.
  kCopied,      // A copy whose source may still run. It counts as lost data for as long as the host reports this.
  kBehind,
};

struct StartOptions {
  MemberId member_id = 0;
  // The members of a new cluster, or all members to recover from. The log's configuration takes precedence.
  pb::PaxosConfiguration seed_configuration;
  // Effects::chosen_entries continues after this index. At least the index of the stored checkpoint.
  LogIndex applied_index = 0;
  DiskVerdict disk_verdict = DiskVerdict::kCurrent;
  uint64_t random_seed = 0;  // Must differ at every start.
  Settings settings;
};

// One atomic update of the StoredState, in the order of the fields.
struct Write {
  WriteSequence sequence = 0;
  std::optional<LogIndex> truncate_from;          // Delete the entries at and after this index.
  std::optional<pb::PaxosCheckpoint> checkpoint;  // Store it, and delete the entries at and before its index.
  std::vector<EntryPointer> entries;
  pb::PaxosState state;
  // The host must not record `state.sync_position` outside the store. What it has recorded describes the lost disk,
  // which is trusted again if it comes back before recovery ends.
  bool has_lost_data = false;
};

struct OutgoingMessage {
  MemberId receiver_id = 0;
  pb::PaxosMessage message;
};

// A replacement of a leader that is in contact, which this member has started.
struct LeaderReplacement {
  MemberId leader_id = 0;
  MemberId successor_id = 0;
  Duration leader_delay{};  // 0 if only the priorities differ.
  Duration successor_commit_time{};
};

// The host handles the fields in order, and never waits for the disk in between.
struct Effects {
  // Send at once. Messages may be lost, duplicated or reordered.
  std::vector<OutgoingMessage> messages;
  // Queue for the disk, and call report_synced() when it is durable. Writes, including the host's own writes for
  // chosen entries, must become durable in order: a crash may lose only a suffix.
  std::optional<Write> write;
  // Consecutive, each delivered once. They may be chosen before the local disk has them.
  std::vector<EntryPointer> chosen_entries;
  // For every ticket up to this one, all entries chosen before its request_read() have now been delivered.
  std::optional<ReadTicket> confirmed_read_ticket;
  // For every ticket up to this one, all entries chosen before its request_log_read() are now in the log.
  std::optional<ReadTicket> confirmed_log_ticket;
  // Fetch a snapshot from this peer, which need not be the leader. Repeated while the need lasts; ignore it during a
  // transfer.
  std::optional<MemberId> snapshot_source_id;
  std::optional<LeaderReplacement> leader_replacement;  // For the operator's log.
};

struct MembershipChange {
  enum class Kind { kAdd, kRemove, kUpdate };
  Kind kind = Kind::kAdd;
  MemberId member_id = 0;
  std::string address{};  // For kAdd and kUpdate.
};

// Of a linearizable read.
enum class Urgency : uint8_t {
  kImmediate,
  kPeriodic,  // The next regular heartbeat confirms it, which saves two messages for each follower.
};

enum class State {
  kRecovering,  // Neither promises nor accepts.
  kFollower,
  kCandidate,
  kLeader,
  kHalted,  // A peer has chosen a different branch. The core ignores all further input and overwrites nothing.
};

struct PeerStatus {
  bool is_reachable = false;  // Sent a message within the election timeout. Idle followers send each other none.
  bool is_recovering = false;
  bool is_of_other_branch = false;  // It has chosen other entries; its messages are ignored.
  LogIndex last_index = 0;
  LogIndex durable_index = 0;  // Of its last vote.
};

}  // namespace clustermap::paxos

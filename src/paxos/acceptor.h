#pragma once

#include <deque>
#include <optional>

#include "paxos/log.h"
#include "paxos/sync_positions.h"

namespace clustermap::paxos {

// All state that survives a restart: the promise, the log and the sync positions. Changes take effect in memory at
// once and are collected into the next Write; a vote may rely only on what is durable.
// It also holds the tentative entries: proposals of the promised ballot that continue the log and are not accepted
// until they are verified. No vote, promise or Write includes them. See docs/result-agreement.md.
class Acceptor {
 public:
  enum class MergeResult { kMerged, kMismatch, kContradictsChosenEntry };

  Acceptor(const StartOptions& options, StoredState stored);

  const Log& get_log() const { return log_; }
  const std::deque<EntryPointer>& get_tentative_entries() const { return tentative_entries_; }
  size_t get_tentative_bytes() const { return tentative_bytes_; }
  // Of the last tentative entry, or else of the log.
  pb::PaxosPosition get_proposed_position() const;
  // In the log or tentative. Null if it is trimmed or does not exist.
  EntryPointer find_entry(LogIndex index) const;
  // The tentative entries after `previous_index`, which is not below the log's last index, until they reach
  // `max_bytes`.
  pb::PaxosMessage::Segment make_tentative_segment(LogIndex previous_index, size_t max_bytes) const;
  Ballot get_promised_ballot() const { return state_.promised_ballot(); }
  LogIndex get_commit_index() const { return state_.commit_index(); }
  bool is_intact() const { return state_.intact(); }
  // Recovery has not finished, and the disk is DiskVerdict::kCopied, or a sync position shows that it lacks synced
  // writes.
  bool has_lost_data() const { return state_.lost_data() || is_copy_; }
  // The machine has booted since the last recovery, possibly from a snapshot of all its disks.
  bool is_rebooted() const { return state_.is_rebooted(); }
  // The log is a copy of the peers' logs, and no vote relies on this store.
  bool has_only_fetched_entries() const { return state_.has_only_fetched_entries(); }
  // A restore wrote this disk, nothing shows that the disk is outdated or a copy, and the log has not grown since.
  bool is_founder() const { return state_.restored_index() > 0 && state_.restored_index() == log_.get_last_index(); }
  // The highest known sync position of this member or a peer.
  const pb::SyncPosition& get_sync_position(MemberId member_id) const;
  // Null if none is known.
  const pb::SyncPosition* find_replaced_position(MemberId member_id) const;
  // Whether the sender of `message` is known to have other chosen entries than this member.
  bool contradicts_chosen_entry(const pb::PaxosMessage& message) const;

  bool is_promise_durable() const { return durable_.ballot == get_promised_ballot(); }
  LogIndex get_durable_index() const { return durable_.last_index; }
  bool are_incarnations_durable() const { return durable_.incarnation_version == incarnation_version_; }
  size_t get_unsynced_bytes() const { return appended_bytes_ - durable_.appended_bytes; }
  // Fills the fields that describe the sender, except `recovering`.
  void fill_header(pb::PaxosMessage& message) const;

  void raise_promise(Ballot ballot);
  void advance_commit_index(LogIndex index);
  // Appends an entry in the promised ballot. One that follows a tentative entry is tentative too.
  LogIndex append_entry(std::string payload, const pb::PaxosConfiguration* configuration, bool is_tentative = false);
  // Moves the entries out of `segment` if it continues get_proposed_position().
  void add_tentative_entries(pb::PaxosMessage::Segment& segment);
  // Moves the tentative entries up to `index` into the log.
  void accept_tentative_entries(LogIndex index);
  // The same, if `hash` is that of the tentative entry at `index`. Call it with a position in another member's log.
  void accept_tentative_entries(LogIndex index, uint64_t hash);
  void drop_tentative_entries();
  // Makes the log equal to the sender's up to the end of `segment`, whose entries are moved out. Later entries are
  // removed only if they follow a replaced entry. Changes nothing unless it returns kMerged.
  MergeResult merge_segment(pb::PaxosMessage::Segment& segment);
  void trim_log(LogIndex index);
  // Replaces the whole log.
  void reset_log(const pb::PaxosCheckpoint& checkpoint);

  void finish_recovery();
  void clear_reboot();
  // A round of recovery has ended with the replies that a suspect disk needs. The second confirms the incarnation.
  void record_full_round(bool is_second_round);
  void start_incarnation();
  // The arguments are a peer's sync positions of this member. Returns whether they show a rollback, which needs a new
  // recovery.
  bool merge_own_sync_position(const pb::SyncPosition& sync_position, const pb::SyncPosition* replaced_position);
  // Returns whether the peer's incarnation increased.
  bool merge_peer_sync_position(const pb::SyncPosition& sync_position, const pb::SyncPosition* replaced_position);

  // The next take_write() returns a Write even if nothing has changed.
  void request_write() { schedule_write(); }
  std::optional<Write> take_write();
  void report_synced(WriteSequence sequence);

 private:
  // What the disk holds after one Write.
  struct WriteSummary {
    WriteSequence sequence = 0;
    Ballot ballot = 0;
    LogIndex last_index = 0;  // Lowered by truncation, so that the disk equals `log_` up to here.
    uint64_t incarnation_version = 0;
    size_t appended_bytes = 0;
    pb::SyncPosition sync_position;
  };

  void record_rollback(bool is_data_lost);
  Write& schedule_write();
  WriteSummary summarize_state() const;
  void append(EntryPointer entry);
  void append_tentative(EntryPointer entry);
  void truncate_from(LogIndex index);

  Log log_;
  std::deque<EntryPointer> tentative_entries_;
  size_t tentative_bytes_ = 0;
  pb::PaxosState state_;
  bool is_copy_;  // Not stored, because the operator may adopt the copy before the next start.
  // Until start_incarnation(), the own sync position stays as stored, so that writes do not hide a rollback.
  bool has_new_incarnation_ = false;
  bool has_finished_full_round_ = false;  // In this process.
  uint64_t incarnation_version_ = 0;      // Counts changes of any member's incarnation.
  size_t appended_bytes_ = 0;
  WriteSequence write_sequence_ = 0;
  LogIndex written_index_ = 0;  // Earlier Writes hold the entries up to here.
  std::optional<Write> pending_write_;
  std::deque<WriteSummary> unsynced_writes_;
  WriteSummary durable_;
};

}  // namespace clustermap::paxos

#include "paxos/acceptor.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "base/check.h"

namespace clustermap::paxos {

Acceptor::Acceptor(const StartOptions& options, StoredState stored)
    : log_(std::move(stored.checkpoint), std::move(stored.entries)),
      state_(std::move(stored.state)),
      is_copy_(options.disk_verdict == DiskVerdict::kCopied),
      written_index_(log_.get_last_index()) {
  advance_commit_index(options.applied_index);
  if (options.applied_index < log_.get_base_index() || get_commit_index() > log_.get_last_index()) {
    throw std::runtime_error(fmt::format("applied_index {} or commit_index {} is outside the stored log [{}, {}]",
                                         options.applied_index, get_commit_index(), log_.get_base_index(),
                                         log_.get_last_index()));
  }
  state_.mutable_sync_position()->set_member_id(options.member_id);
  // Release 0.4 finishes a recovery without clearing the field.
  state_.set_has_only_fetched_entries(!is_intact() && (has_only_fetched_entries() || log_.get_last_index() == 0));
  durable_ = summarize_state();
  // The first write makes the host forget the reboot, so every write must record it.
  if (options.disk_verdict == DiskVerdict::kRebooted) state_.set_is_rebooted(true);
  if (options.disk_verdict == DiskVerdict::kCurrent || options.disk_verdict == DiskVerdict::kRebooted) return;
  if (options.disk_verdict == DiskVerdict::kBehind) state_.set_lost_data(true);
  if (is_intact() || has_lost_data() || is_founder()) schedule_write();
  state_.set_intact(false);
  state_.clear_restored_index();
}

pb::PaxosPosition Acceptor::get_proposed_position() const {
  return tentative_entries_.empty() ? log_.get_last_position() : to_position(*tentative_entries_.back());
}

EntryPointer Acceptor::find_entry(LogIndex index) const {
  const LogIndex last_index = log_.get_last_index();
  if (index <= log_.get_base_index() || index > last_index + tentative_entries_.size()) return nullptr;
  return index <= last_index ? log_.get_entry(index) : tentative_entries_[index - last_index - 1];
}

pb::PaxosMessage::Segment Acceptor::make_tentative_segment(LogIndex previous_index, size_t max_bytes) const {
  pb::PaxosMessage::Segment segment;
  segment.set_previous_index(previous_index);
  segment.set_previous_hash(previous_index == log_.get_last_index() ? log_.get_last_position().hash()
                                                                    : find_entry(previous_index)->hash());
  size_t size_bytes = 0;
  for (size_t offset = previous_index - log_.get_last_index();
       offset < tentative_entries_.size() && size_bytes < max_bytes; ++offset) {
    size_bytes += count_bytes(*segment.add_entries() = *tentative_entries_[offset]);
  }
  return segment;
}

const pb::SyncPosition& Acceptor::get_sync_position(MemberId member_id) const {
  if (member_id == state_.sync_position().member_id()) return state_.sync_position();
  const auto sync_position = std::ranges::find(state_.peer_sync_positions(), member_id, &pb::SyncPosition::member_id);
  return sync_position == state_.peer_sync_positions().end() ? pb::SyncPosition::default_instance() : *sync_position;
}

const pb::SyncPosition* Acceptor::find_replaced_position(MemberId member_id) const {
  return paxos::find_replaced_position(state_.replaced_positions(), get_sync_position(member_id));
}

bool Acceptor::contradicts_chosen_entry(const pb::PaxosMessage& message) const {
  const pb::PaxosPosition& position = message.commit_position();
  return log_.has_other_origin(position, message.restore_hash()) ||
         (position.index() <= get_commit_index() && log_.contradicts(position));
}

void Acceptor::fill_header(pb::PaxosMessage& message) const {
  message.set_promised_ballot(get_promised_ballot());
  *message.mutable_last_position() = log_.get_last_position();
  *message.mutable_commit_position() = log_.get_position(get_commit_index());
  message.set_restore_hash(log_.get_restore_hash());
  message.set_lost_data(has_lost_data());
  *message.mutable_sync_positions() = state_.peer_sync_positions();
  *message.add_sync_positions() = durable_.sync_position;
  *message.mutable_replaced_positions() = state_.replaced_positions();
}

void Acceptor::raise_promise(Ballot ballot) {
  CHECK_INVARIANT(ballot >= get_promised_ballot());
  state_.set_promised_ballot(ballot);
  drop_tentative_entries();
  schedule_write();
}

void Acceptor::advance_commit_index(LogIndex index) { state_.set_commit_index(std::max(get_commit_index(), index)); }

LogIndex Acceptor::append_entry(std::string payload, const pb::PaxosConfiguration* configuration, bool is_tentative) {
  const pb::PaxosPosition previous = get_proposed_position();
  auto entry = std::make_shared<pb::PaxosEntry>();
  entry->set_index(previous.index() + 1);
  entry->set_ballot(get_promised_ballot());
  entry->set_payload(std::move(payload));
  if (configuration != nullptr) *entry->mutable_configuration() = *configuration;
  entry->set_hash(compute_chain_hash(previous.hash(), *entry));
  if (is_tentative || !tentative_entries_.empty()) {
    append_tentative(std::move(entry));
  } else {
    append(std::move(entry));
  }
  return previous.index() + 1;
}

void Acceptor::add_tentative_entries(pb::PaxosMessage::Segment& segment) {
  const pb::PaxosPosition last = get_proposed_position();
  if (segment.previous_index() != last.index() || segment.previous_hash() != last.hash()) return;
  for (pb::PaxosEntry& entry : *segment.mutable_entries()) {
    append_tentative(std::make_shared<const pb::PaxosEntry>(std::move(entry)));
  }
}

void Acceptor::append_tentative(EntryPointer entry) {
  tentative_bytes_ += count_bytes(*entry);
  tentative_entries_.push_back(std::move(entry));
}

void Acceptor::accept_tentative_entries(LogIndex index) {
  while (!tentative_entries_.empty() && tentative_entries_.front()->index() <= index) {
    append(tentative_entries_.front());
  }
}

void Acceptor::accept_tentative_entries(LogIndex index, uint64_t hash) {
  if (index <= log_.get_last_index()) return;
  if (const EntryPointer entry = find_entry(index); entry && entry->hash() == hash) accept_tentative_entries(index);
}

void Acceptor::drop_tentative_entries() {
  tentative_entries_.clear();
  tentative_bytes_ = 0;
}

Acceptor::MergeResult Acceptor::merge_segment(pb::PaxosMessage::Segment& segment) {
  // One equal hash proves that all earlier entries are equal, even trimmed ones.
  int common_count = segment.entries_size();
  while (common_count > 0 &&
         !log_.contains(segment.previous_index() + common_count, segment.entries(common_count - 1).hash())) {
    --common_count;
  }
  if (common_count == 0 && !log_.contains(segment.previous_index(), segment.previous_hash())) {
    return MergeResult::kMismatch;
  }
  if (common_count == segment.entries_size()) return MergeResult::kMerged;
  const LogIndex first_new_index = segment.previous_index() + common_count + 1;
  if (first_new_index <= get_commit_index()) return MergeResult::kContradictsChosenEntry;
  truncate_from(first_new_index);
  for (int i = common_count; i < segment.entries_size(); ++i) {
    append(std::make_shared<const pb::PaxosEntry>(std::move(*segment.mutable_entries(i))));
  }
  return MergeResult::kMerged;
}

void Acceptor::append(EntryPointer entry) {
  if (!tentative_entries_.empty() && tentative_entries_.front()->hash() == entry->hash()) {
    tentative_bytes_ -= count_bytes(*entry);
    tentative_entries_.pop_front();
  } else {
    drop_tentative_entries();
  }
  appended_bytes_ += count_bytes(*entry);
  log_.append(std::move(entry));
  schedule_write();
}

void Acceptor::truncate_from(LogIndex index) {
  CHECK_INVARIANT(index > get_commit_index());
  log_.truncate_from(index);
  if (index > written_index_) return;
  schedule_write().truncate_from = index;
  written_index_ = index - 1;
  durable_.last_index = std::min(durable_.last_index, written_index_);
  for (WriteSummary& summary : unsynced_writes_) summary.last_index = std::min(summary.last_index, written_index_);
}

void Acceptor::trim_log(LogIndex index) {
  CHECK_INVARIANT(index <= get_commit_index());
  log_.trim(schedule_write().checkpoint.emplace(log_.make_checkpoint(index, get_promised_ballot())));
}

void Acceptor::reset_log(const pb::PaxosCheckpoint& checkpoint) {
  drop_tentative_entries();
  truncate_from(get_commit_index() + 1);
  log_.trim(schedule_write().checkpoint.emplace(checkpoint));
  advance_commit_index(checkpoint.position().index());
}

void Acceptor::clear_reboot() {
  if (!is_rebooted()) return;
  state_.clear_is_rebooted();
  schedule_write();
}

void Acceptor::finish_recovery() {
  clear_reboot();
  if (is_intact()) return;
  is_copy_ = false;
  state_.set_intact(true);
  state_.set_lost_data(false);
  state_.clear_has_only_fetched_entries();
  schedule_write();
}

void Acceptor::record_full_round(bool is_second_round) {
  has_finished_full_round_ = true;
  if (!is_second_round) return;
  state_.set_confirmed_incarnation(state_.sync_position().incarnation());
  schedule_write();
}

void Acceptor::start_incarnation() {
  pb::SyncPosition sync_position = state_.sync_position();
  sync_position.set_incarnation(sync_position.incarnation() + (is_intact() ? 1 : kSuspectIncarnationIncrement));
  merge_sync_position(*state_.mutable_sync_position(), *state_.mutable_replaced_positions(), sync_position, nullptr);
  has_new_incarnation_ = true;
  ++incarnation_version_;
  schedule_write();
}

bool Acceptor::merge_own_sync_position(const pb::SyncPosition& sync_position,
                                       const pb::SyncPosition* replaced_position) {
  const uint64_t confirmed_incarnation = state_.confirmed_incarnation();
  const pb::SyncPosition* disk_position = find_replaced_position(sync_position.member_id());
  if (disk_position == nullptr || !is_abandoned(state_.sync_position(), disk_position, confirmed_incarnation))
    disk_position = &state_.sync_position();
  // An earlier release drops the replaced sync position, which may have exposed a rollback. A full round has compared
  // it.
  const bool is_ignored = is_abandoned(sync_position, replaced_position, confirmed_incarnation) &&
                          (replaced_position != nullptr || has_finished_full_round_);
  const pb::SyncPosition* evidence = is_ignored ? replaced_position : &sync_position;
  const bool lacks_writes = evidence != nullptr && is_ahead(*evidence, *disk_position);
  // After a restore, whatever the disk lacks belongs to an earlier generation.
  const bool is_data_lost = lacks_writes ? evidence->write_sequence() > 0 : state_.lost_data();
  const bool is_rollback = is_ahead(sync_position, state_.sync_position()) || is_data_lost != state_.lost_data();
  merge_sync_position(*state_.mutable_sync_position(), *state_.mutable_replaced_positions(), sync_position,
                      replaced_position);
  if (is_rollback) record_rollback(is_data_lost);
  return is_rollback;
}

void Acceptor::record_rollback(bool is_data_lost) {
  state_.set_intact(false);
  state_.clear_restored_index();
  state_.set_lost_data(is_data_lost);
  has_new_incarnation_ = false;
  ++incarnation_version_;
  schedule_write();
}

bool Acceptor::merge_peer_sync_position(const pb::SyncPosition& sync_position,
                                        const pb::SyncPosition* replaced_position) {
  if (sync_position.incarnation() == 0) return false;
  auto& sync_positions = *state_.mutable_peer_sync_positions();
  const auto found = std::ranges::find(sync_positions, sync_position.member_id(), &pb::SyncPosition::member_id);
  pb::SyncPosition& known_position = found == sync_positions.end() ? *sync_positions.Add() : *found;
  const bool is_new_incarnation = sync_position.incarnation() > known_position.incarnation();
  merge_sync_position(known_position, *state_.mutable_replaced_positions(), sync_position, replaced_position);
  if (!is_new_incarnation) return false;
  ++incarnation_version_;
  schedule_write();
  return true;
}

Write& Acceptor::schedule_write() { return pending_write_ ? *pending_write_ : pending_write_.emplace(); }

Acceptor::WriteSummary Acceptor::summarize_state() const {
  return {write_sequence_,      get_promised_ballot(), log_.get_last_index(),
          incarnation_version_, appended_bytes_,       state_.sync_position()};
}

std::optional<Write> Acceptor::take_write() {
  std::optional<Write> write = std::exchange(pending_write_, std::nullopt);
  if (!write) return write;
  CHECK_INVARIANT(get_commit_index() <= log_.get_last_index());
  write->sequence = ++write_sequence_;
  if (has_new_incarnation_) {
    const bool is_confirmed = state_.confirmed_incarnation() == state_.sync_position().incarnation();
    state_.mutable_sync_position()->set_write_sequence(write_sequence_ + (is_confirmed ? kConfirmedSequenceOffset : 0));
  }
  for (LogIndex index = std::max(written_index_, log_.get_base_index()) + 1; index <= log_.get_last_index(); ++index) {
    write->entries.push_back(log_.get_entry(index));
  }
  written_index_ = log_.get_last_index();
  write->state = state_;
  write->has_lost_data = has_lost_data();
  unsynced_writes_.push_back(summarize_state());
  return write;
}

void Acceptor::report_synced(WriteSequence sequence) {
  while (!unsynced_writes_.empty() && unsynced_writes_.front().sequence <= sequence) {
    durable_ = std::move(unsynced_writes_.front());
    unsynced_writes_.pop_front();
  }
}

}  // namespace clustermap::paxos

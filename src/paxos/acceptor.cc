#include "paxos/acceptor.h"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "base/check.h"

namespace clustermap::paxos {
namespace {

// An intact member may vote in an incarnation that only a minority has seen. A suspect one skips past all of those.
constexpr uint64_t kSuspectIncarnationIncrement = 1 << 20;

}  // namespace

bool is_ahead(const pb::ProgressMark& left, const pb::ProgressMark& right) {
  return std::pair(left.incarnation(), left.write_sequence()) > std::pair(right.incarnation(), right.write_sequence());
}

Acceptor::Acceptor(const StartOptions& options, StoredState stored)
    : log_(std::move(stored.checkpoint), std::move(stored.entries)),
      state_(std::move(stored.state)),
      written_index_(log_.get_last_index()) {
  advance_commit_index(options.applied_index);
  if (options.applied_index < log_.get_base_index() || get_commit_index() > log_.get_last_index()) {
    throw std::runtime_error(fmt::format("applied_index {} or commit_index {} is outside the stored log [{}, {}]",
                                         options.applied_index, get_commit_index(), log_.get_base_index(),
                                         log_.get_last_index()));
  }
  state_.mutable_mark()->set_member_id(options.member_id);
  durable_ = summarize_state();
  if (options.disk_verdict == DiskVerdict::kCurrent) return;
  if (options.disk_verdict == DiskVerdict::kBehind) state_.set_lost_data(true);
  if (is_intact() || has_lost_data()) schedule_write();
  state_.set_intact(false);
}

const pb::ProgressMark& Acceptor::get_mark(MemberId member_id) const {
  if (member_id == state_.mark().member_id()) return state_.mark();
  const auto mark = std::ranges::find(state_.peer_marks(), member_id, &pb::ProgressMark::member_id);
  return mark == state_.peer_marks().end() ? pb::ProgressMark::default_instance() : *mark;
}

bool Acceptor::contradicts_chosen_entry(const pb::PaxosPosition& position) const {
  return position.index() <= get_commit_index() && log_.contradicts(position);
}

void Acceptor::fill_header(pb::PaxosMessage& message) const {
  message.set_promised_ballot(get_promised_ballot());
  *message.mutable_last_position() = log_.get_last_position();
  *message.mutable_commit_position() = log_.get_position(get_commit_index());
  *message.mutable_marks() = state_.peer_marks();
  *message.add_marks() = durable_.mark;
  message.set_lost_data(has_lost_data());
}

void Acceptor::raise_promise(Ballot ballot) {
  CHECK_INVARIANT(ballot >= get_promised_ballot());
  state_.set_promised_ballot(ballot);
  schedule_write();
}

void Acceptor::advance_commit_index(LogIndex index) { state_.set_commit_index(std::max(get_commit_index(), index)); }

LogIndex Acceptor::append_entry(std::string payload, const pb::PaxosConfiguration* configuration) {
  pb::PaxosEntry entry;
  entry.set_index(log_.get_last_index() + 1);
  entry.set_ballot(get_promised_ballot());
  entry.set_payload(std::move(payload));
  if (configuration != nullptr) *entry.mutable_configuration() = *configuration;
  entry.set_hash(compute_chain_hash(log_.get_last_position().hash(), entry));
  append(std::move(entry));
  return log_.get_last_index();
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
  for (int i = common_count; i < segment.entries_size(); ++i) append(std::move(*segment.mutable_entries(i)));
  return MergeResult::kMerged;
}

void Acceptor::append(pb::PaxosEntry entry) {
  log_.append(std::make_shared<const pb::PaxosEntry>(std::move(entry)));
  appended_bytes_ += log_.count_bytes(log_.get_last_index() - 1, log_.get_last_index());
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
  truncate_from(get_commit_index() + 1);
  log_.trim(schedule_write().checkpoint.emplace(checkpoint));
  advance_commit_index(checkpoint.position().index());
}

void Acceptor::finish_recovery() {
  if (is_intact()) return;
  state_.set_intact(true);
  state_.set_lost_data(false);
  schedule_write();
}

void Acceptor::start_incarnation() {
  const uint64_t increment = is_intact() ? 1 : kSuspectIncarnationIncrement;
  state_.mutable_mark()->set_incarnation(state_.mark().incarnation() + increment);
  has_new_incarnation_ = true;
  ++incarnation_version_;
  schedule_write();
}

void Acceptor::record_rollback(const pb::ProgressMark& mark) {
  state_.set_intact(false);
  // After a restore, whatever the disk lacks belongs to an earlier history.
  state_.set_lost_data(mark.write_sequence() > 0);
  *state_.mutable_mark() = mark;
  has_new_incarnation_ = false;
  schedule_write();
}

bool Acceptor::record_peer_mark(const pb::ProgressMark& mark) {
  auto& marks = *state_.mutable_peer_marks();
  const auto found = std::ranges::find(marks, mark.member_id(), &pb::ProgressMark::member_id);
  pb::ProgressMark& known_mark = found == marks.end() ? *marks.Add() : *found;
  const bool is_new_incarnation = mark.incarnation() > known_mark.incarnation();
  known_mark = mark;
  if (!is_new_incarnation) return false;
  ++incarnation_version_;
  schedule_write();
  return true;
}

Write& Acceptor::schedule_write() { return pending_write_ ? *pending_write_ : pending_write_.emplace(); }

Acceptor::WriteSummary Acceptor::summarize_state() const {
  return {write_sequence_,      get_promised_ballot(), log_.get_last_index(),
          incarnation_version_, appended_bytes_,       state_.mark()};
}

std::optional<Write> Acceptor::take_write() {
  std::optional<Write> write = std::exchange(pending_write_, std::nullopt);
  if (!write) return write;
  CHECK_INVARIANT(get_commit_index() <= log_.get_last_index());
  write->sequence = ++write_sequence_;
  if (has_new_incarnation_) state_.mutable_mark()->set_write_sequence(write_sequence_);
  for (LogIndex index = std::max(written_index_, log_.get_base_index()) + 1; index <= log_.get_last_index(); ++index) {
    write->entries.push_back(log_.get_entry(index));
  }
  written_index_ = log_.get_last_index();
  write->state = state_;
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

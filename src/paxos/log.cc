#include "paxos/log.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <stdexcept>
#include <utility>

#include "base/check.h"

namespace clustermap::paxos {
namespace {

constexpr size_t kEntryOverheadBytes = 160;
constexpr int kMaxBallotStartCount = 256;

}  // namespace

bool is_ahead(const pb::PaxosPosition& left, const pb::PaxosPosition& right) {
  return std::pair(left.ballot(), left.index()) > std::pair(right.ballot(), right.index());
}

pb::PaxosPosition to_position(const pb::PaxosEntry& entry) {
  pb::PaxosPosition position;
  position.set_index(entry.index());
  position.set_ballot(entry.ballot());
  position.set_hash(entry.hash());
  return position;
}

size_t count_bytes(const pb::PaxosEntry& entry) { return entry.payload().size() + kEntryOverheadBytes; }

uint64_t compute_chain_hash(uint64_t previous_hash, const pb::PaxosEntry& entry) {
  const auto extend_hash = [](uint64_t hash, uint64_t first_number, uint64_t second_number, const std::string& bytes) {
    const std::array words{hash, first_number, second_number, XXH3_64bits(bytes.data(), bytes.size())};
    return XXH3_64bits(words.data(), sizeof(words));
  };
  uint64_t hash = extend_hash(previous_hash, entry.index(), entry.ballot(), entry.payload());
  for (const pb::PaxosMember& member : entry.configuration().members()) {
    hash = extend_hash(hash, member.id(), member.learner(), member.address());
  }
  return hash;
}

Log::Log(pb::PaxosCheckpoint checkpoint, std::vector<EntryPointer> entries) : checkpoint_(std::move(checkpoint)) {
  for (EntryPointer& entry : entries) {
    const pb::PaxosPosition last = get_last_position();
    if (entry->index() != last.index() + 1 || entry->hash() != compute_chain_hash(last.hash(), *entry)) {
      throw std::runtime_error(
          fmt::format("log entry {} does not continue the hash chain at index {}", entry->index(), last.index()));
    }
    append(std::move(entry));
  }
}

pb::PaxosPosition Log::get_position(LogIndex index) const {
  return index == get_base_index() ? checkpoint_.position() : to_position(*get_entry(index));
}

bool Log::contains(LogIndex index, uint64_t hash) const {
  return index >= get_base_index() && index <= get_last_index() && get_position(index).hash() == hash;
}

bool Log::contradicts(const pb::PaxosPosition& position) const {
  if (position.index() >= get_base_index()) return !contains(position.index(), position.hash());
  const auto& starts = checkpoint_.ballot_starts();
  const auto start = std::find_if(starts.rbegin(), starts.rend(),
                                  [&](const pb::PaxosPosition& first) { return first.index() <= position.index(); });
  return start != starts.rend() && start->ballot() != position.ballot();
}

uint64_t Log::get_restore_hash() const {
  const auto& starts = checkpoint_.ballot_starts();
  return !starts.empty() && starts[0].index() == 1 && get_proposer_id(starts[0].ballot()) == 0 ? starts[0].hash() : 0;
}

bool Log::has_other_origin(const pb::PaxosPosition& position, uint64_t restore_hash) const {
  if (get_restore_hash() == 0 || position.index() == 0) return false;
  // Ballots never decrease along a log. This covers the log of a bootstrap, and senders of release 0.4.
  if (position.ballot() < checkpoint_.ballot_starts(0).ballot()) return true;
  return restore_hash != 0 && restore_hash != get_restore_hash();
}

size_t Log::get_end_offset(LogIndex index) const {
  return index <= get_base_index() ? base_offset_ : slots_.at(index - get_base_index() - 1).end_offset;
}

size_t Log::count_bytes(LogIndex after_index, LogIndex last_index) const {
  return last_index <= after_index ? 0 : get_end_offset(last_index) - get_end_offset(after_index);
}

const pb::PaxosConfiguration& Log::get_configuration(LogIndex index) const {
  const auto next = std::ranges::upper_bound(configuration_indexes_, index);
  if (next == configuration_indexes_.begin()) return checkpoint_.configuration();
  return get_entry(*std::prev(next))->configuration();
}

LogIndex Log::get_last_configuration_index() const {
  return configuration_indexes_.empty() ? get_base_index() : configuration_indexes_.back();
}

pb::PaxosMessage::Segment Log::make_segment(LogIndex previous_index, size_t max_bytes) const {
  pb::PaxosMessage::Segment segment;
  segment.set_needs_snapshot(previous_index < get_base_index());
  segment.set_previous_index(std::max(previous_index, get_base_index()));
  segment.set_previous_hash(get_position(segment.previous_index()).hash());
  if (segment.needs_snapshot()) return segment;
  for (LogIndex index = previous_index; index < get_last_index() && count_bytes(previous_index, index) < max_bytes;) {
    *segment.add_entries() = *get_entry(++index);
  }
  return segment;
}

pb::PaxosCheckpoint Log::make_checkpoint(LogIndex index, Ballot promised_ballot) const {
  pb::PaxosCheckpoint checkpoint = checkpoint_;
  *checkpoint.mutable_position() = get_position(index);
  *checkpoint.mutable_configuration() = get_configuration(index);
  checkpoint.set_promised_ballot(promised_ballot);
  auto& starts = *checkpoint.mutable_ballot_starts();
  Ballot ballot = checkpoint_.position().ballot();
  for (LogIndex next_index = get_base_index() + 1; next_index <= index; ++next_index) {
    if (get_entry(next_index)->ballot() == ballot) continue;
    ballot = get_entry(next_index)->ballot();
    *starts.Add() = get_position(next_index);
  }
  starts.DeleteSubrange(0, std::max(0, starts.size() - kMaxBallotStartCount));
  return checkpoint;
}

void Log::append(EntryPointer entry) {
  CHECK_INVARIANT(entry->index() == get_last_index() + 1 && entry->ballot() >= get_last_position().ballot());
  if (entry->has_configuration()) configuration_indexes_.push_back(entry->index());
  const size_t end_offset = get_end_offset(get_last_index()) + paxos::count_bytes(*entry);
  slots_.push_back({std::move(entry), end_offset});
}

void Log::truncate_from(LogIndex index) {
  slots_.resize(index - get_base_index() - 1);
  std::erase_if(configuration_indexes_, [&](LogIndex configuration_index) { return configuration_index >= index; });
}

void Log::trim(pb::PaxosCheckpoint checkpoint) {
  const LogIndex index = std::min<LogIndex>(checkpoint.position().index(), get_last_index());
  base_offset_ = get_end_offset(index);
  slots_.erase(slots_.begin(), slots_.begin() + static_cast<ptrdiff_t>(index - get_base_index()));
  std::erase_if(configuration_indexes_, [&](LogIndex configuration_index) { return configuration_index <= index; });
  checkpoint_ = std::move(checkpoint);
}

}  // namespace clustermap::paxos

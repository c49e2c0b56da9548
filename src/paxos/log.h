#pragma once

#include <deque>
#include <vector>

#include "paxos/types.h"

namespace clustermap::paxos {

// Whether the log that ends at `left` supersedes the one that ends at `right`: it was accepted in a higher ballot, or
// in the same ballot and is longer.
bool is_ahead(const pb::PaxosPosition& left, const pb::PaxosPosition& right);

pb::PaxosPosition to_position(const pb::PaxosEntry& entry);
// Approximate memory use.
size_t count_bytes(const pb::PaxosEntry& entry);
uint64_t compute_chain_hash(uint64_t previous_hash, const pb::PaxosEntry& entry);

// A checkpoint and the entries after it, in memory. Index arguments range from the base index to the last index unless
// stated otherwise.
class Log {
 public:
  // Throws std::runtime_error unless `entries` continue the checkpoint's hash chain.
  Log(pb::PaxosCheckpoint checkpoint, std::vector<EntryPointer> entries);

  LogIndex get_base_index() const { return checkpoint_.position().index(); }
  LogIndex get_last_index() const { return get_base_index() + slots_.size(); }
  // `index` is above the base index.
  const EntryPointer& get_entry(LogIndex index) const { return slots_.at(index - get_base_index() - 1).entry; }
  pb::PaxosPosition get_position(LogIndex index) const;
  pb::PaxosPosition get_last_position() const { return get_position(get_last_index()); }
  // Accepts any index.
  bool contains(LogIndex index, uint64_t hash) const;
  // Whether this log is known to have another entry at position.index(), which may be below the base index.
  bool contradicts(const pb::PaxosPosition& position) const;
  // Identifies the restore that started this generation. 0 if none did, or if the checkpoint no longer lists its
  // ballot.
  uint64_t get_restore_hash() const;
  // Whether a log of chosen entries that ends at `position` is known to have another start than this one.
  // `restore_hash` is that of the other log, or 0. Accepts any index.
  bool has_other_origin(const pb::PaxosPosition& position, uint64_t restore_hash) const;
  // Approximate memory used by the entries in (after_index, last_index]. Trimmed entries count as 0.
  size_t count_bytes(LogIndex after_index, LogIndex last_index) const;

  // The configuration in force after the entry at `index`; empty before the first entry.
  const pb::PaxosConfiguration& get_configuration(LogIndex index) const;
  LogIndex get_last_configuration_index() const;

  // The entries after `previous_index`, until they reach `max_bytes`. Below the base index, sets needs_snapshot.
  pb::PaxosMessage::Segment make_segment(LogIndex previous_index, size_t max_bytes) const;
  pb::PaxosCheckpoint make_checkpoint(LogIndex index, Ballot promised_ballot) const;

  void append(EntryPointer entry);
  void truncate_from(LogIndex index);
  // Replaces the entries up to the checkpoint's index, which may be beyond the last index.
  void trim(pb::PaxosCheckpoint checkpoint);

 private:
  struct Slot {
    EntryPointer entry;
    size_t end_offset = 0;  // Cumulative size, including this entry.
  };

  size_t get_end_offset(LogIndex index) const;

  pb::PaxosCheckpoint checkpoint_;
  size_t base_offset_ = 0;
  std::deque<Slot> slots_;
  std::vector<LogIndex> configuration_indexes_;
};

}  // namespace clustermap::paxos

#pragma once

#include <set>

#include "paxos/types.h"
#include "store/state_store.h"

// The tail of a stored log is its unapplied entries. Each may have been chosen, or replaced in a later ballot.
namespace clustermap::replica {

// The hash of an entry covers all earlier ones, so it identifies the entry in the log of every member and history.
using EntryHashes = std::set<uint64_t>;

// The state of a store after the entry at `position`.
struct TailState {
  pb::PaxosPosition position;
  RecordSet records;
  CommandIndex command_index;
  EpochNumber installed_epoch;
  bool is_sealed = false;  // The published records are exactly those of `installed_epoch`.
};

// Applies the tail of `log`. Returns the chosen state, which has no position, and then the state after each entry.
std::vector<TailState> trace_log_tail(store::StateStore& store, const paxos::StoredState& log);

// Removes the first entry after `applied_index` that is in `hashes`, and all later ones. Returns its index, if any.
std::optional<paxos::LogIndex> truncate_log_tail(paxos::StoredState& log, paxos::LogIndex applied_index,
                                                 const EntryHashes& hashes);

// Describes `log` up to `applied_index`. Returns an empty checkpoint if `log` lacks that index or is damaged.
pb::PaxosCheckpoint make_chosen_prefix(const paxos::StoredState& log, paxos::LogIndex applied_index);

// Whether `chosen_prefix`, of the same history, proves that the entry at `position` was never chosen.
bool is_entry_replaced(const pb::PaxosPosition& position, const pb::PaxosCheckpoint& chosen_prefix);

}  // namespace clustermap::replica

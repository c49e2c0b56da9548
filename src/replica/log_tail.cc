#include "replica/log_tail.h"

#include "paxos/log.h"
#include "replica/sequencer.h"

namespace clustermap::replica {

std::vector<TailState> trace_log_tail(store::StateStore& store, const paxos::StoredState& log) {
  std::vector<TailState> states;
  const auto add_state = [&](const pb::PaxosPosition& position) {
    states.push_back({position, store.get_installed_records(), store.get_state().installed_command_index(),
                      store.get_installed_epoch(), store.get_installed_epoch() == store.get_state().epoch()});
  };
  add_state({});
  Sequencer sequencer(store);
  for (const paxos::EntryPointer& entry : log.entries) {
    if (entry->index() <= store.get_state().applied_index()) continue;
    sequencer.apply_chosen_entry(*entry);
    add_state(paxos::to_position(*entry));
  }
  return states;
}

std::optional<paxos::LogIndex> truncate_log_tail(paxos::StoredState& log, paxos::LogIndex applied_index,
                                                 const EntryHashes& hashes) {
  const auto first_removed = std::ranges::find_if(log.entries, [&](const paxos::EntryPointer& entry) {
    return entry->index() > applied_index && hashes.contains(entry->hash());
  });
  if (first_removed == log.entries.end()) return std::nullopt;
  const paxos::LogIndex index = (*first_removed)->index();
  log.entries.erase(first_removed, log.entries.end());
  return index;
}

pb::PaxosCheckpoint make_chosen_prefix(const paxos::StoredState& log, paxos::LogIndex applied_index) try {
  const paxos::Log verified_log(log.checkpoint, log.entries);
  if (applied_index < verified_log.get_base_index() || applied_index > verified_log.get_last_index()) return {};
  return verified_log.make_checkpoint(applied_index, log.state.promised_ballot());
} catch (const std::runtime_error&) {
  return {};
}

bool is_entry_replaced(const pb::PaxosPosition& position, const pb::PaxosCheckpoint& chosen_prefix) {
  // The ballots in a log never decrease.
  if (position.index() > chosen_prefix.position().index()) return position.ballot() < chosen_prefix.position().ballot();
  return paxos::Log(chosen_prefix, {}).contradicts(position);
}

}  // namespace clustermap::replica

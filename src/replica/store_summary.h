#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "replica/log_tail.h"

namespace clustermap::replica {

// What a restore needs of its source, or of a store that has survived.
struct StoreSummary {
  std::filesystem::path path;
  // These three include the unapplied entries of the log, because any of them may have been acknowledged.
  RecordSet records;
  store::HistoryCounters counters;
  EpochNumber installed_epoch;
  CommandIndex chosen_index;  // The last command that is known to be chosen.
  // Ballot and index. Of two logs of one history, that with the greater position has every chosen entry of the other.
  std::pair<uint64_t, uint64_t> last_position;
  pb::PaxosCheckpoint chosen_prefix;   // Of the log. Empty if it is unknown.
  std::vector<TailState> tail_states;  // As trace_log_tail() returns them. Only of a surviving store.
  std::string first_chain_hash;        // Of the bootstrap's result. Empty if that is trimmed.
  int64_t last_command_time_ms = 0;
  int64_t change_time_ms = 0;
  std::set<MemberId> removed_member_ids;
  std::set<MemberId> voter_ids;
  bool is_intact = false;           // The member has finished its recovery on this store.
  bool is_recovering = false;       // It has started on this store, and has not finished that recovery.
  std::string damage;               // If it is not empty, the store was readable only up to this error.
  size_t corrected_byte_count = 0;  // In its write-ahead logs.
};

pb::PaxosConfiguration find_last_configuration(const paxos::StoredState& log);

// Sets all fields that `store` and `configuration` determine, and takes every installed command as chosen.
StoreSummary summarize_store(const store::StateStore& store, const pb::PaxosConfiguration& configuration);

using StoreVisitor = std::function<void(const store::StateStore&)>;

// Reads a closed store without changing it. A damaged one is salvaged in `scratch_path`, which the caller deletes.
// Throws std::runtime_error if no part of it is readable. The last call of `visitor` has the summarized store.
// The tail of its log ends before the first of `omitted_entries`.
StoreSummary read_store_summary(const std::filesystem::path& path, const std::filesystem::path& scratch_path,
                                const EntryHashes& omitted_entries, const StoreVisitor& visitor);

}  // namespace clustermap::replica

#pragma once

#include <map>
#include <set>
#include <vector>

#include "records/record_set.h"
#include "restore/counters.h"

// What a restore knows: the contents of the files that it was given, and the decisions of the operator.
namespace clustermap::restore {

// The replicated state at one position of the log.
struct State {
  EpochNumber epoch = 0;  // The last sealed one. `records` may have later writes.
  std::string hash{};     // Of `epoch`.
  RecordSet records{};
  // A cache has none of the remaining fields.
  CommandIndex command_index = 0;  // Of the last command with a result.
  std::string chain_hash{};        // Covers those commands and their results.
  uint64_t log_index = 0;
  int64_t time_ms = 0;                  // Of the last command.
  std::vector<std::string> commands{};  // In a pending state: describes those whose results its entry adds.
  uint64_t block_count = 0;             // Of the result blocks that `chain_hash` covers.
};

// A subscriber's epoch for which a member has chosen another hash.
struct Claim {
  std::string subscriber;
  EpochNumber epoch = 0;
  std::string hash{};
};

// A store, a backup or a cache.
struct Input {
  std::string name;  // Its path.
  bool is_cache = false;
  bool is_archive = false;  // Its member has replaced this store with another.
  bool is_damaged = false;  // The remaining fields describe its readable part.
  State chosen{};
  // The state after each accepted entry that has results or a seal. Each may have been chosen, or replaced.
  std::vector<State> pending{};
  // The ballot and the index of the last entry. Of two logs, the greater has every chosen entry of the other.
  std::pair<uint64_t, uint64_t> last_position{};
  std::vector<std::string> unresolved_commands{};  // Describes those in its log that have no result there.
  std::set<MemberId> learner_ids{};
  int64_t change_time_ms = 0;  // Of its files.
  // What its history retains of the states before `chosen`: the latest epochs' hashes, and the hashes at the chosen
  // states of the other inputs. By epoch, and by block count.
  std::map<uint64_t, std::string> epoch_hashes{};
  std::map<uint64_t, std::string> chain_hashes{};
  // If it is restoring: describes the commands with which users have changed the map since the restore.
  std::vector<std::string> restoring_commands{};
  bool is_stale = false;        // A backup from a member without quorum.
  std::vector<Claim> claims{};  // That the operator has not overruled.
};

// A store that has lost some or all of its contents.
struct Damage {
  std::string description;
  EpochNumber synced_epoch = 0;  // The last one that the store had synced, or 0 if that is unknown.
};

struct Evidence {
  std::vector<Input> inputs{};  // Of two with the same state, the earlier is used.
  std::vector<Damage> damages{};
  // These two are from the files that a member keeps outside its store.
  std::vector<CounterObservation> observations{};
  std::vector<RecordSet> revocations{};
};

enum class PendingDecision : uint8_t { kNone, kApply, kDiscard };

// An error that one of these resolves has the name of its command-line option as Error::field.
struct Decisions {
  std::optional<size_t> source_index{};                      // --source: an input of the generation to restore.
  bool ignores_newer_inputs = false;                         // --ignore-newer-inputs: restore exactly that input.
  PendingDecision pending_entries = PendingDecision::kNone;  // --pending-entries
  bool accepts_damaged_store = false;                        // --accept-damaged-store
  std::set<MemberId> member_ids{};                           // --members. If it is empty, the source's voters.
  Counters minimum{};                                        // --min-epoch and --min-pool-id
  uint64_t min_generation_number = 0;                        // --min-generation
};

}  // namespace clustermap::restore

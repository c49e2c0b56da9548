#pragma once

#include <deque>

#include "paxos/types.h"
#include "replica/fault_budget.h"
#include "replica/outcome.h"
#include "store/state_store.h"

namespace clustermap::replica {

// Whether the command changes the Paxos configuration.
inline bool is_membership_command(const pb::Command& command) {
  return command.kind() == pb::Command::ADD_MEMBER || command.kind() == pb::Command::REMOVE_MEMBER ||
         (command.kind() == pb::Command::UPDATE_MEMBER && !command.member_address().empty());
}

// One Commands entry.
struct CommandBatch {
  google::protobuf::Arena arena;
  pb::Commands& entry = *google::protobuf::Arena::CreateMessage<pb::Commands>(&arena);
  paxos::LogIndex log_index = 0;
  uint64_t entry_hash = 0;
  uint64_t row_number = 0;  // In the history, once the entry is chosen.
};

// A command that is in the log and has no installed result.
struct UnresolvedCommand {
  std::shared_ptr<CommandBatch> batch;
  const pb::Command* command = nullptr;
};

// What one Results entry changed.
struct Installation {
  pb::Results entry;
  pb::ResultBlock block;
  std::vector<pb::Command> underestimated_commands;  // One for each result `fuel_underestimated`.
  pb::WriteSet write_set;                            // Of all commands, in order.
  std::shared_ptr<const pb::StateUpdate> update;     // Present if the entry sealed writes.
};

// The state machine that the log drives: it queues commands and installs their agreed results. It executes nothing,
// so its state depends only on the chosen entries. It does no I/O.
class Sequencer {
 public:
  explicit Sequencer(store::StateStore& store) : store_(store) { reload_state(); }

  // Call after the store has installed a snapshot. Drops the accepted commands.
  void reload_state();
  // Queues the commands of an entry that is not chosen yet. Entries must come in log order.
  void add_accepted_entry(const pb::PaxosEntry& entry);
  // Call when an accepted entry has left the log, before another entry is applied.
  void drop_accepted_commands() { unresolved_.resize(committed_count_); }
  // Returns null unless `entry` holds results that continue the installed ones. Valid until the next call.
  // `on_results` is called with the results in the history, before the slower work of installing and sealing the
  // writes.
  Installation* apply_chosen_entry(
      const pb::PaxosEntry& entry,
      const std::function<void(const Installation&)>& on_results = [](const Installation&) {});

  const FaultLedger& get_fault_ledger() const { return fault_ledger_; }
  CommandIndex get_installed_index() const { return store_.get_state().installed_command_index(); }
  CommandIndex get_committed_index() const { return get_installed_index() + committed_count_; }
  CommandIndex get_accepted_index() const { return get_installed_index() + unresolved_.size(); }
  // `index` is above the installed index and at most the accepted index.
  const UnresolvedCommand& get_command(CommandIndex index) const {
    return unresolved_.at(index - get_installed_index() - 1);
  }
  // Covers all installed commands and results.
  const Digest& get_chain_hash() const { return chain_hash_; }
  std::string_view get_active_module() const;
  // The member that an applied or unresolved command removes, until the configuration follows. Otherwise 0.
  MemberId find_departing_member() const;
  const store::StateStore& get_store() const { return store_; }

  static bool holds_commands(const pb::PaxosEntry& entry);

 private:
  void commit_commands(const pb::PaxosEntry& entry);
  bool continues_installed_results(const pb::Results& results) const;
  // Moves the oldest unresolved command to installation_. `installed_epoch` holds all writes up to that command.
  void add_result(const pb::Execution& execution, EpochNumber& installed_epoch);
  void record_membership_change(const pb::Command& command);
  void finish_membership_change(const pb::PaxosConfiguration& configuration);

  store::StateStore& store_;
  Digest chain_hash_{};
  std::deque<UnresolvedCommand> unresolved_;
  size_t committed_count_ = 0;
  // Members only so that their memory is reused.
  Installation installation_;
  FaultLedger fault_ledger_;
  pb::Outcome outcome_;
  size_t last_entry_bytes_ = 0;
};

}  // namespace clustermap::replica

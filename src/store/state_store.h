#pragma once

#include "protocol/epoch_codec.h"
#include "store/deferred_records.h"
#include "store/history.h"

namespace clustermap::store {

// Everything but the history rows that a replica needs to continue after state.applied_index().
struct StateSnapshot {
  pb::ReplicatedState state;
  EpochState sealed;
  pb::WriteSet unsealed_writes;
};

// The replicated state: the sealed records, the writes installed since the seal, and the history.
// Changes go into the open batch of the WriteBuffer; call write_state() before that batch is submitted.
class StateStore {
 public:
  // Loads the state. Throws CorruptionError if the records do not match their hash.
  explicit StateStore(WriteBuffer& buffer);
  StateStore(const StateStore&) = delete;

  const pb::ReplicatedState& get_state() const { return state_; }
  pb::ReplicatedState& get_mutable_state() { return state_; }
  const History& get_history() const { return history_; }
  History& get_history() { return history_; }
  const EpochState& get_sealed_state() const { return sealed_; }
  const RecordSet& get_installed_records() const { return installed_records_.get_record_set(); }
  // Cheaper than get_installed_records() for single records between seals.
  const RecordReader& get_installed_reader() const { return installed_records_; }
  // The epoch that holds, or will hold, all installed writes to published sections.
  EpochNumber get_installed_epoch() const { return state_.epoch() + (has_unsealed_published_writes_ ? 1 : 0); }
  bool has_unsealed_writes() const { return !unsealed_writes_.empty(); }
  size_t get_unsealed_bytes() const { return unsealed_writes_.size(); }
  GenerationCounters get_counters() const {
    return {state_.epoch(), state_.installed_command_index(), state_.restored_pool_id()};
  }

  void install_writes(const pb::WriteSet& write_set);
  // Makes a new epoch unless only the system section has changed. A quarantined epoch has no delta.
  pb::StateUpdate seal_writes();
  // Reads what the next seal needs of the newest stored epoch, so that the seal does not wait for the disk.
  void load_next_sampled_key();
  // Seals the writes into `epoch`, and trims all earlier epochs because no delta leads from them to it.
  void seal_writes_after_gap(EpochNumber epoch);
  void write_state();

  StateSnapshot take_snapshot() const;
  // Call it before an empty store imports rows. Returns false if it has rows of a sender with another
  // `restored_pool_id`. Before the first generation, nothing else distinguishes the logs that a restore has separated.
  bool try_record_import_origin(uint32_t restored_pool_id);
  void install_snapshot(StateSnapshot snapshot);

 private:
  void load_sealed_records();
  void write_record(std::string key, std::optional<std::string_view> value);
  // Replaces the stored records, which are those of `sealed_`.
  void write_records(const RecordSet& records);
  void clear_unsealed_writes();

  WriteBuffer& buffer_;
  pb::ReplicatedState state_;
  History history_;
  EpochState sealed_;
  DeferredRecords installed_records_;
  std::string unsealed_writes_;  // An encoded WriteSet, in the order of installation.
  size_t stored_unsealed_bytes_ = 0;
  bool has_unsealed_published_writes_ = false;
  uint64_t stored_format_version_ = kFormatVersion;
  uint64_t unsealed_row_count_ = 0;
  std::optional<std::string> next_sampled_key_;  // That of the newest stored epoch, once it has been read.
  std::optional<std::string> import_origin_;
};

EpochNumber read_stored_epoch(const Database& database);

}  // namespace clustermap::store

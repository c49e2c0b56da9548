#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "protocol/epoch_codec.h"
#include "sandbox/record_view.h"
#include "sandbox/write_layer.h"

namespace clustermap::sandbox {

// Committed records, overlaid with the writes of applied commands whose results are not committed yet.
class SpeculativeRecords final : public RecordView {
 public:
  explicit SpeculativeRecords(RecordSet committed = {}) : committed_(std::move(committed)) {}
  SpeculativeRecords(const SpeculativeRecords& other);
  SpeculativeRecords& operator=(SpeculativeRecords&&) = default;

  std::optional<std::string_view> find_record(std::string_view key) const override;
  std::optional<std::string_view> seek_key(std::string_view prefix, std::string_view key) const override;
  MapSize get_size() const override;

  // `command_index` must not decrease between calls, unless the speculative writes were discarded.
  void add_speculative_writes(CommandIndex command_index, const Writes& writes);
  // Replaces the committed records and drops the speculative writes up to `command_index`.
  void install_records(CommandIndex command_index, RecordSet committed);
  void discard_speculative_writes();
  const RecordSet& get_committed_records() const { return committed_; }
  const WriteLayer& get_speculative_writes() const { return speculative_; }

 private:
  RecordSet committed_;
  WriteLayer speculative_;
  // Finds the entries of speculative_, which are thousands under load, without comparing keys.
  absl::flat_hash_map<std::string_view, WriteLayer::Entries::iterator> entries_by_key_;
  std::deque<std::pair<CommandIndex, WriteLayer::Entries::iterator>> written_entries_;
  MapSize speculative_size_;
};

}  // namespace clustermap::sandbox

#pragma once

#include <deque>

#include "protocol/epoch_codec.h"
#include "sandbox/record_table.h"
#include "sandbox/record_view.h"
#include "sandbox/write_layer.h"

namespace clustermap::sandbox {

// Committed records, overlaid with the writes of applied commands whose results are not committed yet.
class SpeculativeRecords final : public RecordView {
 public:
  explicit SpeculativeRecords(const RecordSet& committed = {});

  std::optional<std::string_view> find_record(std::string_view key) const override;
  std::optional<std::string_view> seek_key(std::string_view prefix, std::string_view key) const override;
  MapSize get_size() const override { return written_keys_.empty() ? committed_.get_size() : speculative_size_; }

  // `command_index` must not decrease between calls, unless the speculative writes were discarded.
  void add_speculative_writes(CommandIndex command_index, const Writes& writes);
  // Applies committed writes and drops the speculative writes up to `command_index`.
  void install_writes(CommandIndex command_index, const Writes& writes);
  void discard_speculative_writes();

 private:
  RecordTable committed_;
  WriteLayer speculative_;
  std::deque<std::pair<CommandIndex, std::string>> written_keys_;
  MapSize speculative_size_;
};

}  // namespace clustermap::sandbox

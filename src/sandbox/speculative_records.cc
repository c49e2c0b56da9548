#include "sandbox/speculative_records.h"

namespace clustermap::sandbox {

std::optional<std::string_view> SpeculativeRecords::find_record(std::string_view key) const {
  return speculative_.find_record(committed_, key);
}

std::optional<std::string_view> SpeculativeRecords::seek_key(std::string_view prefix, std::string_view key) const {
  return speculative_.skip_tombstones([this](std::string_view bound) { return committed_.seek_key(bound); }, prefix,
                                      key);
}

MapSize SpeculativeRecords::get_size() const {
  if (!written_keys_.empty()) return speculative_size_;
  return {static_cast<int64_t>(committed_.get_record_count()), static_cast<int64_t>(committed_.get_byte_count())};
}

void SpeculativeRecords::add_speculative_writes(CommandIndex command_index, const Writes& writes) {
  speculative_size_ = get_size();
  for (const pb::Write& write : writes) {
    speculative_size_.replace_record(write.key(), find_record(write.key()), get_written_value(write));
    speculative_.add_write(write, command_index);
    written_keys_.emplace_back(command_index, write.key());
  }
}

void SpeculativeRecords::install_records(CommandIndex command_index, RecordSet committed) {
  speculative_.empty_ranges.clear();
  committed_ = std::move(committed);
  for (; !written_keys_.empty() && written_keys_.front().first <= command_index; written_keys_.pop_front()) {
    const auto entry = speculative_.entries.find(written_keys_.front().second);
    if (entry != speculative_.entries.end() && entry->second.command_index <= command_index) {
      speculative_.entries.erase(entry);
    }
  }
}

void SpeculativeRecords::discard_speculative_writes() {
  speculative_ = {};
  written_keys_.clear();
}

}  // namespace clustermap::sandbox

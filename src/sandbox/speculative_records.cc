#include "sandbox/speculative_records.h"

namespace clustermap::sandbox {

SpeculativeRecords::SpeculativeRecords(const RecordSet& committed) {
  committed.scan_records({}, {}, [this](std::string_view key, std::string_view value) {
    committed_.put_record(key, value);
    return true;
  });
}

std::optional<std::string_view> SpeculativeRecords::find_record(std::string_view key) const {
  return speculative_.find_record(committed_, key);
}

std::optional<std::string_view> SpeculativeRecords::seek_key(std::string_view prefix, std::string_view key) const {
  return speculative_.skip_tombstones([this](std::string_view bound) { return committed_.seek_key(bound); }, prefix,
                                      key);
}

void SpeculativeRecords::add_speculative_writes(CommandIndex command_index, const Writes& writes) {
  speculative_size_ = get_size();
  for (const pb::Write& write : writes) {
    speculative_size_.replace_record(write.key(), find_record(write.key()), get_written_value(write));
    speculative_.add_write(write, command_index);
    written_keys_.emplace_back(command_index, write.key());
  }
}

void SpeculativeRecords::install_writes(CommandIndex command_index, const Writes& writes) {
  speculative_.empty_ranges.clear();
  for (const pb::Write& write : writes) {
    write.has_value() ? committed_.put_record(write.key(), write.value()) : committed_.delete_record(write.key());
  }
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

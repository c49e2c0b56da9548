#include "sandbox/speculative_records.h"

namespace clustermap::sandbox {

SpeculativeRecords::SpeculativeRecords(const SpeculativeRecords& other)
    : committed_(other.committed_), speculative_(other.speculative_), speculative_size_(other.speculative_size_) {
  for (const auto& [command_index, other_entry] : other.written_entries_) {
    const auto entry = speculative_.entries.find(other_entry->first);
    entries_by_key_.emplace(entry->first, entry);
    written_entries_.emplace_back(command_index, entry);
  }
}

std::optional<std::string_view> SpeculativeRecords::find_record(std::string_view key) const {
  const auto entry = entries_by_key_.find(key);
  if (entry == entries_by_key_.end()) return committed_.find_record(key);
  return entry->second->second.value;
}

std::optional<std::string_view> SpeculativeRecords::seek_key(std::string_view prefix, std::string_view key) const {
  return speculative_.skip_tombstones([this](std::string_view bound) { return committed_.seek_key(bound); }, prefix,
                                      key);
}

MapSize SpeculativeRecords::get_size() const {
  if (!written_entries_.empty()) return speculative_size_;
  return {static_cast<int64_t>(committed_.get_record_count()), static_cast<int64_t>(committed_.get_byte_count())};
}

void SpeculativeRecords::add_speculative_writes(CommandIndex command_index, const Writes& writes) {
  if (writes.empty()) return;
  speculative_size_ = get_size();
  speculative_.empty_ranges.clear();
  for (const pb::Write& write : writes) {
    speculative_size_.replace_record(write.key(), find_record(write.key()), get_written_value(write));
    const auto indexed = entries_by_key_.find(write.key());
    const bool is_new = indexed == entries_by_key_.end();
    const auto entry = is_new ? speculative_.emplace_entry(write.key()) : indexed->second;
    if (is_new) entries_by_key_.emplace(entry->first, entry);
    entry->second.value = get_written_value(write);
    ++entry->second.write_count;
    written_entries_.emplace_back(command_index, entry);
  }
}

void SpeculativeRecords::install_records(CommandIndex command_index, RecordSet committed) {
  speculative_.empty_ranges.clear();
  committed_ = std::move(committed);
  for (; !written_entries_.empty() && written_entries_.front().first <= command_index; written_entries_.pop_front()) {
    const auto entry = written_entries_.front().second;
    if (--entry->second.write_count > 0) continue;
    entries_by_key_.erase(entry->first);
    speculative_.entries.erase(entry);
  }
}

void SpeculativeRecords::discard_speculative_writes() {
  entries_by_key_.clear();
  written_entries_.clear();
  speculative_ = {};
}

}  // namespace clustermap::sandbox

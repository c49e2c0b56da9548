#include "sandbox/staged_records.h"

namespace clustermap::sandbox {
namespace {

// The batch doubles while one scan continues, so short and nested scans read little that they do not use.
constexpr size_t kMinBatchSize = 2;
constexpr size_t kMaxBatchSize = 128;

using Batch = std::vector<record_tree::RecordView>;

// Applies the entries of `layer` to `batch`, which has the first records below that layer that start with `prefix` and
// are not less than `key`, or all of them if `is_complete`. Returns whether the new batch is complete.
bool apply_layer(const WriteLayer& layer, std::string_view prefix, std::string_view key, size_t max_count,
                 bool is_complete, Batch& batch) {
  auto entry = layer.find_lower_bound(key);
  const auto has_entry = [&] { return entry != layer.entries.end() && entry->first.starts_with(prefix); };
  if (!has_entry()) return is_complete;
  const Batch base = std::exchange(batch, {});
  auto record = base.begin();
  for (size_t count = 0; count < max_count; ++count) {
    const bool has_record = record != base.end();
    if (!has_record && (!is_complete || !has_entry())) return is_complete;
    if (has_record && (!has_entry() || record->key < entry->first)) {
      batch.push_back(*record++);
      continue;
    }
    if (has_record && record->key == entry->first) ++record;
    if (entry->second.value) batch.push_back({entry->first, *entry->second.value});
    ++entry;
  }
  return false;
}

}  // namespace

const WriteLayer::Entry* StagedRecords::LayerCursor::find_entry(std::string_view key) {
  if (entries_.empty() || key < entries_.begin()->first || key > entries_.rbegin()->first) return nullptr;
  if (position_ != entries_.end() && position_->first < key) ++position_;
  const bool is_lower_bound = position_ != entries_.end() && key <= position_->first &&
                              (position_ == entries_.begin() || std::prev(position_)->first < key);
  if (!is_lower_bound) position_ = entries_.lower_bound(key);
  return position_->first == key ? &position_->second : nullptr;
}

std::optional<std::string_view> StagedRecords::find_record(std::string_view key) const {
  if (!batch_.empty() && batch_[batch_index_].key == key) return batch_[batch_index_].value;
  if (const WriteLayer::Entry* entry = staged_cursor_.find_entry(key)) return entry->value;
  return find_base_record(key);
}

std::optional<std::string_view> StagedRecords::find_base_record(std::string_view key) const {
  if (const WriteLayer::Entry* entry = speculative_cursor_.find_entry(key)) return entry->value;
  return base_.get_committed_records().find_record(key);
}

std::optional<std::string_view> StagedRecords::seek_key(std::string_view prefix, std::string_view key) const {
  // A scan continues at its previous key and a zero byte.
  if (key.ends_with('\0')) {
    const bool is_next = !batch_.empty() && batch_[batch_index_].key == key.substr(0, key.size() - 1);
    if (is_next && batch_index_ + 1 < batch_.size()) {
      const std::string_view next_key = batch_[++batch_index_].key;
      return next_key.starts_with(prefix) ? std::optional(next_key) : std::nullopt;
    }
    read_batch(prefix, key, is_next ? std::min(2 * batch_.size(), kMaxBatchSize) : kMinBatchSize);
    if (!batch_.empty()) return batch_.front().key;
  }
  return writes_.skip_tombstones([&](std::string_view bound) { return base_.seek_key(prefix, bound); }, prefix, key);
}

void StagedRecords::read_batch(std::string_view prefix, std::string_view key, size_t max_count) const {
  batch_.clear();
  batch_index_ = 0;
  base_.get_committed_records().scan_records(prefix, key, [&](std::string_view found_key, std::string_view value) {
    batch_.push_back({found_key, value});
    return batch_.size() < max_count;
  });
  bool is_complete = batch_.size() < max_count;
  for (const WriteLayer* layer : {&base_.get_speculative_writes(), &writes_}) {
    is_complete = apply_layer(*layer, prefix, key, max_count, is_complete, batch_);
  }
}

void StagedRecords::add_writes(const Writes& writes) {
  batch_.clear();
  for (const pb::Write& write : writes) {
    size_.replace_record(write.key(), find_record(write.key()), get_written_value(write));
    written_bytes_ += write.ByteSizeLong();
    writes_.add_write(write);
  }
}

void StagedRecords::copy_changes(Writes& changes) const {
  for (const auto& [key, entry] : writes_.entries) {
    if (find_base_record(key) != entry.value) add_write(changes, key, entry.value);
  }
}

}  // namespace clustermap::sandbox

#include "feed/publisher/change_log.h"

#include <algorithm>
#include <cstring>

namespace clustermap::feed {
namespace {

struct [[gnu::packed]] ChangeHeader {
  WordMask word_mask;
  uint32_t key_size;
};

uint64_t get_hash_prefix(std::string_view hash) {
  uint64_t prefix = 0;
  hash.copy(reinterpret_cast<char*>(&prefix), sizeof prefix);
  return prefix;
}

}  // namespace

void ChangeLog::reset_to_epoch(EpochNumber epoch, std::string_view hash) {
  entries_ = {{epoch, get_hash_prefix(hash)}};
  change_bytes_ = 0;
}

// Without `previous_records`, every value counts as wholly changed.
void ChangeLog::set_changes(Entry& entry, const pb::EpochDelta& delta, const RecordReader* previous_records) {
  for (const pb::Write& write : delta.writes()) {
    if (find_client_name(write.key())) continue;
    const auto previous_value = previous_records != nullptr ? previous_records->find_record(write.key()) : std::nullopt;
    const ChangeHeader header{compute_word_mask(previous_value, get_written_value(write)),
                              static_cast<uint32_t>(write.key().size())};
    entry.changes.append(reinterpret_cast<const char*>(&header), sizeof header).append(write.key());
  }
  change_bytes_ += entry.changes.size();
}

void ChangeLog::append_delta(const pb::EpochDelta& delta, const RecordReader& previous_records) {
  set_changes(entries_.emplace_back(Entry{delta.epoch(), get_hash_prefix(delta.hash())}), delta, &previous_records);
  while (entries_.size() > 2 && entries_.size() * sizeof(Entry) + change_bytes_ > max_bytes_) {
    entries_.pop_front();
    change_bytes_ -= std::exchange(entries_.front().changes, {}).size();
  }
}

void ChangeLog::extend_to_epoch(EpochNumber epoch, const EpochHistory& history) {
  while (epoch >= history.get_base_epoch() && !entries_.empty() && entries_.front().epoch > epoch) {
    const std::optional<pb::EpochDelta> delta = history.find_past_delta(entries_.front().epoch);
    if (!delta) return;
    set_changes(entries_.front(), *delta, nullptr);
    entries_.push_front({delta->epoch() - 1, get_hash_prefix(delta->parent_hash())});
  }
}

bool ChangeLog::contains_epoch(EpochNumber epoch, const std::string* hash) const {
  const auto entry = std::ranges::lower_bound(entries_, epoch, {}, &Entry::epoch);
  return entry != entries_.end() && entry->epoch == epoch &&
         (hash == nullptr || entry->hash_prefix == get_hash_prefix(*hash));
}

std::vector<ChangedRecord> ChangeLog::list_changes_after(EpochNumber epoch) const {
  std::vector<ChangedRecord> writes;
  for (auto entry = std::ranges::upper_bound(entries_, epoch, {}, &Entry::epoch); entry != entries_.end(); ++entry) {
    for (std::string_view bytes = entry->changes; !bytes.empty();) {
      ChangeHeader header{};
      std::memcpy(&header, bytes.data(), sizeof header);
      writes.push_back({bytes.substr(sizeof header, header.key_size), header.word_mask});
      bytes.remove_prefix(sizeof header + header.key_size);
    }
  }
  std::ranges::sort(writes, {}, &ChangedRecord::key);
  std::vector<ChangedRecord> changes;
  for (const ChangedRecord& write : writes) {
    if (changes.empty() || changes.back().key != write.key) changes.push_back(write);
    changes.back().word_mask |= write.word_mask;
  }
  return changes;
}

}  // namespace clustermap::feed

#include "store/deferred_records.h"

#include <algorithm>

namespace clustermap::store {
namespace {

constexpr size_t kMaxReservedCount = 4096;
constexpr auto kGetKey = [](const auto* entry) -> const std::string& { return entry->first; };

}  // namespace

void DeferredRecords::replace_records(RecordSet records) {
  deferred_.clear();
  values_.clear();
  records_ = std::move(records);
}

void DeferredRecords::add_write(const pb::Write& write) {
  auto& entry = *values_.try_emplace(write.key()).first;
  entry.second.bytes = write.value();
  entry.second.is_present = write.has_value();
  if (!std::exchange(entry.second.is_deferred, true)) deferred_.push_back(&entry);
}

Writes DeferredRecords::take_writes() {
  std::vector<Values::value_type*> entries;
  if (deferred_.size() == values_.size()) {
    std::ranges::sort(deferred_, {}, kGetKey);
    entries = deferred_;
  } else {
    for (auto& entry : values_) entries.push_back(&entry);
    std::ranges::sort(entries, {}, kGetKey);
  }
  get_record_set();
  Writes writes;
  writes.Reserve(static_cast<int>(entries.size()));
  for (auto* entry : entries) {
    pb::Write& write = *writes.Add();
    write.set_key(entry->first);
    if (entry->second.is_present) write.set_value(std::move(entry->second.bytes));
  }
  values_.clear();
  // clear() frees a large table, which the next epoch would grow again in steps.
  values_.reserve(std::min(entries.size(), kMaxReservedCount));
  return writes;
}

std::optional<std::string_view> DeferredRecords::find_record(std::string_view key) const {
  // Only the tree aligns values.
  return (values_.contains(absl::string_view(key.data(), key.size())) ? get_record_set() : records_).find_record(key);
}

const RecordSet& DeferredRecords::get_record_set() const {
  if (!std::ranges::is_sorted(deferred_, {}, kGetKey)) std::ranges::sort(deferred_, {}, kGetKey);
  for (auto* entry : deferred_) {
    auto& [key, value] = *entry;
    value.is_present ? records_.put_record(key, value.bytes) : records_.delete_record(key);
    value.is_deferred = false;
  }
  deferred_.clear();
  return records_;
}

}  // namespace clustermap::store

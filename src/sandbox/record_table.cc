#include "sandbox/record_table.h"

#include <algorithm>

namespace clustermap::sandbox {

RecordTable::RecordTable(const RecordTable& other) {
  for (const auto& record : other.ordered_) put_record(Key(record), record->get_value());
}

std::optional<std::string_view> RecordTable::find_record(std::string_view key) const {
  const auto record = hashed_.find(key);
  return record == hashed_.end() ? std::nullopt : std::optional((*record)->get_value());
}

std::optional<std::string_view> RecordTable::seek_key(std::string_view key) const {
  const auto record = ordered_.lower_bound(key);
  return record == ordered_.end() ? std::nullopt : std::optional<std::string_view>(Key(*record));
}

void RecordTable::put_record(std::string_view key, std::string_view value) {
  if (const auto existing = hashed_.find(key); existing != hashed_.end()) {
    if (value.size() <= (*existing)->value_capacity) {
      byte_count_ += std::ssize(value) - (*existing)->value_size;
      (*existing)->value_size = value.size();
      std::ranges::copy(value, (*existing)->get_bytes() + key.size());
      return;
    }
    delete_record(key);
  }
  std::unique_ptr<Record> record(::new (::operator new(sizeof(Record) + key.size() + value.size()))
                                     Record{static_cast<uint32_t>(key.size()), static_cast<uint32_t>(value.size())});
  std::ranges::copy(value, std::ranges::copy(key, record->get_bytes()).out);
  hashed_.insert(record.get());
  byte_count_ += std::ssize(key) + std::ssize(value);
  // The hint is right while a worker loads its records, which arrive in key order.
  ordered_.insert(ordered_.end(), std::move(record));
}

void RecordTable::delete_record(std::string_view key) {
  const auto record = hashed_.find(key);
  if (record == hashed_.end()) return;
  byte_count_ -= (*record)->key_size + (*record)->value_size;
  hashed_.erase(record);
  ordered_.erase(ordered_.lower_bound(key));
}

}  // namespace clustermap::sandbox

#include "gateway/history/past_records.h"

#include "protocol/epoch_codec.h"

namespace clustermap::gateway {

PastRecords::PastRecords(const RecordReader& current_records, const pb::HistoryPage& page)
    : current_records_(current_records) {
  for (const std::string& section : page.previous_records()) {
    pb::WriteSet write_set;
    if (!write_set.ParseFromString(section)) continue;
    for (const pb::Write& write : write_set.writes()) values_.try_emplace(write.key(), get_written_value(write));
  }
}

void PastRecords::apply_delta(const pb::EpochDelta& delta) {
  for (const pb::Write& write : delta.writes()) {
    if (const auto entry = values_.find(write.key()); entry != values_.end()) entry->second = get_written_value(write);
  }
}

std::optional<std::string_view> PastRecords::find_record(std::string_view key) const {
  const auto entry = values_.find(key);
  return entry == values_.end() ? current_records_.find_record(key) : std::optional<std::string_view>(entry->second);
}

void PastRecords::scan_records(std::string_view prefix, std::string_view first_key, const Visitor& visitor) const {
  std::map<std::string, std::string_view> records;
  current_records_.scan_records(prefix, first_key, [&](std::string_view key, std::string_view value) {
    if (!values_.contains(key)) records.emplace(key, value);
    return true;
  });
  for (auto entry = values_.lower_bound(std::max(prefix, first_key));
       entry != values_.end() && entry->first.starts_with(prefix); ++entry) {
    if (entry->second) records.emplace(entry->first, *entry->second);
  }
  for (const auto& [key, value] : records) {
    if (!visitor(key, value)) return;
  }
}

}  // namespace clustermap::gateway

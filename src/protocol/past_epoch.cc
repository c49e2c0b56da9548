#include "protocol/past_epoch.h"

#include <algorithm>

namespace clustermap {

std::optional<SectionDigests> get_section_digests(const pb::EpochDelta& delta) {
  SectionDigests digests{};
  if (delta.section_digests_size() != std::ssize(digests)) return std::nullopt;
  for (size_t index = 0; index < digests.size(); ++index) {
    delta.section_digests(static_cast<int>(index)).copy(digests[index].data(), digests[index].size());
  }
  return digests;
}

bool QuarantinedRecords::add_records(const Writes& records) {
  const size_t previous_count = values_.size();
  for (const pb::Write& record : records) {
    if (!contains(record.key(), record.value())) values_.emplace(record.key(), record.value());
  }
  return values_.size() > previous_count;
}

bool QuarantinedRecords::contains(std::string_view key, std::string_view value) const {
  const auto [first, last] = values_.equal_range(key);
  return std::any_of(first, last, [value](const auto& entry) { return entry.second == value; });
}

std::vector<std::string> QuarantinedRecords::list_keys(const RecordReader& records) const {
  std::vector<std::string> keys;
  for (const auto& [key, value] : values_) {
    if (records.find_record(key) == value) keys.push_back(key);
  }
  return keys;
}

pb::WriteSet list_page_records(const pb::HistoryPage& page) {
  pb::WriteSet records;
  for (const std::string& encoded : page.previous_records()) records.MergeFromString(encoded);
  Writes& writes = *records.mutable_writes();
  for (const pb::EpochDelta& delta : page.deltas()) writes.MergeFrom(delta.writes());
  writes.erase(std::remove_if(writes.begin(), writes.end(), [](const pb::Write& write) { return !write.has_value(); }),
               writes.end());
  return records;
}

pb::HistoryQuery make_history_query(EpochNumber first_epoch, uint64_t limit, SectionMask sections) {
  pb::HistoryQuery query;
  query.set_first_epoch(first_epoch);
  query.set_limit(std::min<uint64_t>(limit, UINT32_MAX));
  query.set_sections(sections);
  return query;
}

pb::HistoryQuery restrict_query(pb::HistoryQuery query, SectionMask permitted_sections) {
  const SectionMask sections = query.sections() & permitted_sections;
  query.set_sections(sections == 0 ? permitted_sections : sections);
  return query;
}

pb::HistoryQuery limit_query(pb::HistoryQuery query, EpochNumber last_epoch) {
  query.set_limit(std::min<uint64_t>(query.limit(), last_epoch - query.first_epoch() + 1));
  return query;
}

}  // namespace clustermap

#include "lineage.h"

#include <absl/strings/numbers.h>

#include <map>
#include <nlohmann/json.hpp>

#include "map/attributes.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "replica/history_keys.h"

namespace clustermap::server {
namespace {

// A restore starts at 1,000 times the Unix time in milliseconds, which has exceeded this since 2001.
constexpr uint64_t kMinRestoredIndex = 1'000'000'000'000'000;

using VersionVisitor = std::function<void(std::string_view key, uint64_t version)>;

// Visits the key number of each restore, oldest first.
void visit_restores(const RecordSet& records, const auto& visitor) {
  records.scan_records(map::kLostPoolIdsPrefix, {}, [&](std::string_view key, std::string_view) {
    visitor(key.substr(map::kLostPoolIdsPrefix.size()));
    return true;
  });
}

// Returns 0 if the restore did not record it.
uint64_t read_source_index(const RecordSet& records, std::string_view restore_number) {
  const auto text = records.find_record(map::join_parts({kRestoreSourceKeyPrefix, restore_number}));
  uint64_t source_index = 0;
  return text && absl::SimpleAtoi(std::string(*text), &source_index) ? source_index : 0;
}

template <typename Table>
void visit_table_versions(const RecordSet& records, std::string_view prefix, const VersionVisitor& visitor) {
  records.scan_records(prefix, {}, [&](std::string_view key, std::string_view value) {
    if (const auto* record = map::decode_record<Table>(value)) visitor(key, record->version());
    return true;
  });
}

// A bootstrap and a restore write every member's record, so none is older than its history.
std::optional<uint64_t> find_oldest_member_version(const RecordSet& records) {
  std::optional<uint64_t> oldest_version;
  visit_table_versions<fb::Member>(records, map::kMemberPrefix, [&](std::string_view, uint64_t version) {
    if (version != 0) oldest_version = std::min(version, oldest_version.value_or(version));
  });
  return oldest_version;
}

}  // namespace

bool contains_index(const IndexRanges& ranges, uint64_t command_index) {
  return std::ranges::any_of(
      ranges, [&](const IndexRange& range) { return range.first <= command_index && command_index <= range.second; });
}

IndexRanges subtract_ranges(const IndexRanges& ranges, const IndexRanges& excluded_ranges) {
  IndexRanges difference;
  for (auto [first, last] : ranges) {
    for (const auto& [first_excluded, last_excluded] : excluded_ranges) {
      if (first_excluded > last) break;
      if (first_excluded > first) difference.emplace(first, first_excluded - 1);
      first = std::max(first, last_excluded + 1);
    }
    if (first <= last) difference.emplace(first, last);
  }
  return difference;
}

std::string encode_restore_inputs(uint64_t first_index, const RestoreInputs& inputs) {
  nlohmann::json fields{{"first_index", first_index},
                        {"cached", inputs.cached},
                        {"replaced", inputs.replaced},
                        {"surviving", inputs.surviving}};
  if (!inputs.omitted_entries.empty()) fields["omitted_entries"] = inputs.omitted_entries;
  return fields.dump();
}

Lineage read_lineage(const RecordSet& records, uint64_t command_index) {
  Lineage lineage;
  std::optional<uint64_t> first_index = 1;  // Of the history that the next restore ends, if it is recorded.
  const auto end_history = [&](uint64_t last_index, uint64_t known_index) {
    if (!first_index) lineage.unrecorded_input_end = std::max(lineage.unrecorded_input_end, known_index);
    lineage.ranges.emplace(first_index.value_or(known_index), last_index);
  };
  visit_restores(records, [&](std::string_view restore_number) {
    const uint64_t source_index = read_source_index(records, restore_number);
    end_history(source_index, source_index);
    first_index.reset();
    const auto text = records.find_record(map::join_parts({replica::kRestoreInputsKeyPrefix, restore_number}));
    if (!text) return;
    const auto inputs = nlohmann::json::parse(*text);
    first_index = inputs.at("first_index").get<uint64_t>();
    lineage.inputs.cached.merge(inputs.at("cached").get<IndexRanges>());
    lineage.inputs.replaced.merge(inputs.at("replaced").get<IndexRanges>());
    lineage.inputs.surviving.merge(inputs.at("surviving").get<IndexRanges>());
    lineage.inputs.omitted_entries.merge(inputs.value("omitted_entries", std::set<uint64_t>()));
  });
  end_history(command_index, find_oldest_member_version(records).value_or(command_index));
  return lineage;
}

IndexRange find_version_range(const RecordSet& records) {
  uint64_t newest_version = 0;
  visit_versions(records,
                 [&](std::string_view, uint64_t version) { newest_version = std::max(newest_version, version); });
  return {find_oldest_member_version(records).value_or(newest_version), newest_version};
}

std::string encode_cache_lineage(const CacheLineage& lineage) {
  nlohmann::json fields{{"first_index", lineage.range.first},
                        {"surviving", lineage.surviving_ranges},
                        {"first_epoch", lineage.first_epoch},
                        {"earlier_epochs", lineage.earlier_epochs},
                        {"final_epochs", lineage.final_epochs}};
  if (lineage.earlier_ranges) fields["earlier"] = *lineage.earlier_ranges;
  return fields.dump();
}

CacheLineage read_cache_lineage(const RecordSet& records, const Lineage& source) {
  CacheLineage lineage{find_version_range(records), std::nullopt};
  // Once every member has moved or was replaced, no version shows the start of the history.
  uint64_t& first_index = lineage.range.first;
  if (first_index < kMinRestoredIndex) first_index = std::min(first_index, source.ranges.rbegin()->first);
  if (first_index == 1) {
    lineage.earlier_ranges.emplace();
    lineage.first_epoch = 1;
  }
  records.scan_records(map::kMemberPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* member = map::decode_record<fb::Member>(value);
    if (member == nullptr || map::to_view(member->lineage()).empty()) return true;
    const auto fields = nlohmann::json::parse(map::to_view(member->lineage()));
    first_index = fields.at("first_index");
    if (fields.contains("earlier")) lineage.earlier_ranges = fields.at("earlier").get<IndexRanges>();
    lineage.surviving_ranges = fields.value("surviving", IndexRanges());
    lineage.first_epoch = fields.value("first_epoch", UINT64_MAX);
    lineage.earlier_epochs = fields.value("earlier_epochs", IndexRanges());
    lineage.final_epochs = fields.value("final_epochs", std::set<uint64_t>());
    return false;
  });
  return lineage;
}

bool is_cache_of_history(const RecordSet& records, const Lineage& lineage) {
  return contains_index({*lineage.ranges.rbegin()}, read_cache_lineage(records, lineage).range.first);
}

std::optional<std::pair<std::string, uint64_t>> find_missing_version(const RecordSet& earlier, const RecordSet& later,
                                                                     const IndexRange& range) {
  std::map<std::string, uint64_t, std::less<>> earlier_versions;
  visit_versions(earlier, [&](auto key, uint64_t version) { earlier_versions.emplace(key, version); });
  std::optional<std::pair<std::string, uint64_t>> missing;
  visit_versions(later, [&](std::string_view key, uint64_t version) {
    if (missing || !contains_index({range}, version)) return;
    const auto in_earlier = earlier_versions.find(key);
    if (in_earlier == earlier_versions.end() || in_earlier->second != version) missing.emplace(key, version);
  });
  return missing;
}

IndexRanges find_shared_ranges(const RecordSet& records, const IndexRanges& ranges) {
  uint64_t last_index = 0;
  const VersionVisitor add_version = [&](std::string_view key, uint64_t version) {
    // A restore copies agents and fences from a survivor with their versions.
    if (!key.starts_with(map::kAgentPrefix) && !key.starts_with(map::kBlocklistPrefix) &&
        contains_index(ranges, version))
      last_index = std::max(last_index, version);
  };
  visit_versions(records, add_version);
  visit_table_versions<fb::Attribute>(records, map::kAttributePrefix, add_version);
  return subtract_ranges(ranges, {{last_index + 1, UINT64_MAX - 1}});
}

void visit_versions(const RecordSet& records, const VersionVisitor& visitor) {
  visit_table_versions<fb::Member>(records, map::kMemberPrefix, visitor);
  visit_table_versions<fb::Daemon>(records, map::kDaemonPrefix, visitor);
  visit_table_versions<fb::Agent>(records, map::kAgentPrefix, visitor);
  visit_table_versions<fb::Pool>(records, map::kPoolPrefix, visitor);
  visit_table_versions<fb::Client>(records, map::kClientPrefix, visitor);
  visit_table_versions<fb::BlocklistEntry>(records, map::kBlocklistPrefix, visitor);
}

uint64_t find_divergence_index(const RecordSet& left, const RecordSet& right) {
  uint64_t divergence_index = UINT64_MAX;
  const auto visit_own_restores = [&](const RecordSet& records, const RecordSet& other_records) {
    visit_restores(records, [&](std::string_view restore_number) {
      if (other_records.find_record(map::join_parts({map::kLostPoolIdsPrefix, restore_number}))) return;
      divergence_index = std::min(divergence_index, read_source_index(records, restore_number));
    });
  };
  visit_own_restores(left, right);
  visit_own_restores(right, left);
  return divergence_index;
}

}  // namespace clustermap::server

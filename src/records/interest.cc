#include "records/interest.h"

#include <algorithm>
#include <cstring>

namespace clustermap {

std::optional<std::string_view> find_client_name(std::string_view key) {
  if (key.starts_with(kClientRecordPrefix)) return key.substr(kClientRecordPrefix.size());
  if (key.starts_with(kNamespaceRecordPrefix)) return std::string_view();
  if (!key.starts_with(kInstanceFencePrefix)) return std::nullopt;
  key.remove_prefix(kInstanceFencePrefix.size());
  return key.substr(0, key.find('/'));
}

Interest::Interest(std::vector<std::string> client_names) : client_names_(std::move(client_names)) {
  std::erase(client_names_, "");
  std::ranges::sort(client_names_);
  client_names_.erase(std::ranges::unique(client_names_).begin(), client_names_.end());
  std::string text;
  for (const std::string& name : client_names_) text.append(name).push_back('/');
  std::memcpy(&id_, compute_sha256({text}).data(), sizeof id_);
  id_ |= 1;
}

bool Interest::contains_client(std::string_view name) const { return std::ranges::binary_search(client_names_, name); }

bool Interest::contains_key(std::string_view key) const {
  const std::optional<std::string_view> name = find_client_name(key);
  return name ? contains_client(*name) : clustermap::contains_key(kPublishedSections, key);
}

void Interest::visit_client_records(const RecordReader& records, const RecordReader::Visitor& visitor) const {
  for (const std::string& name : client_names_) {
    const std::string key = std::string(kClientRecordPrefix) + name;
    if (const auto value = records.find_record(key)) visitor(key, *value);
    records.scan_records(std::string(kInstanceFencePrefix) + name + '/', {}, visitor);
  }
}

// '0' follows '/'.
std::string_view skip_client_records(std::string_view client_key) {
  if (client_key.starts_with(kNamespaceRecordPrefix)) return "a/namespace0";
  return client_key.starts_with(kClientRecordPrefix) ? "a/client0" : "a/block/instance0";
}

void visit_common_access_records(const RecordReader& records, const RecordReader::Visitor& visitor) {
  for (std::optional<std::string_view> first_key = "a"; first_key;) {
    records.scan_records("a", *std::exchange(first_key, std::nullopt), [&](std::string_view key, auto value) {
      if (!find_client_name(key)) return visitor(key, value);
      first_key = skip_client_records(key);
      return false;
    });
  }
}

RecordSet filter_records(const RecordSet& records, const Interest& interest) {
  RecordSet filtered;
  const auto copy_record = [&](std::string_view key, std::string_view value) {
    filtered.put_record(key, value);
    return true;
  };
  visit_common_access_records(records, copy_record);
  interest.visit_client_records(records, copy_record);
  filtered.copy_section(Section::kTopology, records);
  filtered.copy_section(Section::kPools, records);
  return filtered;
}

}  // namespace clustermap

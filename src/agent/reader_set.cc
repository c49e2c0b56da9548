#include "agent/reader_set.h"

#include <fmt/format.h>

#include <algorithm>

#include "map/access.h"
#include "map/keys.h"

namespace clustermap::agent {

Result<SectionMask> authorize_reader(const RecordReader& records, const Reader& reader, std::string_view host) {
  const feed::Identity& identity = reader.identity;
  const bool requests_all = reader.requested_sections == kPublishedSections;
  const SectionMask sections =
      requests_all ? feed::get_permitted_sections(records, identity) : reader.requested_sections;
  if (const Status status = feed::authorize_identity(records, identity, sections); !status) return status.error();
  for (const map::IpAddress& address : reader.agent_addresses) {
    if (!map::is_address_blocklisted(records, address)) continue;
    return Error{ErrorCode::kBlocklisted,
                 fmt::format("address {} of host {:?} is blocklisted", map::format_ip_address(address), host)};
  }
  if (!identity.is_daemon() || feed::is_daemon_of_host(records, identity, host)) return sections;
  return Error{ErrorCode::kForbidden,
               fmt::format("the map does not place daemon {} on host {:?}", identity.daemon_id, host)};
}

void ReaderSet::add_reader(SubscriberId id, const Reader& reader, SectionMask sections) {
  Entry& entry = entries_[id];
  entry = {reader, entry.sections | sections};
  const feed::Identity& identity = reader.identity;
  add_key(feed::make_identity_key(identity), id);
  if (!identity.is_daemon()) add_key(map::make_instance_blocklist_key(identity.name, identity.instance_id), id);
  const auto add_address = [this](const map::IpAddress& address) {
    if (std::ranges::count(addresses_, address) == 0) addresses_.push_back(address);
  };
  add_address(identity.address.ip);
  std::ranges::for_each(reader.agent_addresses, add_address);
}

void ReaderSet::add_key(std::string key, SubscriberId id) {
  key_filter_.set(std::hash<std::string_view>()(key) % key_filter_.size());
  keys_[std::move(key)].insert(id);
}

void ReaderSet::clear() { *this = {}; }

SubscriberIds ReaderSet::list_readers() const {
  SubscriberIds ids;
  for (const auto& [id, entry] : entries_) ids.insert(ids.end(), id);
  return ids;
}

SubscriberIds ReaderSet::find_affected_readers(const Delta& delta) const {
  SubscriberIds ids;
  for (const auto& [key, value] : delta.get_writes()) {
    if (may_affect_any_reader(key)) return list_readers();
    if (!key_filter_[std::hash<std::string_view>()(key) % key_filter_.size()]) continue;
    if (const auto entry = keys_.find(key); entry != keys_.end())
      ids.insert(entry->second.begin(), entry->second.end());
  }
  return ids;
}

bool ReaderSet::may_affect_any_reader(std::string_view key) const {
  static const std::string address_prefix = map::make_address_blocklist_key("");
  if (key.starts_with(kFeaturePrefix) || key.starts_with(map::kLocationFencePrefix)) return true;
  if (!key.starts_with(address_prefix)) return false;
  const auto range = map::parse_address_range(key.substr(address_prefix.size()));
  return range && std::ranges::any_of(addresses_, [&](const map::IpAddress& address) {
           return map::contains_address(*range, address);
         });
}

bool ReaderSet::has_unauthorized_reader(const SubscriberIds& ids, const RecordReader& records,
                                        std::string_view host) const {
  return std::ranges::any_of(ids, [&](SubscriberId id) {
    const Entry& entry = entries_.at(id);
    const Result<SectionMask> sections = authorize_reader(records, entry.reader, host);
    return (entry.sections & ~(sections ? *sections : 0)) != 0;
  });
}

}  // namespace clustermap::agent

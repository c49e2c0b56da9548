#include "feed/publisher/downstream_index.h"

#include "base/revocation.h"
#include "map/keys.h"

namespace clustermap::feed {
namespace {

std::string make_instance_key(const Identity& identity) {
  return map::make_instance_blocklist_key(identity.name, identity.instance_id);
}

// The addresses of a CIDR range have adjacent keys.
std::string make_address_key(const map::IpAddress& address) {
  std::string key(1, address.is_ipv6 ? '6' : '4');
  return key.append(reinterpret_cast<const char*>(address.bytes.data()), address.get_bit_count() / 8);
}

}  // namespace

void DownstreamIndex::add_downstream(Downstream& downstream) {
  const Identity& identity = downstream.identity;
  by_identity_key_.emplace(make_identity_key(identity), &downstream);
  if (identity.is_forwarder()) return;
  if (!identity.is_daemon()) by_instance_key_.emplace(make_instance_key(identity), &downstream);
  by_address_.emplace(make_address_key(identity.address.ip), &downstream);
}

void DownstreamIndex::remove_downstream(Downstream& downstream) {
  const Identity& identity = downstream.identity;
  by_identity_key_.erase({make_identity_key(identity), &downstream});
  by_instance_key_.erase({make_instance_key(identity), &downstream});
  by_address_.erase({make_address_key(identity.address.ip), &downstream});
}

std::vector<Downstream*> DownstreamIndex::find_affected(std::string_view key) const {
  static const std::string address_prefix = map::make_address_blocklist_key("");
  if (key.starts_with(kFeaturePrefix)) return find_by_key_prefix("");
  if (key.starts_with(map::kLocationFencePrefix)) return find_by_key_prefix(map::kClientPrefix);
  if (key.starts_with(kRevocationPrefix)) return find_by_key_prefix(map::kRelayPrefix);
  if (!key.starts_with(address_prefix)) {
    return collect_range(key.starts_with(map::kBlocklistPrefix) ? by_instance_key_ : by_identity_key_, key,
                         [&](const auto& entry) { return entry.first == key; });
  }
  const auto range = map::parse_address_range(key.substr(address_prefix.size()));
  if (!range) return {};
  return collect_range(by_address_, make_address_key(range->network), [&](const auto& entry) {
    return map::contains_address(*range, entry.second->identity.address.ip);
  });
}

std::vector<Downstream*> DownstreamIndex::find_by_key_prefix(std::string_view key_prefix) const {
  return collect_range(by_identity_key_, key_prefix,
                       [&](const auto& entry) { return entry.first.starts_with(key_prefix); });
}

std::vector<Downstream*> DownstreamIndex::collect_range(const Index& index, std::string_view first_key,
                                                        const std::function<bool(const Index::value_type&)>& matches) {
  std::vector<Downstream*> downstreams;
  auto entry = index.lower_bound({std::string(first_key), nullptr});
  for (; entry != index.end() && matches(*entry); ++entry) downstreams.push_back(entry->second);
  return downstreams;
}

}  // namespace clustermap::feed

#include "map/access.h"

#include <algorithm>

#include "base/encoding.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "map/removed_key.h"

namespace clustermap::map {
namespace {

// `keys` is a concatenation of keys.
bool contains_public_key(std::string_view keys, std::string_view public_key) {
  for (size_t offset = 0; offset + kPublicKeySize <= keys.size(); offset += kPublicKeySize) {
    if (keys.substr(offset, kPublicKeySize) == public_key) return !has_small_order(public_key);
  }
  return false;
}

}  // namespace

PrefixLengthIndex::PrefixLengthIndex(const RecordReader& records) {
  records.scan_records(kBlocklistPrefix, kBlocklistPrefix, [this](std::string_view key, std::string_view) {
    count_record(key, 1);
    return true;
  });
}

void PrefixLengthIndex::count_record(std::string_view key, int change) {
  const std::string key_prefix = make_address_blocklist_key("");
  if (!key.starts_with(key_prefix)) return;
  const auto range = parse_address_range(key.substr(key_prefix.size()));
  if (range) counts_[range->network.is_ipv6][range->prefix_length] += change;
}

bool PrefixLengthIndex::has_same_lengths(const PrefixLengthIndex& other) const {
  const auto is_equivalent = [](int left, int right) { return (left > 0) == (right > 0); };
  return std::ranges::equal(counts_[0], other.counts_[0], is_equivalent) &&
         std::ranges::equal(counts_[1], other.counts_[1], is_equivalent);
}

bool is_address_blocklisted(const RecordReader& records, const IpAddress& address, const PrefixLengthIndex* index) {
  for (uint32_t prefix_length = 0; prefix_length <= address.get_bit_count(); ++prefix_length) {
    if (index != nullptr && !index->has_entries(address.is_ipv6, prefix_length)) continue;
    const AddressRange range = make_address_range(address, prefix_length);
    if (records.find_record(make_address_blocklist_key(format_address_range(range)))) return true;
  }
  return false;
}

bool is_instance_blocklisted(const RecordReader& records, std::string_view client_name, std::string_view instance_id) {
  return records.find_record(make_instance_blocklist_key(client_name, instance_id)).has_value();
}

bool admits_instance(const fb::Client& client, std::string_view instance_id) {
  if (!client.is_assigned()) return true;
  for (size_t index = 0; index < flatbuffers::VectorLength(client.instance_ids()); ++index) {
    if (to_view(client.instance_ids()->Get(index)) == instance_id) return true;
  }
  return false;
}

const fb::InstanceLocation* find_instance_location(const fb::Client& client, std::string_view instance_id) {
  if (client.locations() == nullptr) return nullptr;
  for (const fb::InstanceLocation* location : *client.locations()) {
    if (to_view(location->instance_id()) == instance_id) return location;
  }
  return nullptr;
}

bool is_located_elsewhere(const fb::Client& client, std::string_view instance_id, std::string_view host) {
  const fb::InstanceLocation* location = find_instance_location(client, instance_id);
  return location != nullptr && to_view(location->host()) != host;
}

std::string find_location_fence(const RecordReader& records, std::string_view host, std::string_view site,
                                uint64_t assignment_version) {
  for (const auto& [kind, name] : {std::pair("host:", host), std::pair("site:", site)}) {
    if (name.empty()) continue;
    const std::string key = join_parts({kLocationFencePrefix, kind, name});
    const std::optional<std::string_view> value = records.find_record(key);
    if (!value) continue;
    const auto* fence = decode_record<fb::LocationFence>(*value);
    if (fence == nullptr || assignment_version <= fence->max_assignment_version())
      return key.substr(kLocationFencePrefix.size());
  }
  return {};
}

std::string find_location_fence(const RecordReader& records, const fb::Client& client, std::string_view instance_id) {
  const fb::InstanceLocation* location = find_instance_location(client, instance_id);
  if (location == nullptr) return {};
  return find_location_fence(records, to_view(location->host()), to_view(location->site()), location->version());
}

bool admits_instance(const RecordReader& records, std::string_view client_name, std::string_view instance_id) {
  const auto* client = find_decoded<fb::Client>(records, make_client_key(client_name));
  return client != nullptr && admits_instance(*client, instance_id) &&
         find_location_fence(records, *client, instance_id).empty();
}

bool has_small_order(std::string_view public_key) {
  // The y coordinates in little-endian order, where p is 2^255 - 19.
  constexpr std::string_view kCoordinates[] = {
      "0000000000000000000000000000000000000000000000000000000000000000",  // 0: order 4.
      "0100000000000000000000000000000000000000000000000000000000000000",  // 1: order 1.
      "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",  // Order 8.
      "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",  // Order 8.
      "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",  // p - 1: order 2.
      "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",  // p, which decodes as 0.
      "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",  // p + 1, which decodes as 1.
  };
  if (public_key.size() != kPublicKeySize) return false;
  // The second byte of each coordinate. This decides 98% of the keys without an allocation.
  constexpr std::string_view kSecondBytes("\x00\xe8\x17\xff", 4);
  if (kSecondBytes.find(public_key[1]) == std::string_view::npos) return false;
  std::string coordinate(public_key);
  coordinate.back() &= 0x7f;  // The highest bit is the sign of x.
  return std::ranges::count(kCoordinates, encode_hex(coordinate)) > 0;
}

bool is_agent_key(const RecordReader& records, std::string_view host, std::string_view public_key) {
  const auto* agent = find_decoded<fb::Agent>(records, make_agent_key(host));
  return agent != nullptr && contains_public_key(to_view(agent->public_key()), public_key);
}

bool is_client_key(const RecordReader& records, std::string_view client_name, std::string_view instance_id,
                   std::string_view public_key) {
  const auto* client = find_decoded<fb::Client>(records, make_client_key(client_name));
  return client != nullptr && is_client_key(*client, instance_id, public_key);
}

bool is_client_key(const fb::Client& client, std::string_view instance_id, std::string_view public_key) {
  for (size_t index = 0; index < flatbuffers::VectorLength(client.instance_keys()); ++index) {
    const fb::InstanceKey& binding = *client.instance_keys()->Get(index);
    if (to_view(binding.instance_id()) != instance_id) continue;
    // A restore that removes the client's keys for a review may have lost a later assignment too.
    return to_view(client.public_keys()) != kRemovedPublicKey &&
           contains_public_key(to_view(binding.public_key()), public_key);
  }
  return contains_public_key(to_view(client.public_keys()), public_key);
}

bool is_daemon_key(const RecordReader& records, DaemonId daemon_id, std::string_view public_key) {
  const auto* daemon = find_decoded<fb::Daemon>(records, make_daemon_key(daemon_id));
  return daemon != nullptr && contains_public_key(to_view(daemon->public_key()), public_key);
}

uint32_t get_pool_access(const fb::Client& client, PoolId pool_id) {
  if (client.grants() == nullptr) return 0;
  for (const fb::Grant* grant : *client.grants()) {
    if (grant->pool_id() == pool_id) return grant->access();
  }
  return 0;
}

std::vector<PoolId> list_client_pools(const fb::Client& client) {
  std::vector<PoolId> pool_ids;
  if (client.grants() != nullptr) {
    for (const fb::Grant* grant : *client.grants()) pool_ids.emplace_back(grant->pool_id());
  }
  if (client.namespaces() == nullptr) return pool_ids;
  for (const fb::NamespaceGrant* grant : *client.namespaces()) pool_ids.emplace_back(grant->pool_id());
  std::ranges::sort(pool_ids);
  pool_ids.erase(std::ranges::unique(pool_ids).begin(), pool_ids.end());
  return pool_ids;
}

bool has_write_access(const fb::Client& client) {
  const auto has_write_grant = [](const auto* grants) {
    return grants != nullptr && std::any_of(grants->begin(), grants->end(),
                                            [](const auto* grant) { return (grant->access() & kWriteAccess) != 0; });
  };
  return has_write_grant(client.grants()) || has_write_grant(client.namespaces());
}

SectionMask get_client_sections(const RecordReader& records, std::string_view client_name) {
  const auto* client = find_decoded<fb::Client>(records, make_client_key(client_name));
  if (client == nullptr) return 0;
  return client->sections() == 0 ? kPublishedSections : client->sections() & kPublishedSections;
}

}  // namespace clustermap::map

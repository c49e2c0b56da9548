#include "map/access.h"

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::map {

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

bool is_client_key(const RecordReader& records, std::string_view client_name, std::string_view public_key) {
  const auto* client = find_decoded<fb::Client>(records, make_client_key(client_name));
  if (client == nullptr) return false;
  const std::string_view keys = to_view(client->public_keys());
  for (size_t offset = 0; offset + kPublicKeySize <= keys.size(); offset += kPublicKeySize) {
    if (keys.substr(offset, kPublicKeySize) == public_key) return true;
  }
  return false;
}

bool is_daemon_key(const RecordReader& records, DaemonId daemon_id, std::string_view public_key) {
  const auto* daemon = find_decoded<fb::Daemon>(records, make_daemon_key(daemon_id));
  return daemon != nullptr && public_key.size() == kPublicKeySize && to_view(daemon->public_key()) == public_key;
}

uint32_t get_pool_access(const RecordReader& records, std::string_view client_name, PoolId pool_id) {
  const auto* client = find_decoded<fb::Client>(records, make_client_key(client_name));
  if (client == nullptr || client->grants() == nullptr) return 0;
  for (const fb::Grant* grant : *client->grants()) {
    if (grant->pool_id() == pool_id) return grant->access();
  }
  return 0;
}

}  // namespace clustermap::map

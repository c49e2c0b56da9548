#include "map/access.h"

#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::map {

bool is_address_blocklisted(const RecordReader& records, const IpAddress& address) {
  for (uint32_t suffix_length = 0; suffix_length <= address.get_bit_count(); ++suffix_length) {
    const AddressRange range = make_address_range(address, address.get_bit_count() - suffix_length);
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

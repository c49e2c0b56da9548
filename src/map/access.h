#pragma once

#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/record_reader.h"
#include "base/section.h"
#include "map/address.h"

namespace clustermap::fb {
struct Client;
struct InstanceLocation;
}  // namespace clustermap::fb

// Access decisions. A malformed record denies the access that depends on it, and no other.
// `records` must include the access section, or the topology section for is_daemon_key and is_agent_key.
namespace clustermap::map {

// The bits of fb::Grant::access.
inline constexpr uint32_t kReadAccess = 1;
inline constexpr uint32_t kWriteAccess = 2;
inline constexpr size_t kPublicKeySize = 32;

// The number of blocklist entries for each address family and prefix length.
class PrefixLengthIndex {
 public:
  PrefixLengthIndex() = default;
  // Scans the blocklist.
  explicit PrefixLengthIndex(const RecordReader& records);

  // `change` is 1 for a new record and -1 for a deleted one. Ignores a key that is not that of an address entry.
  void count_record(std::string_view key, int change);
  bool has_entries(bool is_ipv6, uint32_t prefix_length) const { return counts_[is_ipv6][prefix_length] > 0; }
  // True if has_entries() has the same results.
  bool has_same_lengths(const PrefixLengthIndex& other) const;

 private:
  std::array<std::array<int, 129>, 2> counts_{};
};

// Takes one lookup per prefix length, for any number of entries; with an `index` of `records`, one per length in use.
bool is_address_blocklisted(const RecordReader& records, const IpAddress& address,
                            const PrefixLengthIndex* index = nullptr);
bool is_instance_blocklisted(const RecordReader& records, std::string_view client_name, std::string_view instance_id);

// False if client.assign has restricted the client to other instances.
bool admits_instance(const fb::Client& client, std::string_view instance_id);
// Returns nullptr unless client.assign has given the instance a host.
const fb::InstanceLocation* find_instance_location(const fb::Client& client, std::string_view instance_id);
// True if the instance has a location, which names another host than `host`.
bool is_located_elsewhere(const fb::Client& client, std::string_view instance_id, std::string_view host);
// Returns the scope, "host:NAME" or "site:NAME", of a fence that denies the instance, or an empty string.
std::string find_location_fence(const RecordReader& records, std::string_view host, std::string_view site,
                                uint64_t assignment_version);
std::string find_location_fence(const RecordReader& records, const fb::Client& client, std::string_view instance_id);
// False if the client does not exist, is assigned to other instances, or the instance's host or site is fenced.
bool admits_instance(const RecordReader& records, std::string_view client_name, std::string_view instance_id);

// True for each encoding of an Ed25519 point of order 1, 2, 4 or 8, for which anyone can compute a valid signature.
bool has_small_order(std::string_view public_key);

// `public_key` is a raw Ed25519 key. A key of small order matches no record.
bool is_agent_key(const RecordReader& records, std::string_view host, std::string_view public_key);
// An instance that client.assign has bound to a key has only that key, and any other has the client's keys.
bool is_client_key(const RecordReader& records, std::string_view client_name, std::string_view instance_id,
                   std::string_view public_key);
bool is_client_key(const fb::Client& client, std::string_view instance_id, std::string_view public_key);
bool is_daemon_key(const RecordReader& records, DaemonId daemon_id, std::string_view public_key);

// Returns the access bits that the client has for the pool, or 0 without a grant.
uint32_t get_pool_access(const fb::Client& client, PoolId pool_id);
// Returns the pools for which the client has a grant or a namespace, in ascending order.
std::vector<PoolId> list_client_pools(const fb::Client& client);
// Whether the client may write to any pool or namespace.
bool has_write_access(const fb::Client& client);
// Returns the published sections that the client may receive, or 0 without a grant.
SectionMask get_client_sections(const RecordReader& records, std::string_view client_name);

inline bool has_expired(int64_t expires_at_ms, int64_t now_ms) { return expires_at_ms != 0 && now_ms >= expires_at_ms; }

}  // namespace clustermap::map

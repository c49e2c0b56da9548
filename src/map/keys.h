#pragma once

#include <initializer_list>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/system_keys.h"

// Record keys. Numbers are zero-padded decimals, so key order is numeric order.
namespace clustermap::map {

inline constexpr std::string_view kAgentPrefix = "t/agent/";
inline constexpr std::string_view kAliveGroupPrefix = "t/alive/";
inline constexpr std::string_view kDaemonPrefix = "t/daemon/";
inline constexpr std::string_view kFlagPrefix = "t/flag/";
inline constexpr std::string_view kMemberPrefix = "t/member/";
inline constexpr std::string_view kRelayPrefix = "t/relay/";
inline constexpr std::string_view kTombstonePrefix = "t/tombstone/";
inline constexpr std::string_view kPoolPrefix = "p/pool/";
inline constexpr std::string_view kActingGroupPrefix = "p/acting/";
inline constexpr std::string_view kOverridePrefix = "p/override/";
inline constexpr std::string_view kClientPrefix = "a/client/";
inline constexpr std::string_view kBlocklistPrefix = "a/block/";
inline constexpr std::string_view kLocationFencePrefix = "a/fence/";
inline constexpr std::string_view kNamespacePrefix = "a/namespace/";
inline constexpr std::string_view kOwnerPrefix = "s/owner/";
inline constexpr std::string_view kFenceOwnerPrefix = "s/fence-owner/";
inline constexpr std::string_view kDaemonSourcePrefix = "s/source/";
inline constexpr std::string_view kImportPrefix = "s/checkpoint-import/";
inline constexpr std::string_view kImportDigestsPrefix = "s/checkpoint-digests/";
inline constexpr std::string_view kTokenPrefix = kTokenKeyPrefix;
inline constexpr std::string_view kLostPoolIdsPrefix = kLostPoolIdsKeyPrefix;

// The PGs of an ActingGroup and the daemon ids of an AliveGroup. A key ends in the first, a multiple of this size.
inline constexpr uint32_t kActingGroupSize = 256;
inline constexpr uint32_t kAliveGroupSize = 64;

inline constexpr size_t kMaxNameBytes = 128;
// The rule for every name and instance id: [A-Za-z0-9_][A-Za-z0-9_.:@+-]*, at most kMaxNameBytes.
bool is_valid_name(std::string_view text);

std::string join_parts(std::initializer_list<std::string_view> parts);
std::string format_key_number(uint32_t number);
// Returns the number at the end of `key`.
uint32_t parse_key_number(std::string_view key);
std::string make_agent_key(std::string_view host);
std::string make_daemon_key(DaemonId id);
std::string make_daemon_source_key(DaemonId id);
std::string make_flag_key(std::string_view flag, std::string_view scope);
std::string make_member_key(MemberId id);
std::string make_relay_key(std::string_view name);
std::string make_pool_key(PoolId id);
std::string make_override_prefix(PoolId pool_id);
std::string make_override_key(PoolId pool_id, uint32_t pg);
std::string make_acting_group_prefix(PoolId pool_id);
// These two return the key of the group that contains `pg` or `id`.
std::string make_acting_group_key(PoolId pool_id, uint32_t pg);
std::string make_alive_group_key(DaemonId id);
std::string make_client_key(std::string_view name);
// With an empty `name`, the prefix of the pool's namespaces.
std::string make_namespace_key(PoolId pool_id, std::string_view name);
std::string make_address_blocklist_key(std::string_view canonical_address);
std::string make_instance_blocklist_key(std::string_view client, std::string_view instance_id);
// `scope` is "host:NAME" or "site:NAME".
std::string make_location_fence_key(std::string_view scope);
// `token_sha256` is the 32-byte digest.
std::string make_token_key(std::string_view token_sha256);

}  // namespace clustermap::map

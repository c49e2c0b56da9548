#include "map/keys.h"

#include <algorithm>
#include <charconv>

#include "base/encoding.h"

namespace clustermap::map {
namespace {

constexpr size_t kKeyNumberSize = 10;

// Writes backwards from `end`, without the leading zeros.
void write_digits(char* end, uint32_t number) {
  for (; number > 0; number /= 10) *--end = static_cast<char>('0' + number % 10);
}

bool is_word_character(char character) {
  const int lowercase = character | 0x20;
  return (lowercase >= 'a' && lowercase <= 'z') || (character >= '0' && character <= '9') || character == '_';
}

bool is_name_character(char character) {
  return is_word_character(character) || character == '-' || character == '.' || character == ':' || character == '@' ||
         character == '+';
}

// Every placement makes two such keys, so this allocates only once.
std::string make_pg_key(std::string_view prefix, PoolId pool_id, uint32_t pg) {
  std::string key(prefix.size() + 2 * kKeyNumberSize + 1, '0');
  prefix.copy(key.data(), prefix.size());
  char* separator = key.data() + prefix.size() + kKeyNumberSize;
  write_digits(separator, pool_id);
  *separator = '/';
  write_digits(key.data() + key.size(), pg);
  return key;
}

}  // namespace

bool is_valid_name(std::string_view text) {
  return !text.empty() && text.size() <= kMaxNameBytes && is_word_character(text.front()) &&
         std::ranges::all_of(text, is_name_character);
}

std::string join_parts(std::initializer_list<std::string_view> parts) {
  size_t size = 0;
  for (const std::string_view part : parts) size += part.size();
  std::string key(size, '\0');
  char* output = key.data();
  for (const std::string_view part : parts) output += part.copy(output, part.size());
  return key;
}

std::string format_key_number(uint32_t number) {
  std::string digits(kKeyNumberSize, '0');
  write_digits(digits.data() + digits.size(), number);
  return digits;
}

uint32_t parse_key_number(std::string_view key) {
  key.remove_prefix(key.rfind('/') + 1);
  uint32_t number = 0;
  std::from_chars(key.data(), key.data() + key.size(), number);
  return number;
}

std::string make_agent_key(std::string_view host) { return join_parts({kAgentPrefix, host}); }

std::string make_daemon_key(DaemonId id) { return join_parts({kDaemonPrefix, format_key_number(id)}); }

std::string make_daemon_source_key(DaemonId id) { return join_parts({kDaemonSourcePrefix, format_key_number(id)}); }

std::string make_flag_key(std::string_view flag, std::string_view scope) {
  return join_parts({kFlagPrefix, flag, "/", scope});
}

std::string make_member_key(MemberId id) { return join_parts({kMemberPrefix, format_key_number(id)}); }

std::string make_relay_key(std::string_view name) { return join_parts({kRelayPrefix, name}); }

std::string make_pool_key(PoolId id) { return join_parts({kPoolPrefix, format_key_number(id)}); }

std::string make_override_prefix(PoolId pool_id) {
  return join_parts({kOverridePrefix, format_key_number(pool_id), "/"});
}

std::string make_override_key(PoolId pool_id, uint32_t pg) { return make_pg_key(kOverridePrefix, pool_id, pg); }

std::string make_acting_group_prefix(PoolId pool_id) {
  return join_parts({kActingGroupPrefix, format_key_number(pool_id), "/"});
}

std::string make_acting_group_key(PoolId pool_id, uint32_t pg) {
  return make_pg_key(kActingGroupPrefix, pool_id, pg - pg % kActingGroupSize);
}

std::string make_alive_group_key(DaemonId id) {
  return join_parts({kAliveGroupPrefix, format_key_number(id - id % kAliveGroupSize)});
}

std::string make_client_key(std::string_view name) { return join_parts({kClientPrefix, name}); }

std::string make_namespace_key(PoolId pool_id, std::string_view name) {
  return join_parts({kNamespacePrefix, format_key_number(pool_id), "/", name});
}

std::string make_address_blocklist_key(std::string_view canonical_address) {
  return join_parts({kBlocklistPrefix, "ip/", canonical_address});
}

std::string make_instance_blocklist_key(std::string_view client, std::string_view instance_id) {
  return join_parts({kBlocklistPrefix, "instance/", client, "/", instance_id});
}

std::string make_location_fence_key(std::string_view scope) { return join_parts({kLocationFencePrefix, scope}); }

std::string make_token_key(std::string_view token_sha256) {
  return join_parts({kTokenPrefix, encode_hex(token_sha256)});
}

}  // namespace clustermap::map

#include "map/record_json.h"

#include <algorithm>
#include <span>

#include "base/encoding.h"
#include "base/revocation.h"
#include "map/access.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::map {
namespace {

std::string_view get_name(std::span<const std::string_view> names, size_t index) {
  return index < names.size() ? names[index] : "unknown";
}

std::string get_pool_name(const RecordReader& records, PoolId pool_id) {
  const auto* pool = find_decoded<fb::Pool>(records, make_pool_key(pool_id));
  return pool == nullptr ? "#" + std::to_string(pool_id) : pool->name()->str();
}

void write_fields(JsonWriter& writer, const RecordReader&, const fb::Daemon& daemon) {
  writer.write_field("id", daemon.id());
  writer.write_field("host", to_view(daemon.host()));
  writer.write_field("rack", to_view(daemon.rack()));
  writer.write_key("weight").write_decimal(daemon.weight());
  writer.write_nullable_field("device_class", to_view(daemon.device_class()));
  writer.write_nullable_field("public_key", encode_base64(to_view(daemon.public_key())));
  writer.write_field("up", daemon.up());
  writer.write_field("in", daemon.is_in());
  writer.write_key("addresses").begin_array();
  if (daemon.addresses() != nullptr) {
    for (const auto* address : *daemon.addresses()) writer.write_value(to_view(address));
  }
  writer.end_array();
  writer.write_field("up_from_epoch", daemon.up_from_epoch());
  writer.write_nullable_field("instance_id", to_view(daemon.instance_id()));
  writer.write_nullable_field("down_since_ms", daemon.up() ? 0 : daemon.down_since_ms());
  writer.write_field("mark_in_on_boot", daemon.mark_in_on_boot());
  writer.write_field("recent_down_count", daemon.recent_down_count());
}

void write_fields(JsonWriter& writer, const RecordReader&, const fb::Member& member) {
  writer.write_field("id", member.id());
  writer.write_field("address", to_view(member.address()));
}

void write_fields(JsonWriter& writer, const RecordReader&, const fb::Relay& relay) {
  writer.write_field("name", to_view(relay.name()));
  writer.write_field("address", to_view(relay.address()));
}

void write_fields(JsonWriter& writer, const RecordReader&, const fb::Agent& agent) {
  writer.write_field("host", to_view(agent.host()));
  writer.write_field("public_key", encode_base64(to_view(agent.public_key())));
}

void write_fields(JsonWriter& writer, const RecordReader&, const fb::Flag& flag) {
  writer.write_field("flag", to_view(flag.flag()));
  writer.write_field("scope", to_view(flag.scope()));
}

void write_fields(JsonWriter& writer, const RecordReader&, const fb::Pool& pool) {
  writer.write_field("id", pool.id());
  writer.write_field("name", to_view(pool.name()));
  writer.write_field("pg_count", pool.pg_count());
  writer.write_field("size", pool.size());
  writer.write_field("min_size", pool.min_size());
  if (pool.erasure_k() == 0) {
    writer.write_field("erasure", std::nullopt);
  } else {
    writer.write_key("erasure").begin_object();
    writer.write_field("k", pool.erasure_k());
    writer.write_field("m", pool.erasure_m());
    writer.end_object();
  }
  writer.write_field("failure_domain", get_name(kFailureDomainNames, static_cast<size_t>(pool.failure_domain())));
  writer.write_nullable_field("device_class", to_view(pool.device_class()));
  writer.write_field("quota_bytes", pool.quota_bytes());
  writer.write_field("placement_version", pool.placement_version());
}

void write_fields(JsonWriter& writer, const RecordReader& records, const fb::Override& entry) {
  writer.write_field("pool", get_pool_name(records, entry.pool_id()));
  writer.write_field("pg", entry.pg());
  writer.write_key("daemons").begin_array();
  for (const DaemonId id : *entry.daemons()) writer.write_value(id);
  writer.end_array();
}

void write_fields(JsonWriter& writer, const RecordReader& records, const fb::Client& client) {
  writer.write_field("name", to_view(client.name()));
  writer.write_key("public_keys").begin_array();
  const std::string_view keys = to_view(client.public_keys());
  for (size_t offset = 0; offset < keys.size(); offset += kPublicKeySize) {
    writer.write_value(encode_base64(keys.substr(offset, kPublicKeySize)));
  }
  writer.end_array();
  writer.write_key("pools").begin_object();
  if (client.grants() != nullptr) {
    for (const fb::Grant* grant : *client.grants()) {
      writer.write_field(get_pool_name(records, grant->pool_id()), get_name(kAccessNames, grant->access() - 1));
    }
  }
  writer.end_object();
  if (client.owner() != nullptr) writer.write_field("owner", to_view(client.owner()));
  // Omitted without a restriction, so that a client has the same item under every module.
  if (client.sections() == 0) return;
  writer.write_key("sections").begin_array();
  for (size_t index = 0; index < kSectionNames.size(); ++index) {
    if ((client.sections() >> index & 1) != 0) writer.write_value(kSectionNames[index]);
  }
  writer.end_array();
}

void write_fields(JsonWriter& writer, const RecordReader&, const fb::BlocklistEntry& entry) {
  writer.write_nullable_field("address", to_view(entry.address()));
  writer.write_nullable_field("client", to_view(entry.client()));
  writer.write_nullable_field("instance_id", to_view(entry.instance_id()));
  writer.write_nullable_field("expires_at_ms", entry.expires_at_ms());
}

void write_fields(JsonWriter& writer, const RecordReader&, const fb::Revocation& revocation) {
  writer.write_field("subject", to_view(revocation.subject()));
  writer.write_field("reason", to_view(revocation.reason()));
  writer.write_field("revoked_at_ms", revocation.revoked_at_ms());
}

void write_fields(JsonWriter& writer, const RecordReader& records, const fb::Token& token) {
  writer.write_field("name", to_view(token.name()));
  writer.write_field("role", get_name(kRoleNames, static_cast<size_t>(token.role())));
  if (token.expires_at_ms() != 0) writer.write_field("expires_at_ms", token.expires_at_ms());
  if (token.has_client_prefix()) writer.write_field("client_prefix", to_view(token.client_prefix()));
  if (token.pool_ids() == nullptr) return;
  writer.write_key("pools").begin_array();
  for (const PoolId pool_id : *token.pool_ids()) writer.write_value(get_pool_name(records, pool_id));
  writer.end_array();
}

// Returns false if `value` is malformed.
template <typename Table>
bool write_table(JsonWriter& writer, const RecordReader& records, std::string_view value) {
  const auto* record = decode_record<Table>(value);
  if (record == nullptr) return false;
  write_fields(writer, records, *record);
  writer.write_field("version", record->version());
  return true;
}

struct RecordKind {
  std::string_view prefix;
  std::string_view name;
  bool (*write_value)(JsonWriter&, const RecordReader&, std::string_view);
};

constexpr RecordKind kRecordKinds[] = {
    {kDaemonPrefix, "daemon", write_table<fb::Daemon>},
    {kClientPrefix, "client", write_table<fb::Client>},
    {kBlocklistPrefix, "blocklist", write_table<fb::BlocklistEntry>},
    {kOverridePrefix, "override", write_table<fb::Override>},
    {kPoolPrefix, "pool", write_table<fb::Pool>},
    {kFlagPrefix, "flag", write_table<fb::Flag>},
    {kMemberPrefix, "member", write_table<fb::Member>},
    {kRelayPrefix, "relay", write_table<fb::Relay>},
    {kRevocationPrefix, "revocation", write_table<fb::Revocation>},
    {kAgentPrefix, "agent", write_table<fb::Agent>},
    {kTokenPrefix, "token", write_table<fb::Token>},
    {"", "unknown", [](JsonWriter&, const RecordReader&, std::string_view) { return false; }},
};

const RecordKind& get_record_kind(std::string_view key) {
  return *std::ranges::find_if(kRecordKinds, [key](const RecordKind& kind) { return key.starts_with(kind.prefix); });
}

}  // namespace

void write_item(JsonWriter& writer, const RecordReader& records, std::string_view key, std::string_view value) {
  writer.begin_object();
  if (!get_record_kind(key).write_value(writer, records, value)) writer.write_field("undecodable", true);
  writer.end_object();
}

void write_change(JsonWriter& writer, const RecordReader& records, std::string_view key,
                  std::optional<std::string_view> value) {
  writer.begin_object();
  writer.write_field("key", key);
  writer.write_field("kind", get_record_kind(key).name);
  writer.write_field("operation", value ? "put" : "delete");
  writer.write_key("item");
  value ? write_item(writer, records, key, *value) : writer.write_value(std::nullopt);
  writer.end_object();
}

}  // namespace clustermap::map

#include "map/read_scope.h"

#include <algorithm>

#include "base/section.h"
#include "map/access.h"
#include "map/attributes.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::map {
namespace {

// Returns the part of `key` at `index`, where slashes separate the parts.
std::string_view get_key_part(std::string_view key, size_t index) {
  for (; index > 0; --index) key.remove_prefix(std::min(key.find('/'), key.size() - 1) + 1);
  return key.substr(0, key.find('/'));
}

// Returns the client that a key of the access section belongs to, or nullopt.
std::optional<std::string_view> find_client_name(std::string_view key) {
  if (key.starts_with(kClientPrefix)) return get_key_part(key, 2);
  if (key.starts_with(kBlocklistPrefix) && get_key_part(key, 2) == "instance") return get_key_part(key, 3);
  return std::nullopt;
}

}  // namespace

std::optional<ReadScope> ReadScope::find_for_token(const fb::Token& token) {
  if (!token.has_scoped_reads()) return std::nullopt;
  ReadScope scope;
  scope.token_name_ = to_view(token.name());
  scope.client_prefix_ = to_view(token.client_prefix());
  if (const auto* ids = token.pool_ids()) scope.pool_ids_.assign(ids->data(), ids->data() + ids->size());
  return scope;
}

bool ReadScope::contains_pool(PoolId pool_id) const {
  return pool_ids_.empty() || std::ranges::binary_search(pool_ids_, pool_id);
}

bool ReadScope::may_contain_key(std::string_view key) const {
  if (const auto client_name = find_client_name(key)) return client_name->starts_with(client_prefix_);
  // These keys have their pool's id after the kind.
  if (get_section(key) == Section::kPools || key.starts_with(kNamespacePrefix))
    return contains_pool(parse_key_number(get_key_part(key, 2)));
  if (key.starts_with(kAttributePrefix)) {
    const auto scope = parse_attribute_scope(get_key_part(key, 2));
    return !scope || scope->kind != AttributeScope::Kind::kPool || contains_pool(scope->id);
  }
  return get_section(key) == Section::kTopology || key.starts_with(kLocationFencePrefix) ||
         key.starts_with(kTokenPrefix) || key.starts_with(kImportPrefix) || key.starts_with(kImportDigestsPrefix);
}

bool ReadScope::depends_on_value(std::string_view key) const {
  return get_section(key) == Section::kSystem || key.starts_with(kClientPrefix) || needs_previous_value(key);
}

bool ReadScope::needs_previous_value(std::string_view key) const {
  return key.starts_with(kNamespacePrefix) || (depends_on_clients() && find_client_name(key));
}

bool ReadScope::contains_client_record(std::string_view value) const {
  const auto* client = decode_record<fb::Client>(value);
  if (client == nullptr) return false;
  const auto pool_ids = list_client_pools(*client);
  if (!std::ranges::all_of(pool_ids, [this](PoolId pool_id) { return contains_pool(pool_id); })) return false;
  // Without a prefix, a client without grants would be in the scope of every token.
  return !client_prefix_.empty() || !pool_ids.empty() || to_view(client->owner()) == token_name_;
}

std::optional<std::string> ReadScope::filter_client(std::string_view value) const {
  if (depends_on_clients() && !contains_client_record(value)) return std::nullopt;
  const auto* client = decode_record<fb::Client>(value);
  if (client == nullptr || to_view(client->owner()).empty() || to_view(client->owner()) == token_name_)
    return std::string(value);
  fb::ClientT copy = unpack_record(*client);
  copy.owner = kHiddenClientName;
  return encode_record(copy);
}

// The owner of an absent client's fences is a system record, which no past epoch has, so each fence names its own.
bool ReadScope::contains_fence(const RecordReader& records, std::string_view client_name,
                               std::string_view value) const {
  if (const auto client = records.find_record(make_client_key(client_name))) return contains_client_record(*client);
  const auto* entry = decode_record<fb::BlocklistEntry>(value);
  return !client_prefix_.empty() || (entry != nullptr && to_view(entry->owner()) == token_name_);
}

bool ReadScope::contains_import(std::optional<std::string_view> value) const {
  const auto* record = value ? decode_record<fb::Import>(*value) : nullptr;
  return record != nullptr && to_view(record->principal()) == token_name_;
}

// The attachments of other clients remain without their names, because they decide who may write.
std::optional<std::string> ReadScope::filter_namespace(const RecordReader& records, std::string_view value) const {
  const auto* record = decode_record<fb::Namespace>(value);
  if (record == nullptr) return std::nullopt;
  fb::NamespaceT copy = unpack_record(*record);
  bool is_visible = false;
  for (const auto& attachment : copy.attachments) {
    is_visible |= attachment->client.starts_with(client_prefix_);
    if (!contains_client(records, attachment->client)) attachment->client = kHiddenClientName;
  }
  return is_visible ? std::optional(encode_record(copy)) : std::nullopt;
}

bool ReadScope::contains_client(const RecordReader& records, std::string_view name) const {
  if (!name.starts_with(client_prefix_)) return false;
  if (!depends_on_clients()) return true;
  if (const auto value = records.find_record(make_client_key(name))) return contains_client_record(*value);
  return !client_prefix_.empty() || records.find_record(join_parts({kFenceOwnerPrefix, name})) == token_name_;
}

std::optional<std::string> ReadScope::filter_value(const RecordReader& records, std::string_view key,
                                                   std::string_view value) const {
  if (!may_contain_key(key)) return std::nullopt;
  if (!depends_on_value(key)) return std::string(value);
  if (key.starts_with(kNamespacePrefix)) return filter_namespace(records, value);
  if (key.starts_with(kClientPrefix)) return filter_client(value);
  bool is_visible = false;
  if (key.starts_with(kTokenPrefix)) {
    const auto* token = decode_record<fb::Token>(value);
    is_visible = token != nullptr && to_view(token->name()) == token_name_;
  } else if (key.starts_with(kImportPrefix)) {
    is_visible = contains_import(value);
  } else if (key.starts_with(kImportDigestsPrefix)) {
    is_visible = contains_import(records.find_record(join_parts({kImportPrefix, get_key_part(key, 2)})));
  } else if (const auto client_name = find_client_name(key)) {
    is_visible = contains_fence(records, *client_name, value);
  }
  return is_visible ? std::optional<std::string>(value) : std::nullopt;
}

}  // namespace clustermap::map

#include "module/token_scope.h"

#include <algorithm>

#include "base/section.h"
#include "map/access.h"
#include "module/bounded_records.h"
#include "module/instance_fences.h"

namespace clustermap::module {
namespace {

using map::to_view;

// The owners of lifted fences, by client, for an operator who adds such a fence again.
constexpr std::string_view kFormerOwnerCollection = "former-fence-owner";

std::string make_owner_key(std::string_view token_name) { return concatenate_text(map::kOwnerPrefix, token_name); }

// The value is a token's name. The record exists only while the client is absent and has fences.
std::string make_fence_owner_key(std::string_view client_name) {
  return concatenate_text(map::kFenceOwnerPrefix, client_name);
}

// A client's mask is 0 for all sections.
bool has_access_section(SectionMask sections) { return sections == 0 || (sections & to_mask(Section::kAccess)) != 0; }

// Whether the command gives its client, or an instance of it, a key.
bool has_public_key(const JsonValue& fields) {
  const JsonValue* instance_keys = fields.find_member("instance_keys");
  return fields.has_member("public_keys") ||
         (instance_keys != nullptr &&
          std::ranges::any_of(instance_keys->children, [](const JsonValue& key) { return !key.text.empty(); }));
}

Status check_pools(const RecordReader& records, const fb::Token& token, const fb::Client* client,
                   const JsonValue& fields) {
  if (token.pool_ids() == nullptr) return {};
  if (client != nullptr) {
    const auto pool_ids = map::list_client_pools(*client);
    // As for reads, a client without pools would otherwise be in the scope of every token.
    if (pool_ids.empty() && to_view(token.client_prefix()).empty() &&
        to_view(client->owner()) != to_view(token.name())) {
      return make_error(kForbidden, "", "client ", to_view(client->name()), " has no pool, and token ",
                        to_view(token.name()), " does not own it; an operator sets `owner` with client.grant");
    }
    for (const PoolId pool_id : pool_ids) {
      if (is_pool_in_scope(token, pool_id)) continue;
      return make_error(kForbidden, "", "client ", to_view(client->name()), " has a grant outside the pools of token ",
                        to_view(token.name()));
    }
  }
  const auto check_pool = [&](std::string_view field, std::string_view name) -> Status {
    const fb::Pool* pool = find_pool(records, name);
    if (pool == nullptr || is_pool_in_scope(token, pool->id())) return {};
    return make_error(kForbidden, field, "pool ", name, " is not among the pools of token ", to_view(token.name()));
  };
  if (const JsonValue* pool = fields.find_member("pool")) return check_pool("pool", pool->text);
  const JsonValue* pools = fields.find_member("pools");
  if (pools == nullptr) return {};
  for (const JsonValue& grant : pools->children) RETURN_IF_ERROR(check_pool("pools", grant.key));
  return {};
}

// By the prefix of `token`, or else by the client's owner.
bool is_client_of_token(const HostRecords& records, const fb::Token& token, std::string_view name) {
  if (token.has_client_prefix()) return name.starts_with(to_view(token.client_prefix()));
  const HostRecords::ReadScope scope(records);
  const auto* client = map::find_decoded<fb::Client>(records, map::make_client_key(name));
  const std::string_view owner = client == nullptr ? "" : to_view(client->owner());
  return owner == to_view(token.name()) || !is_live_owner(records, owner);
}

// Replacing a key would disconnect the host's agent, and let the caller speak for its daemons. The rack selects
// the relays that may speak for the host.
Status check_agent_is_new(const RecordReader& records, const JsonValue& fields) {
  const std::string_view host = fields.get_text("host");
  const auto* agent = map::find_decoded<fb::Agent>(records, map::make_agent_key(host));
  if (agent == nullptr) return {};
  const std::string_view rack = to_view(agent->rack());
  if (to_view(agent->public_key()) == fields.get_text("public_key") && fields.get_text("rack", rack) == rack) return {};
  return make_error(kForbidden, "host", "host ", host,
                    " has an agent, and replacing its key or rack requires the role admin");
}

// module/snapshot_tenants.h limits the removals.
Status check_snapshot_scope(const RecordReader& records, const fb::Token& token, const JsonValue& fields) {
  const fb::Pool* pool = find_pool(records, fields.get_text("pool"));
  if (pool != nullptr && !is_pool_in_scope(token, pool->id())) {
    return make_error(kForbidden, "pool", "pool ", to_view(pool->name()), " is not among the pools of token ",
                      to_view(token.name()));
  }
  if (to_view(token.client_prefix()).empty() || !fields.has_member("min_id")) return {};
  return make_error(
      kForbidden, "", "token ", to_view(token.name()),
      " is limited to some clients, and min_id skips the snapshot ids of all; use a token without a client_prefix");
}

}  // namespace

bool is_live_owner(const RecordReader& records, std::string_view token_name) {
  return !token_name.empty() && records.find_record(make_owner_key(token_name));
}

bool is_pool_in_scope(const fb::Token& token, PoolId pool_id) {
  const auto* ids = token.pool_ids();
  return ids == nullptr || std::binary_search(ids->data(), ids->data() + ids->size(), pool_id);
}

std::optional<map::ReadScope> find_read_scope(const Caller& caller) {
  return caller.token == nullptr ? std::nullopt : map::ReadScope::find_for_token(*caller.token);
}

Status check_token_scope(const RecordReader& records, const Caller& caller, std::string_view type_name,
                         const JsonValue& fields) {
  if (caller.role == Role::kEnroller) return check_agent_is_new(records, fields);
  if (caller.role != Role::kOrchestrator) return {};
  const fb::Token& token = *caller.token;
  if (type_name.starts_with("snapshot.")) return check_snapshot_scope(records, token, fields);
  const std::string_view prefix = to_view(token.client_prefix());
  const std::string_view field = type_name.starts_with("client.") ? "name" : "client";
  const std::string_view name = fields.get_text(field);
  if (name.empty()) {
    if (prefix.empty() && token.pool_ids() == nullptr) return {};
    return make_error(kForbidden, "", "token ", to_view(token.name()), " is limited to some clients, and this ",
                      type_name, " names none; use client and instance_id");
  }
  if (!name.starts_with(prefix)) {
    return make_error(kForbidden, field, "token ", to_view(token.name()), " is limited to the client_prefix ", prefix);
  }
  const auto* client = map::find_decoded<fb::Client>(records, map::make_client_key(name));
  std::string_view owner;
  if (client != nullptr) {
    owner = to_view(client->owner());
  } else if (type_name == "blocklist.remove") {
    owner = records.find_record(make_fence_owner_key(name)).value_or("");
  }
  if (owner == kUnknownFenceOwner && !token.has_client_prefix()) {
    return make_error(kForbidden, field, "the fences of client ", name,
                      " may have changed their owner during a rollback; use an operator token");
  }
  if (type_name != "blocklist.add" && !token.has_client_prefix() && owner != to_view(token.name()) &&
      is_live_owner(records, owner)) {
    return make_error(kForbidden, field, "client ", name, " belongs to ",
                      token.has_scoped_reads() ? "another token" : concatenate_text("the token ", owner),
                      "; use that token, or one with a client_prefix");
  }
  if (token.has_scoped_reads() && type_name != "client.grant" && has_public_key(fields) && client != nullptr &&
      has_access_section(client->sections())) {
    return make_error(kForbidden, field, "client ", name, " receives the access section, and token ",
                      to_view(token.name()), " has scoped_reads; use client.grant, which removes that section");
  }
  // A grant takes over the fences of an absent client, which the token could then lift.
  if (client == nullptr && type_name == "client.grant" &&
      records.find_record(concatenate_text(kFencePoolsPrefix, name)))
    RETURN_IF_ERROR(check_fence_pools(records, caller, name));
  return check_pools(records, token, client, fields);
}

Status restrict_client_sections(const Caller& caller, const JsonValue& fields, fb::ClientT& client) {
  if (caller.token == nullptr || !caller.token->has_scoped_reads() || !has_access_section(client.sections)) return {};
  if (fields.has_member("sections")) {
    return make_error(kForbidden, "sections", "token ", to_view(caller.token->name()),
                      " has scoped_reads, so its clients cannot receive the access section");
  }
  client.sections = kPublishedSections & ~to_mask(Section::kAccess);
  return {};
}

Status check_namespace_scope(const HostRecords& records, const Caller& caller, const fb::Namespace& record,
                             const fb::Attachment* previous, const fb::NamespaceGrantT& grant) {
  if (caller.role != Role::kOrchestrator) return {};
  if (previous != nullptr && (grant.access & ~previous->access()) == 0 &&
      (!grant.is_exclusive || previous->is_exclusive()))
    return {};
  bool has_other_tenant = false;
  uint32_t own_access = 0;
  for (const fb::Attachment* attachment : *record.attachments()) {
    if (is_client_of_token(records, *caller.token, to_view(attachment->client()))) {
      own_access |= attachment->access();
    } else {
      has_other_tenant = true;
    }
  }
  if (!has_other_tenant ||
      (grant.access == map::kReadAccess && (own_access & map::kReadAccess) != 0 && !grant.is_exclusive))
    return {};
  return make_error(kForbidden, "namespace", "namespace ", grant.name, " has a client outside the scope of token ",
                    to_view(caller.token->name()), "; use an operator token");
}

Status assign_client_owner(Transaction& transaction, const Caller& caller, const fb::Client* previous,
                           fb::ClientT& client) {
  if (previous != nullptr) {
    client.owner = to_view(previous->owner());
  } else if (const std::string key = make_fence_owner_key(client.name); transaction.find_record(key)) {
    transaction.send_write(key, std::nullopt);
  }
  if (caller.role != Role::kOrchestrator) return {};
  if (previous != nullptr && (previous->owner() == nullptr || is_live_owner(transaction, client.owner))) return {};
  client.owner = to_view(caller.token->name());
  return register_owner(transaction, client.owner);
}

void keep_fence_owner(Transaction& transaction, std::string_view client_name) {
  const auto* client = map::find_decoded<fb::Client>(transaction, map::make_client_key(client_name));
  if (client == nullptr || to_view(client->owner()).empty() || !has_instance_fences(transaction, client_name)) return;
  transaction.send_write(make_fence_owner_key(client_name), client->owner()->str());
}

std::string assign_fence_owner(Transaction& transaction, const Caller& caller, std::string_view client_name) {
  if (const auto value = transaction.find_record(map::make_client_key(client_name))) {
    const auto* client = map::decode_record<fb::Client>(*value);
    return std::string(client == nullptr ? "" : to_view(client->owner()));
  }
  if (has_instance_fences(transaction, client_name))
    return std::string(transaction.find_record(make_fence_owner_key(client_name)).value_or(""));
  const auto owner = caller.role == Role::kOrchestrator
                         ? to_view(caller.token->name())
                         : transaction.find_record(make_bounded_key(kFormerOwnerCollection, client_name));
  if (owner) transaction.send_write(make_fence_owner_key(client_name), std::string(*owner));
  return std::string(owner.value_or(""));
}

void release_fence_owner(Transaction& transaction, std::string_view client_name) {
  const std::string key = make_fence_owner_key(client_name);
  const std::string owner(transaction.find_record(key).value_or(""));
  if (owner.empty() || has_instance_fences(transaction, client_name)) return;
  transaction.send_write(key, std::nullopt);
  put_bounded_record(transaction, kFormerOwnerCollection, client_name, owner);
}

Status register_owner(Transaction& transaction, std::string_view name) {
  const std::string key = make_owner_key(name);
  if (transaction.find_record(key)) return {};
  fb::OwnerT owner;
  return transaction.put_record(key, owner);
}

Status release_owned_clients(Transaction& transaction, std::string_view name) {
  const std::string key = make_owner_key(name);
  return transaction.find_record(key) ? transaction.delete_record(key) : Status();
}

}  // namespace clustermap::module

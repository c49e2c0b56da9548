#include "module/tenants.h"

#include <algorithm>

#include "module/token_scope.h"

namespace clustermap::module {
namespace {

using map::to_view;

constexpr std::string_view kTenantGrantIndexPrefix = "s/x/format/6/tenant-grant/";
constexpr size_t kMaxExaminedClientCount = 1000;

// Returns the least key that is greater than every key with `prefix`.
std::string make_prefix_end(std::string prefix) {
  ++prefix.back();
  return prefix;
}

// A client without a live owner is in the scope of every token that has its pools.
bool is_client_of_tenant(const RecordReader& records, std::string_view tenant, const fb::Client& client) {
  if (!tenant.starts_with('@')) return to_view(client.name()).starts_with(tenant);
  return to_view(client.owner()) == tenant.substr(1) || !is_live_owner(records, to_view(client.owner()));
}

bool has_namespace_in_pool(const fb::Client& client, PoolId pool_id) {
  return client.namespaces() != nullptr && std::any_of(client.namespaces()->begin(), client.namespaces()->end(),
                                                       [&](const auto* grant) { return grant->pool_id() == pool_id; });
}

// False only if no client outside `tenant` has a namespace in the pool.
bool may_have_foreign_namespace(const HostRecords& records, const Caller& caller, const std::string& tenant,
                                PoolId pool_id) {
  if (!HostRecords::seek_key(map::make_namespace_key(pool_id, ""))) return false;
  const std::string prefix = make_grant_index_prefix(pool_id);
  const std::string own_prefix = prefix + tenant;  // No name starts with "@".
  size_t examined_count = 0;
  for (auto key = HostRecords::seek_key(prefix); key; key = HostRecords::seek_key(prefix, *key)) {
    if (key->starts_with(own_prefix)) {
      key = make_prefix_end(own_prefix);
      continue;
    }
    if (++examined_count > kMaxExaminedClientCount) return !is_only_tenant(records, caller, pool_id);
    const HostRecords::ReadScope scope(records);
    const auto* client = map::find_decoded<fb::Client>(records, map::make_client_key(key->substr(prefix.size())));
    if (client == nullptr) return true;
    if (has_namespace_in_pool(*client, pool_id) && !is_client_of_tenant(records, tenant, *client)) return true;
    key->push_back('\0');
  }
  return false;
}

bool includes_grant(const fb::Client& client, const fb::Grant& grant) {
  return client.grants() != nullptr &&
         std::any_of(client.grants()->begin(), client.grants()->end(), [&](const fb::Grant* other) {
           return other->pool_id() == grant.pool_id() && (grant.access() & ~other->access()) == 0;
         });
}

bool has_changed_record(const Transaction& transaction, std::string_view key) {
  const auto changes = transaction.get_changes();
  return std::any_of(changes.rbegin(), changes.rend(), [&](const auto& change) { return change.key == key; });
}

}  // namespace

std::string find_tenant(const Caller& caller) {
  if (caller.role != Role::kOrchestrator) return {};
  if (caller.token->has_client_prefix()) return std::string(to_view(caller.token->client_prefix()));
  return caller.token->pool_ids() == nullptr ? "" : concatenate_text("@", to_view(caller.token->name()));
}

bool is_only_tenant(const RecordReader& records, const Caller& caller, PoolId pool_id) {
  bool has_other_tenant = !to_view(caller.token->client_prefix()).empty();
  if (has_other_tenant) return false;
  records.scan_records(map::kTokenPrefix, {}, [&](std::string_view, std::string_view value) {
    const auto* token = map::decode_record<fb::Token>(value);
    has_other_tenant = token == nullptr ||
                       (token->role() == fb::Role::Orchestrator &&
                        to_view(token->name()) != to_view(caller.token->name()) && is_pool_in_scope(*token, pool_id));
    return !has_other_tenant;
  });
  return !has_other_tenant;
}

std::string make_tenant_grant_index_prefix(PoolId pool_id) {
  return concatenate_text(kTenantGrantIndexPrefix, map::format_key_number(pool_id), "/");
}

Status claim_pool_grants(Transaction& transaction, const Caller& caller, const fb::Client* previous,
                         fb::ClientT& client) {
  const std::string tenant = find_tenant(caller);
  if (tenant.empty() || client.grants.empty()) return {};
  // A key for a client that the tenant does not own gives it all grants of that client.
  const bool is_own =
      previous != nullptr && (!tenant.starts_with('@') || to_view(previous->owner()) == tenant.substr(1));
  if (previous != nullptr) client.tenant = to_view(previous->tenant());
  for (const fb::Grant& grant : client.grants) {
    if (is_own && includes_grant(*previous, grant)) continue;
    client.tenant = tenant;
    if (!transaction.unshared_pool_ids.insert(grant.pool_id()).second ||
        !may_have_foreign_namespace(transaction, caller, tenant, grant.pool_id()))
      continue;
    const auto* pool = map::find_decoded<fb::Pool>(transaction, map::make_pool_key(grant.pool_id()));
    return make_error(kForbidden, "pools", "a grant on pool ", pool == nullptr ? "" : to_view(pool->name()),
                      " would reach the namespaces of clients outside the scope of token ",
                      to_view(caller.token->name()), "; attach namespaces instead, or use an operator token");
  }
  return {};
}

Status check_tenant_grants(const Transaction& transaction, const Caller& caller, PoolId pool_id, std::string_view name,
                           const fb::Client& client) {
  if (caller.role != Role::kOrchestrator) return {};
  const std::string prefix = make_tenant_grant_index_prefix(pool_id);
  for (auto key = HostRecords::seek_key(prefix); key;) {
    const size_t client_offset = key->rfind('/') + 1;
    const std::string tenant = key->substr(prefix.size(), client_offset - 1 - prefix.size());
    if (!is_client_of_tenant(transaction, tenant, client)) {
      if (has_changed_record(transaction, map::make_namespace_key(pool_id, name))) return {};
      const std::string client_name =
          caller.token->has_scoped_reads() ? std::string(map::kHiddenClientName) : key->substr(client_offset);
      return make_error(kFailedPrecondition, "pool", "another tenant has granted the whole pool to client ",
                        client_name,
                        ", which could use the new namespace; remove that grant, or use an operator token");
    }
    key = HostRecords::seek_key(prefix, make_prefix_end(key->substr(0, client_offset)));
  }
  return {};
}

void estimate_tenant_fuel(const Caller& caller, std::string_view type_name, const JsonValue& fields,
                          FuelEstimate& estimate) {
  if (caller.role != Role::kOrchestrator || estimate.is_saturated()) return;
  if (type_name == "namespace.attach" && HostRecords::seek_key(kTenantGrantIndexPrefix)) estimate.add_unknown_records();
  if (find_tenant(caller).empty()) return;
  if (type_name == "snapshot.allocate") estimate.add_references(4);
  if (type_name == "snapshot.remove") estimate.add_unknown_records();
  if (!fields.has_member("public_keys") && !fields.has_member("instance_keys")) return;
  estimate.add_unknown_batch_records();
  if (HostRecords::seek_key(map::kNamespacePrefix)) estimate.add_unknown_records();
}

}  // namespace clustermap::module

#include "module/instance_fences.h"

#include <algorithm>

#include "map/access.h"
#include "module/token_scope.h"

namespace clustermap::module {
namespace {

// The value is a Client with only the pool ids of `grants`. The record exists only while the client is absent and has
// fences.
std::string make_fence_pools_key(std::string_view client_name) {
  return concatenate_text(kFencePoolsPrefix, client_name);
}

}  // namespace

bool has_instance_fences(Transaction& transaction, std::string_view client_name) {
  const std::string prefix = map::make_instance_blocklist_key(client_name, "");
  auto& bound = transaction.fence_key_bounds.try_emplace(std::string(client_name), prefix).first->second;
  if (bound) bound = HostRecords::seek_key(prefix, *bound);
  return bound.has_value();
}

void register_instance_fence(Transaction& transaction, std::string_view client_name, const std::string& key) {
  const auto entry = transaction.fence_key_bounds.find(client_name);
  if (entry != transaction.fence_key_bounds.end() && (!entry->second || key < *entry->second)) entry->second = key;
}

void keep_fence_pools(Transaction& transaction, std::string_view client_name) {
  const auto* client = map::find_decoded<fb::Client>(transaction, map::make_client_key(client_name));
  if (client == nullptr) return;
  fb::ClientT remainder;
  for (const PoolId pool_id : map::list_client_pools(*client)) remainder.grants.emplace_back(pool_id, 0);
  // Without grants, the revocation deletes no index entry, so this record would grow the map.
  if (!remainder.grants.empty() && has_instance_fences(transaction, client_name)) {
    transaction.send_write(make_fence_pools_key(client_name), map::encode_record(remainder));
  }
}

void release_fence_pools(Transaction& transaction, std::string_view client_name) {
  const std::string key = make_fence_pools_key(client_name);
  if (transaction.find_record(key)) transaction.send_write(key, std::nullopt);
}

Status check_fence_pools(const RecordReader& records, const Caller& caller, std::string_view client_name) {
  const auto* pool_ids = caller.role == Role::kOrchestrator ? caller.token->pool_ids() : nullptr;
  if (pool_ids == nullptr || records.find_record(map::make_client_key(client_name))) return {};
  const std::string_view token_name = map::to_view(caller.token->name());
  if (records.find_record(concatenate_text(map::kFenceOwnerPrefix, client_name)) == token_name) return {};
  const auto is_in_scope = [&](const fb::Grant* grant) { return is_pool_in_scope(*caller.token, grant->pool_id()); };
  const auto* client = map::find_decoded<fb::Client>(records, make_fence_pools_key(client_name));
  const auto* grants = client == nullptr ? nullptr : client->grants();
  if (grants != nullptr && std::all_of(grants->begin(), grants->end(), is_in_scope)) return {};
  return make_error(kForbidden, "client", "client ", client_name, " is absent, and token ", token_name,
                    " neither owns its fences nor is known to have all its pools; use a token without pools");
}

}  // namespace clustermap::module

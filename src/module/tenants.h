#pragma once

#include "module/commands/command.h"
#include "module/fuel.h"

// What separates the tenants of one pool. A tenant is the nonempty client_prefix of an orchestrator token, or "@"
// and the name of one with only pools. A token with an empty prefix may use every client of its pools, so it is none.
namespace clustermap::module {

// Returns an empty string if `caller` is no tenant.
std::string find_tenant(const Caller& caller);
// True if the token of `caller`, a tenant, has no prefix, and no other orchestrator token may use the pool.
bool is_only_tenant(const RecordReader& records, const Caller& caller, PoolId pool_id);

// The clients with a `tenant` and a grant on the whole pool, as TENANT/CLIENT.
std::string make_tenant_grant_index_prefix(PoolId pool_id);

// A grant on a pool reaches its namespaces. The next two functions therefore refuse whichever comes second: a tenant's
// grant on a pool, or a namespace in it for a client outside that tenant.

// Call when `caller` has set grants or keys of `client`. `previous` is null for a new client. Sets `client.tenant`.
Status claim_pool_grants(Transaction& transaction, const Caller& caller, const fb::Client* previous,
                         fb::ClientT& client);
// Call before `caller` attaches `client` to the namespace `name`, which has no attachment. One that had an attachment
// earlier in the request, as in a handover, is not new.
Status check_tenant_grants(const Transaction& transaction, const Caller& caller, PoolId pool_id, std::string_view name,
                           const fb::Client& client);

// Provides for the checks of this file and of module/snapshot_tenants.h.
void estimate_tenant_fuel(const Caller& caller, std::string_view type_name, const JsonValue& fields,
                          FuelEstimate& estimate);

}  // namespace clustermap::module

#pragma once

#include "module/commands/command.h"

// Which tenant has allocated a snapshot id. One system record stands for a range of consecutive ids of one tenant that
// are not removed. See module/tenants.h.
namespace clustermap::module {

std::string make_snapshot_tenant_prefix(PoolId pool_id);

// Call when `caller` has allocated `id`.
void record_snapshot_tenant(Transaction& transaction, const Caller& caller, PoolId pool_id, uint64_t id);
// Call when `caller` removes the ids from `first_id` to `last_id`, before their range is stored. Returns `forbidden` if
// `caller` is a tenant, and one of the ids may be that of another.
Status release_snapshot_ids(Transaction& transaction, const Caller& caller, PoolId pool_id, uint64_t first_id,
                            uint64_t last_id);

}  // namespace clustermap::module

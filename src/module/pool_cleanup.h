#pragma once

#include "module/transaction.h"

// Deletes the overrides and grants that a command has made obsolete. No function here fails because of their number: it
// does what the request has room for, and leaves the rest to the controller. See map/pool_cleanup.h.
namespace clustermap::module {

inline constexpr size_t kMaxRevokedGrantCount = 5000;

// Call after a change of the pool that may concern the overrides from `first_pg` on, or after its deletion.
Status clean_up_pool(Transaction& transaction, PoolId pool_id, uint32_t first_pg = 0);
// The next step of a pool that has an fb::PoolCleanup.
Status continue_pool_cleanup(Transaction& transaction, PoolId pool_id);
// Call after a change of the daemon's host, rack or device class.
Status clean_up_daemon_overrides(Transaction& transaction, DaemonId daemon_id);
// Call after a change of some daemons' site.
Status clean_up_site_overrides(Transaction& transaction);
// Call before the deletion of the daemon. An override of placement version 2 keeps its other daemons, so nothing moves.
Status remove_override_daemon(Transaction& transaction, DaemonId daemon_id);
// Removes the grants and the attachments that up to kMaxRevokedGrantCount clients have for the pool.
Status revoke_grants(Transaction& transaction, PoolId pool_id);

}  // namespace clustermap::module

#pragma once

#include "module/commands/command.h"

// What the commands on pools and daemons do with temporary acting sets.
namespace clustermap::module {

// Gives each new PG of `pool`, which had `previous_pg_count` PGs, the acting set of the PG that holds its objects.
Status copy_acting_sets_to_children(Transaction& transaction, const fb::PoolT& pool, uint32_t previous_pg_count);
void delete_acting_sets(Transaction& transaction, PoolId pool_id);

// Returns `unsafe_change` if an acting set with one of the ascending `daemon_ids` has fewer than min_size daemons that
// are up, and then sets `unsafe_id`.
Status check_acting_sets(const Transaction& records, std::span<const DaemonId> daemon_ids, DaemonId& unsafe_id);

}  // namespace clustermap::module

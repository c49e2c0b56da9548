#pragma once

#include "module/commands/command.h"

// The guard on the PG copies per daemon. Each subscriber places every PG after a change of the topology, and pg_count
// cannot be lowered.
namespace clustermap::module {

// Returns `unsafe_change` if the command, which has written `pool`, is not forced and leaves too many copies on the
// daemons that the pool uses.
Status check_pg_load(const Transaction& transaction, const Command& command, const fb::PoolT& pool);
// For a command that adds at most `added_copy_count` copies to a pool that may have a device class.
void estimate_class_load_fuel(const RecordReader& records, uint64_t added_copy_count, FuelEstimate& estimate);

}  // namespace clustermap::module

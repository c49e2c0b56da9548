#pragma once

#include "map/placement.h"

// The rules for a daemon's request of a temporary acting set, which the library and the controller both apply.
namespace clustermap::map {

// Returns the list to store: empty for a removal or if `daemons` is the placement, and without nullopt in a replicated
// pool. Errors: `forbidden` unless `sender_id` is in the PG's `up` or acting set, `invalid_argument`.
Result<DaemonList> check_acting_request(const RecordReader& records, const fb::Pool& pool, const Placement& placement,
                                        DaemonId sender_id, DaemonList daemons);

// A request carries this hash of the mapping on which it was decided, and is dropped if the mapping has changed.
uint64_t hash_mapping(const Placement& placement);

}  // namespace clustermap::map

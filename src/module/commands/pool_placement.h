#pragma once

#include "map/placement.h"
#include "module/commands/command.h"

// The fields of pool.create and pool.update that select the placement version and the rule about sites.
namespace clustermap::module {

inline constexpr Field kPlacementVersionField{"placement_version", kInteger<1, map::kLatestPlacementVersion>,
                                              "The version of the [placement function](placement.md#versions)",
                                              kOptional};
inline constexpr Field kCopiesPerSiteField{
    "copies_per_site", kInteger<0, kMaxShardCount>,
    "The most replicas or shards of a PG in one site; 0, the default, means no limit", kOptional};
inline constexpr Field kSitesField{"sites", kList<kName, map::kMaxPoolSiteCount, 0>,
                                   "Use only daemons of these sites; empty, the default, means any", kOptional};

// Copies `failure_domain`, `sites` and `copies_per_site`, if `fields` have them.
void set_pool_rule(fb::PoolT& pool, const JsonValue& fields);
// Checks that the pool's rule permits as many copies as its size.
Status check_pool_rule(const fb::PoolT& pool, ErrorCode error_code);
// Returns `unsafe_change` if the map has sites, and the field `sites` names another.
Status check_site_names(const Command& command);
// Sets the version of a new pool, whose rule is set.
Status select_placement_version(Transaction& transaction, const Command& command, fb::PoolT& pool);
// Applies `placement_version` and `pinned_pg_count`. `previous` is the pool before the command.
Status convert_pool(Transaction& transaction, const Command& command, const fb::PoolT& previous, fb::PoolT& pool);

// Rejects a command that returns a pinned PG of `pool` to placement, if that cannot give it all copies or shards.
// Until a daemon is up, the command is a correction of the import.
Status check_pin_release(const RecordReader& records, const fb::Pool& pool, std::string_view field);

}  // namespace clustermap::module

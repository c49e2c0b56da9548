#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "map/acting_sets.h"
#include "map/placement_topology.h"

// Object -> placement group (PG) -> daemons, as a pure function of the map. docs/placement.md specifies it.
// A change of any result requires a new placement version.
namespace clustermap::map {

inline constexpr uint32_t kLatestPlacementVersion = 2;

// With too few failure domains, a replicated pool's lists are shorter than the pool's size. An erasure pool's lists
// always have one element per shard.
struct Placement {
  uint32_t pg = 0;
  DaemonList daemons;               // Where the data belongs.
  DaemonList up;                    // `daemons`, with nullopt for each daemon that is down.
  std::optional<DaemonId> primary;  // The first daemon in get_acting().
  // The temporary acting set, with nullopt for each daemon that is down. Empty if there is none, or none of it is up.
  DaemonList temporary_acting{};

  // The daemons that serve the PG.
  const DaemonList& get_acting() const { return temporary_acting.empty() ? up : temporary_acting; }
};

// Raising `pg_count` by one splits one PG and changes no other. Returns 0 if `pg_count` is 0.
uint32_t compute_pg(std::string_view object_name, uint32_t pg_count, fb::ObjectHash object_hash = {});
inline uint32_t compute_pg(std::string_view object_name, const fb::Pool& pool) {
  return compute_pg(object_name, pool.pg_count(), pool.object_hash());
}

// Returns the PG that held the objects of `pg` while the pool had `pg_count` PGs. That is `pg` itself if it existed.
uint32_t compute_ancestor_pg(uint32_t pg, uint32_t pg_count);
// Less than the pool's pg_count during a split.
uint32_t get_placement_pg_count(const fb::Pool& pool);
// Returns the PG whose seed places `pg`.
inline uint32_t get_placement_pg(const fb::Pool& pool, uint32_t pg) {
  return compute_ancestor_pg(pg, get_placement_pg_count(pool));
}

// Whether a conversion has left `pg` on version 1.
inline bool is_pg_pinned(const fb::Pool& pool, uint32_t pg) {
  return pool.pinned_pg_count() != 0 && get_placement_pg(pool, pg) < pool.pinned_pg_count();
}
inline bool uses_version_1(const fb::Pool& pool, uint32_t pg) {
  return pool.placement_version() == 1 || is_pg_pinned(pool, pg);
}
// The failure domain of the pool's PGs that use version 1.
inline fb::FailureDomain get_version_1_domain(const fb::Pool& pool) {
  return pool.placement_version() == 1 ? pool.failure_domain() : pool.pinned_failure_domain();
}
// The rule that `pg` obeys, which is the pool's unless the PG is pinned.
inline PlacementRule make_pg_rule(const fb::Pool& pool, uint32_t pg) {
  return uses_version_1(pool, pg) ? PlacementRule(pool.size(), get_version_1_domain(pool)) : PlacementRule(pool);
}

struct PgOverride {
  std::span<const uint32_t> daemon_ids;  // At most the pool's size.
  bool is_pinned = false;
};
// Returns the override that applies to `pg`, or one without daemons. Error: `malformed_record`.
Result<PgOverride> find_pg_override(const RecordReader& records, const fb::Pool& pool, uint32_t pg);

// Returns the daemons of `pg` without an override. `topology` must be that of the pool's device class.
// Errors: `unsupported_version`, `malformed_record`, `invalid_argument`.
Result<DaemonList> select_daemons(TopologyViews topology, const fb::Pool& pool, uint32_t pg);

// As select_daemons, with the override, the temporary acting set and the daemons' states in `records`. A daemon of an
// override that is out or has weight 0 is replaced by a selected one, and in version 2 so is one that breaks the rule.
// A PG that is placed like its parent also has its parent's override, unless it has one itself.
Result<Placement> locate_pg(const RecordReader& records, TopologyViews topology, const fb::Pool& pool, uint32_t pg);

}  // namespace clustermap::map

#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "map/placement_topology.h"

// Object -> placement group (PG) -> daemons, as a pure integer function of the map. docs/placement.md specifies it.
// A change of any result requires a new placement version.
namespace clustermap::map {

inline constexpr uint32_t kPlacementVersion = 1;
// Bounds the cost of one placement.
inline constexpr uint32_t kMaxPlacementSize = 64;

// With too few failure domains, a replicated pool's list is shorter than the pool's size. An erasure pool's list always
// has one element per shard, which is nullopt for a shard without a daemon.
using DaemonList = std::vector<std::optional<DaemonId>>;

struct Placement {
  uint32_t pg = 0;
  DaemonList daemons;               // Where the data belongs.
  DaemonList up;                    // `daemons`, with nullopt for each daemon that is down.
  std::optional<DaemonId> primary;  // The first daemon in `up`.
};

// Raising `pg_count` by one splits one PG and changes no other. Returns 0 if `pg_count` is 0.
uint32_t compute_pg(std::string_view object_name, uint32_t pg_count);

// Returns the daemons of `pg` without an override. `topology` must be that of the pool's device class.
// Errors: `unsupported_version`, `malformed_record`, `invalid_argument`.
Result<DaemonList> select_daemons(const TopologyView& topology, const fb::Pool& pool, uint32_t pg);

// As select_daemons, with the override and the daemons' states in `records`. A daemon of an override that is out or
// has weight 0 is replaced by a selected one.
Result<Placement> locate_pg(const RecordReader& records, const TopologyView& topology, const fb::Pool& pool,
                            uint32_t pg);

}  // namespace clustermap::map

#pragma once

#include "client/index/map_state.h"
#include "clustermap/pg_history.h"

namespace clustermap::client {

inline constexpr SectionMask kPlacementSections = to_mask(Section::kTopology) | to_mask(Section::kPools);

// What stays the same throughout a PgInterval.
struct IntervalState {
  PgMapping mapping;
  uint32_t min_size = 0;
  int hash_bit_count = 0;               // The bits of an object's hash that select the PG. A split adds one.
  std::vector<Epoch> up_from_epochs{};  // Of the daemons in `mapping.acting` that are up.

  bool is_same_interval(const IntervalState& other) const;
};

// `mapping` is of `map`.
IntervalState make_interval_state(const ClusterMap& map, PgMapping mapping);

// Whether every PG has the same IntervalState in both maps, and every daemon the same `alive_through_epoch`.
bool has_same_placement_sections(const ClusterMap& left, const ClusterMap& right);

}  // namespace clustermap::client

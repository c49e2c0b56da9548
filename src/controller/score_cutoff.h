#pragma once

#include <limits>

#include "map/block_filter.h"
#include "map/placement.h"

// Placement version 2 takes the draws in the order of their scores until the PG is full. The *cutoff* of a PG is at
// least the score of the last one, so a daemon without a lower draw has no effect on it. Whoever keeps the cutoff
// excludes a changed daemon with one multiplication, where map::PlacementFilter must first find witnesses.
namespace clustermap::controller {

inline constexpr float kNoCutoff = std::numeric_limits<float>::infinity();

// Returns kNoCutoff if the PG uses version 1, lacks a daemon, or has one that no early draw names.
float compute_cutoff(const map::BlockTopologyView& topology, const fb::Pool& pool, const map::Placement& placement);

// If false, no change of `daemons` has affected the PG, unless it used one of them or its override names one.
// `daemons` have their new weights.
bool may_precede_cutoff(std::span<const map::BlockSubset> daemons, const fb::Pool& pool, uint32_t pg, float cutoff);

}  // namespace clustermap::controller

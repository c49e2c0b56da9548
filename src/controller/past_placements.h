#pragma once

#include <functional>
#include <span>

#include "controller/placement_history.h"

namespace clustermap::controller {

struct PgSinceEpoch {
  uint32_t pg = 0;
  EpochNumber first_epoch = 0;
};

using PastPlacementVisitor = std::function<void(PoolId, const map::Placement&)>;

// Visits every placement that each of `pgs` has had from its `first_epoch` on, other than in the last of `versions`.
// It may repeat one, or visit the current one. A PG that did not exist has an empty placement.
void visit_past_placements(std::span<const PlacementVersion> versions,
                           const std::map<PoolId, std::vector<PgSinceEpoch>>& pgs, const PastPlacementVisitor& visitor);

}  // namespace clustermap::controller

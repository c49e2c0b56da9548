#pragma once

#include <span>

#include "balancer/balancer.h"
#include "balancer/movement.h"
#include "base/result.h"

// Plans the steps in which some daemons reach one weight. A weight says little about the data that follows it, given
// device classes, failure domains and overrides, so a step is measured by placing the PGs.
namespace clustermap::balancer {

struct WeightChange {
  DaemonId id;
  uint64_t weight;
  bool is_draining;  // Later steps lower the weight to 0.
};

struct ReweightPlan {
  std::vector<PoolMovement> movement;  // Of all steps.
  std::vector<PoolMovement> step_movement{};
  std::vector<WeightChange> step_changes{};
  std::vector<OverrideChange> step_override_changes{};  // They no longer name the daemons.
  // The step takes PGs off failed daemons or gives short placements more daemons, so no recovery can precede it.
  bool is_repair = false;
};

// The first step moves at most `step_ratio` of each pool's copies, unless the smallest step that moves any exceeds
// that, or it is a repair of failed daemons. Returns `not_found` for an unknown id. Omits the daemons that are out if
// their boot would exceed `step_ratio` because of the higher `weight`; `failed_precondition` if only those remain.
Result<ReweightPlan> plan_reweight(const RecordReader& records, std::span<const DaemonId> ids, uint64_t weight,
                                   double step_ratio);

}  // namespace clustermap::balancer

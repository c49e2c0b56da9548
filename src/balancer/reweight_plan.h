#pragma once

#include <span>

#include "balancer/movement.h"
#include "balancer/usage.h"
#include "base/result.h"

// Plans a drain or a fill: the steps in which some daemons reach one weight. The plan first decides where each copy
// ends, by the daemons' shares and free space. Each step then changes the weights in proportion to its part of the
// moves, and sets an override for each PG that those weights would place elsewhere than the plan.
namespace clustermap::balancer {

struct WeightChange {
  DaemonId id;
  uint64_t weight;
  bool is_draining;  // Later steps lower the weight to 0.
};

// In this order, the changes move nothing else even if they take several batches.
struct ReweightStep {
  std::vector<OverrideChange> earlier_changes{};
  std::vector<WeightChange> weight_changes{};
  std::vector<OverrideChange> later_changes{};  // They have their effect only with the new weights.
  std::vector<PoolMovement> movement{};
};

struct ReweightPlan {
  struct Overflow {
    DaemonId id;
    double used_ratio;
    double max_ratio;
  };

  std::vector<PoolMovement> movement{};  // Of all steps.
  ReweightStep step{};                   // The first.
  // The step takes PGs off failed daemons or gives short placements more daemons, so no recovery can precede it.
  bool is_repair = false;
  std::optional<Overflow> overflow{};  // The fullest daemon that the last step leaves above Usage::max_ratio, if any.
};

// The first step moves at most `step_ratio` of each pool's copies, unless the smallest step that moves any exceeds
// that, or it is a repair of failed daemons. After the last step to weight 0, no override names the daemons.
// Returns `not_found` for an unknown id. Omits the daemons that are out if their boot would exceed `step_ratio` because
// of the higher `weight`; `failed_precondition` if only those remain.
Result<ReweightPlan> plan_reweight(const RecordReader& records, const Usage& usage, std::span<const DaemonId> ids,
                                   uint64_t weight, double step_ratio);

}  // namespace clustermap::balancer

#pragma once

#include <string>

#include "balancer/movement.h"
#include "balancer/pg_table.h"

// Plans overrides that bring the number of PG copies on each daemon to within one of its share by weight.
namespace clustermap::balancer {

struct OverrideChange {
  std::string pool_name;
  PoolId pool_id;
  uint32_t pg;
  std::vector<DaemonId> daemons;  // Empty if the override is removed.
  uint64_t previous_version;      // 0 if the PG has no override.
  bool is_pinned = false;
};

struct BalancePlan {
  size_t copy_count = 0;
  size_t move_count = 0;  // Of all steps.
  // The largest distance of a daemon from its share, in PGs: now, and after all steps. The latter exceeds 1 if the
  // failure domains, the device classes or PGs that cannot move now permit no better.
  double deviation = 0;
  double final_deviation = 0;
  size_t step_move_count = 0;
  std::vector<OverrideChange> step_changes;  // Of the first step.
  std::vector<PoolMovement> step_movement;
};

// The first step moves at most `step_ratio` of each pool's copies, but at least one move or chain of moves if any is
// needed. While pinned overrides can be released, it only removes those.
Result<BalancePlan> plan_balance(const RecordReader& records, double step_ratio);

}  // namespace clustermap::balancer

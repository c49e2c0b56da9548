#pragma once

#include <string>

#include "balancer/movement.h"
#include "balancer/usage.h"
#include "base/result.h"

// Plans overrides that bring each daemon to within one PG of its share of the data, and then of the primaries.
namespace clustermap::balancer {

struct BalanceOptions {
  enum class Goal : uint8_t {
    kBytes,  // Pools without data by their PG counts.
    kPgs,
    kPrimaries,  // Moves no data.
  };

  double step_ratio = 0.05;
  Goal goal = Goal::kBytes;
  std::optional<std::string> pool_name{};  // Absent for the sum over all pools.
  size_t max_step_change_count = SIZE_MAX;
  bool plans_later_steps = true;  // Otherwise only the fields about the first step are valid.
};

struct BalancePlan {
  size_t copy_count = 0;
  size_t move_count = 0;  // Of all steps.
  size_t primary_change_count = 0;
  bool counts_bytes = false;
  // The largest distance of a daemon from its share, now and after all steps: in PGs, or with `counts_bytes` in the
  // bytes of a typical PG. The latter exceeds 1 if the free space or the PGs that cannot move now permit no better.
  double deviation = 0;
  double final_deviation = 0;
  double primary_deviation = 0;
  double final_primary_deviation = 0;
  size_t blocked_pin_count = 0;  // The pinned overrides whose PGs fit nowhere else.
  size_t step_move_count = 0;
  std::vector<OverrideChange> step_changes;  // Of the first step.
  std::vector<PoolMovement> step_movement;
};

// The first step moves at most `step_ratio` of each pool's copies, but at least one move or chain of moves if any is
// needed. While pinned overrides can be released, it only releases those, and primaries change only once no data
// moves. Errors: `not_found` for the pool, and `limit_exceeded` for more than PgTable::kMaxPgCount PGs.
Result<BalancePlan> plan_balance(const RecordReader& records, const Usage& usage, const BalanceOptions& options);

}  // namespace clustermap::balancer

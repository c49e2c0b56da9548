#pragma once

#include <functional>
#include <map>

#include "base/ids.h"
#include "base/record_reader.h"
#include "controller/pinned_pg_checker.h"
#include "controller/types.h"
#include "protocol/local.pb.h"

namespace clustermap::controller {

// Returns the placement_pg_count after the next step. A step moves a twentieth of the PGs at most, but at least one
// new PG with its descendants.
uint32_t compute_split_step(uint32_t placement_pg_count, uint32_t pg_count);

// Moves the new PGs of a split off their parents' daemons, and then releases the PGs that a conversion has pinned, one
// step each time that the pool is clean. It also continues each cleanup of map/pool_cleanup.h. Does no I/O.
class PoolStepper {
 public:
  // Whether every PG of a pool was reported clean at an epoch or later.
  using CleanCheck = std::function<bool(PoolId, EpochNumber min_epoch)>;
  static constexpr ServiceTime kStallWarningDelay = std::chrono::hours(1);

  // Call it about once per second; `epoch` is that of `records`. Returns each command until the records show its
  // effect.
  std::vector<PlannedCommand> list_steps(const RecordReader& records, EpochNumber epoch, const CleanCheck& is_clean,
                                         ServiceTime now);
  std::vector<pb::ReplicaStatus::Warning> list_warnings(ServiceTime now) const;

 private:
  // A pool's counts, and when they were first seen.
  struct Step {
    std::string pool_name;
    uint32_t pg_count;
    uint32_t placement_pg_count;
    uint32_t pinned_pg_count;
    EpochNumber epoch;
    ServiceTime time;
  };

  std::map<PoolId, Step> steps_;
  PinnedPgChecker pinned_pgs_;
};

}  // namespace clustermap::controller

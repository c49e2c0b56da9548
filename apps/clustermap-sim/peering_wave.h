#pragma once

#include "clustermap-sim/control_protocol.h"
#include "map/placement.h"
#include "records/epoch_state.h"

namespace clustermap::sim {

// Decides what the primaries of a rack's PGs ask for after one event, as a primary-copy store does: first the acting
// set that the PG needs, and then, in the interval that this starts, a confirmation that its primary is alive.
// One object decides for all daemons, because one machine cannot keep the PGs of each of thousands.
class PeeringWave {
 public:
  enum class Cause {
    kFailure,      // The rack's daemons go down. The others continue without them.
    kMarkOut,      // They are marked out. The others continue until the replacements have the data.
    kMarkIn,       // They are marked in. The previous daemons continue until the rack has the data.
    kBackfillEnd,  // Every PG returns to its placement at once.
  };
  // A PG, and its daemon in the rack.
  struct RackPg {
    PoolId pool_id;
    uint32_t pg;
    DaemonId daemon_id;
  };

  static std::vector<RackPg> list_rack_pgs(const RecordReader& records, const std::vector<DaemonId>& rack_daemon_ids);

  // `records` are from before the event.
  PeeringWave(Cause cause, const std::vector<RackPg>& pgs, const RecordReader& records);

  // Returns the requests that `state` causes and that are not pending.
  std::vector<PeeringRequest> list_new_requests(const EpochState& state);
  // Whether every PG has its acting set and its confirmation.
  bool is_finished() const { return tasks_.empty(); }

 private:
  struct Task : RackPg {
    map::DaemonList acting{};  // Empty for the placement.
    std::optional<uint64_t> mapping_hash{};
    EpochNumber interval_epoch = 0;  // In which that mapping was first seen.
    TimeNs request_time = 0;
  };

  bool has_started(const Task& task, const RecordReader& records) const;

  Cause cause_;
  std::vector<Task> tasks_;
};

}  // namespace clustermap::sim

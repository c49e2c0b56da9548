#pragma once

#include <map>
#include <vector>

#include "base/ids.h"

namespace clustermap::balancer {

// What the capacity guard knows from the status reports. Without reports it is empty, and plans count PGs.
struct Usage {
  struct Daemon {
    double projected_bytes;  // Once the moves in progress have ended.
    double capacity_bytes;
  };

  double max_ratio = 1;  // No plan raises a daemon's usage above this share of its capacity.
  std::map<DaemonId, Daemon> daemons{};
  std::map<PoolId, std::vector<float>> copy_bytes{};  // By PG: the size of one copy or shard.
};

// Leaves a margin below the guard's limit, which rounds each copy to whole bytes.
inline double compute_max_ratio(uint32_t move_limit_percent) { return move_limit_percent / 100.0 - 1e-4; }

}  // namespace clustermap::balancer

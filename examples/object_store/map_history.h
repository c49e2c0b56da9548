#pragma once

#include <clustermap/client.h>

#include <map>

#include "network.h"

namespace object_store {

// What one process remembers of its past maps. Where a PG's intervals are unknown, the current map does not show how
// few daemons may have served it, or which.
struct MapHistory {
  using Epoch = clustermap::Epoch;

  // The first and the last epoch of the latest sequences that the process has received without a gap, oldest first.
  std::vector<std::pair<Epoch, Epoch>> epoch_ranges;
  // For each value that a pool's min_size has had, the last epoch in which it may have applied.
  std::map<clustermap::PoolId, std::map<uint32_t, Epoch>> min_size_epochs;
  // For each daemon that has left the map after a boot, the first received epoch without it.
  std::map<clustermap::DaemonId, Epoch> removal_epochs;
  // For each daemon, the earliest boot that the process has seen. A restored map may lack it.
  std::map<clustermap::DaemonId, Epoch> earliest_boot_epochs;

  void record_update(const clustermap::EpochUpdate& update);
  // Whether the process has received every epoch from `first_epoch` through `last_epoch`. A restore leaves a gap.
  bool has_received_epochs(Epoch first_epoch, Epoch last_epoch) const;
  // Returns the lowest min_size of the pool since `first_epoch`, or UINT32_MAX if the process has seen none.
  uint32_t find_lowest_min_size(clustermap::PoolId pool_id, Epoch first_epoch) const;

 private:
  void record_boots(const clustermap::EpochUpdate& update);
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MapHistory, epoch_ranges, min_size_epochs, removal_epochs, earliest_boot_epochs)

}  // namespace object_store

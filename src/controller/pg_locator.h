#pragma once

#include <map>

#include "map/placement.h"

namespace clustermap::controller {

// Computes placements on the controller's records. It builds the topology of a device class when that is first needed.
class PgLocator {
 public:
  explicit PgLocator(const RecordReader& records) : records_(records) {}

  // Call it when a daemon record may have changed.
  void clear_topologies() { topologies_.clear(); }

  const map::Topology& get_topology(const fb::Pool& pool) {
    const std::string_view device_class = map::to_view(pool.device_class());
    auto topology = topologies_.find(device_class);
    if (topology == topologies_.end()) {
      topology = topologies_.emplace(device_class, map::Topology(records_, device_class)).first;
    }
    return topology->second;
  }

  Result<map::Placement> locate_pg(const fb::Pool& pool, uint32_t pg) {
    return map::locate_pg(records_, get_topology(pool), pool, pg);
  }

 private:
  const RecordReader& records_;
  std::map<std::string, map::Topology, std::less<>> topologies_;
};

}  // namespace clustermap::controller

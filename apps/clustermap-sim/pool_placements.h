#pragma once

#include "map/keys.h"
#include "map/placement.h"

namespace clustermap::sim {

// The reference map's pools have no device class.
class PoolPlacements {
 public:
  explicit PoolPlacements(const RecordReader& records) : records_(records), topology_(records, "") {}

  const fb::Pool& get_pool(PoolId pool_id) const {
    return *map::find_decoded<fb::Pool>(records_, map::make_pool_key(pool_id));
  }
  map::Placement locate_pg(PoolId pool_id, uint32_t pg) const {
    return *map::locate_pg(records_, topology_, get_pool(pool_id), pg);
  }

 private:
  const RecordReader& records_;
  map::Topology topology_;
};

}  // namespace clustermap::sim

#pragma once

#include <set>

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
  // Returns each pair of daemons that share a PG, in both orders.
  std::set<std::pair<DaemonId, DaemonId>> list_peer_pairs() const {
    std::set<std::pair<DaemonId, DaemonId>> pairs;
    records_.scan_records(map::kPoolPrefix, "", [&](std::string_view, std::string_view value) {
      const fb::Pool& pool = *map::decode_record<fb::Pool>(value);
      for (uint32_t pg = 0; pg < pool.pg_count(); ++pg) {
        const map::Placement placement = locate_pg(pool.id(), pg);
        for (const std::optional<DaemonId> id : placement.daemons) {
          for (const std::optional<DaemonId> peer_id : placement.daemons) {
            if (id && peer_id && id != peer_id) pairs.emplace(*id, *peer_id);
          }
        }
      }
      return true;
    });
    return pairs;
  }

 private:
  const RecordReader& records_;
  map::Topology topology_;
};

}  // namespace clustermap::sim

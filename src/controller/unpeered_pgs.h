#pragma once

#include "controller/past_placements.h"
#include "controller/status_table.h"

namespace clustermap::controller {

// Follows the former acting sets that may still serve each PG. A primary that names complete copies has peered, which
// stops every earlier interval, so only the acting sets since the PG's last such report remain. Does no I/O.
class UnpeeredPgTracker {
 public:
  // Call it more often than `versions`, whose last is the current map, are released. Collects the former acting sets of
  // each PG that `table` does not show as peered in `min_epoch` or later.
  void update_pgs(const StatusTable& table, std::span<const PlacementVersion> versions, EpochNumber min_epoch = 1);
  // Finds the PGs in which an acting set that ended by `query.epoch` may still serve while it is cut off.
  pb::ControllerAnswer::UnpeeredPgs find_unpeered_pgs(const StatusTable& table,
                                                      std::span<const PlacementVersion> versions,
                                                      const pb::ControllerQuery::Peering& query);

 private:
  // An acting set that may serve is in `former_acting_sets`, or has been acting in `first_epoch` or later.
  struct Pg {
    EpochNumber first_epoch = 0;
    EpochNumber peered_epoch = 0;  // Of the latest report in the table that shows it as peered, or 0.
    EpochNumber report_epoch = 0;  // Of the report since which `former_acting_sets` were collected.
    std::vector<map::DaemonList> former_acting_sets{};
  };

  // By pool id and PG. Any acting set may serve an absent PG.
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, Pg> pgs_;
};

}  // namespace clustermap::controller

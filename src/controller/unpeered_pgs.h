#pragma once

#include "controller/acting_set_reader.h"
#include "controller/status_table.h"
#include "map/deleted_pools.h"

namespace clustermap::controller {

// Follows the former acting sets that may still serve each PG. A primary that names complete copies has peered, which
// stops every earlier interval, so only the acting sets since the PG's last such report remain. For a PG without such a
// report, it uses the acting sets of the stored epochs. Does no I/O.
class UnpeeredPgTracker {
 public:
  struct Answer {
    pb::ControllerAnswer::UnpeeredPgs pgs;
    // Some of `pgs`, whose histories may exempt them. Omits a pool with a PG that is known not to be exempt.
    std::map<PoolId, std::vector<PgSinceEpoch>> missing_histories;
  };

  // Call it more often than `versions`, whose last is the current map, are released. Collects the former acting sets of
  // each PG that `table` does not show as peered in `min_epoch` or later.
  void update_pgs(const StatusTable& table, std::span<const PlacementVersion> versions, EpochNumber min_epoch = 1);
  // Finds the PGs in which an acting set that ended by `query.epoch` may still serve while it is cut off.
  // With `are_reports_pending`, a PG without any report may have peered, so its history does not count as missing.
  Answer find_unpeered_pgs(const StatusTable& table, std::span<const PlacementVersion> versions,
                           const pb::ControllerQuery::Peering& query, bool are_reports_pending,
                           std::span<const fb::DeletedPoolT> deleted_pools = {});
  // Returns those of `deleted_pools`, which are all in `records`, that no daemon can serve any more.
  std::vector<fb::DeletedPoolT> select_stopped_pools(const StatusTable& table, const RecordReader& records,
                                                     std::vector<fb::DeletedPoolT> deleted_pools);
  void add_histories(ActingSetHistories histories);

 private:
  // An acting set that may serve is in `former_acting_sets`, or has been acting in `first_epoch` or later.
  struct Pg {
    EpochNumber first_epoch = 0;
    EpochNumber peered_epoch = 0;  // Of the latest report in the table that shows it as peered, or 0.
    EpochNumber report_epoch = 0;  // Of the report since which `former_acting_sets` were collected.
    std::vector<map::DaemonList> former_acting_sets{};
  };

  struct DeletedPool {
    // With the last acting set among the former ones. Nullopt for a PG, or the whole pool, whose sets are unknown.
    std::vector<std::optional<Pg>> pgs{std::nullopt};
    // The daemons that may serve it, and are not known to hold the deletion. Absent before the first check.
    std::optional<std::set<DaemonId>> pending_ids{};
  };

  // Keeps the acting sets of each pool that a new element of `versions` has deleted.
  void record_deletions(std::span<const PlacementVersion> versions);
  DeletedPool collect_last_acting_sets(const fb::Pool& pool, std::span<const PlacementVersion> versions) const;

  // By pool id and PG.
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, Pg> pgs_;
  ActingSetHistories histories_;                                         // Of PGs that `pgs_` lacks.
  std::map<std::pair<PoolId, EpochNumber>, DeletedPool> deleted_pools_;  // By id and the epoch of the deletion.
  EpochNumber scanned_epoch_ = 0;                                        // Of record_deletions().
};

}  // namespace clustermap::controller

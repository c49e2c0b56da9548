#pragma once

#include <compare>
#include <memory>
#include <vector>

#include "clustermap/cluster_map.h"

namespace clustermap::inline v1 {

struct PgId {
  PoolId pool_id = 0;
  uint32_t pg = 0;

  auto operator<=>(const PgId&) const = default;
};

// Returns the PG that had the objects of `pg` while its pool had `pg_count` PGs. That is `pg` itself if it existed.
uint32_t compute_ancestor_pg(uint32_t pg, uint32_t pg_count);

// Consecutive epochs in which a PG's daemons need not peer again. An interval ends when `daemons`, `up` or `acting`
// changes, a daemon in `acting` boots, the pool's `min_size` changes, or the PG splits.
struct PgInterval {
  Epoch first_epoch = 0;
  Epoch last_epoch = 0;
  PgMapping mapping;  // As of `first_epoch`. Before a split, `pg` is the ancestor that had the PG's objects.
  uint32_t min_size = 0;
  // False if fewer than `min_size` daemons were acting, or if the primary did not confirm within the interval that it
  // was alive through `first_epoch`. A primary must therefore wait for that confirmation before it serves.
  // If true, peering must wait for the daemons of `mapping.acting` unless ClusterMap::is_daemon_lost(id, last_epoch).
  // The time before an import is such an interval, the only one without a primary: `mapping.acting` has the pinned
  // daemons, none of which has booted yet. The disk that a daemon had then answers for it.
  bool may_have_served_writes = false;
};

// Each list is in ascending order.
struct PgChanges {
  std::vector<PgId> added;
  std::vector<PgId> removed;
  std::vector<PgId> changed;  // They remain with the daemon, and may have started a new PgInterval.
};

// The PGs that have one daemon in `daemons` or `acting`, kept without placing every PG again. Not thread-safe.
class DaemonPgs {
 public:
  explicit DaemonPgs(DaemonId daemon_id);
  DaemonPgs(DaemonPgs&&) noexcept;
  DaemonPgs& operator=(DaemonPgs&&) noexcept;
  ~DaemonPgs();

  // Compares `map` with that of the previous call, or with the empty map. If epochs lie between the two, every
  // remaining PG is `changed`, because they may have made a change and reverted it. Throws as ClusterMap::locate_pg()
  // does, and then keeps the previous PGs.
  PgChanges update_map(const ClusterMap& map);
  std::vector<PgId> list_pgs() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace clustermap::inline v1

#pragma once

#include <vector>

#include "map/block_filter.h"
#include "map/placement_topology.h"

namespace clustermap::map {

// Whether `hosts` with a score below `score_limit` are in `pool_size` failure domains, which is 1 to kMaxPlacementSize.
bool can_fill_pool(std::span<const Topology::Host* const> hosts, uint64_t seed, uint64_t score_limit,
                   uint32_t pool_size, fb::FailureDomain domain_type);

// Excludes most PGs that a topology change cannot move, at a fraction of the cost of a placement: a changed host is not
// selected if unchanged hosts in as many failure domains as the pool's size rank before it. map/block_filter.h has the
// same proof for version 2.
class PlacementFilter {
 public:
  // `current` must outlive the filter and stay unchanged.
  PlacementFilter(TopologyViews previous, TopologyViews current);

  // If false, select_daemons() has the same result on both topologies. So has locate_pg(), unless the override of `pg`
  // or a daemon in it changed.
  bool may_move_pg(const fb::Pool& pool, uint32_t pg) const;

 private:
  void compare_hosts(const TopologyView& previous, const TopologyView& current);
  void compare_blocks(const BlockTopologyView& previous, const BlockTopologyView& current);
  bool may_select_changed_daemon(uint64_t seed, const fb::Pool& pool) const;
  bool may_select_changed_host(uint64_t seed, uint32_t pool_size, fb::FailureDomain domain_type) const;

  std::vector<Topology::Item> changed_hosts_;           // From both topologies.
  std::vector<const Topology::Host*> unchanged_hosts_;  // Only those whose daemons are all in.
  std::vector<BlockSubset> changed_daemons_;            // From both topologies.
  std::vector<WitnessBlock> unchanged_daemons_;
  uint64_t total_weight_;
};

}  // namespace clustermap::map

#pragma once

#include <deque>
#include <string>
#include <vector>

#include "map/placement_topology.h"

namespace clustermap::client {

// A small superset of the PGs of one pool for which placement version 1 selects one daemon, whatever their overrides.
//
// A host is not selected if *witnesses*, which are other hosts in as many failure domains as the pool's size, rank
// before it. That is tested once for every PG, with a margin on all weights, and holds until a witness or the host
// leaves its margin. Of the few remaining PGs, the candidates are those for which the daemon ranks first in its host.
class PgCandidates {
 public:
  explicit PgCandidates(DaemonId daemon_id) : daemon_id_(daemon_id) {}

  // `pool` is valid, and `topology` is that of its device class. Returns PGs below the pool's placement PG count,
  // or in a converted pool below its pinned PG count.
  const std::vector<uint32_t>& update_pgs(const map::TopologyView& topology, const fb::Pool& pool);

 private:
  using Host = map::Topology::Host;
  struct Seed {
    uint32_t pg;
    uint64_t value;
  };
  // What `seeds_` depends on, besides the witnesses.
  struct Parameters {
    uint32_t placement_pg_count = 0;
    uint32_t size = 0;
    bool is_erasure = false;
    fb::FailureDomain domain_type{};
    uint64_t host_hash = 0;

    bool operator==(const Parameters&) const = default;
  };

  // Returns whether all witnesses are within their margins, and records those that are not.
  bool check_witnesses(const map::TopologyView& topology);
  void select_seeds(const map::TopologyView& topology, PoolId pool_id, const Host& own_host);

  DaemonId daemon_id_;
  Parameters parameters_;
  uint64_t max_host_weight_ = 0;
  std::vector<Host> witnesses_;  // With their least weight and without daemons, in the order of the topology.
  std::deque<uint64_t> volatile_host_hashes_;        // Of the latest witnesses that left their margins.
  std::vector<Seed> seeds_;                          // Under which the daemon's host may be selected.
  std::vector<map::Topology::Daemon> host_daemons_;  // From which `pgs_` was computed.
  std::vector<uint32_t> pgs_;
};

}  // namespace clustermap::client

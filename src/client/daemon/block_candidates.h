#pragma once

#include <optional>
#include <vector>

#include "map/block_filter.h"

namespace clustermap::client {

// A small superset of the PGs of one pool for which placement version 2 selects one daemon, whatever their overrides.
//
// Every other PG has a proof of map/block_filter.h, with a margin on all weights. When a witness leaves its margin,
// only the few PGs in which it has a low score need a new proof.
class BlockCandidates {
 public:
  explicit BlockCandidates(DaemonId daemon_id) : daemon_id_(daemon_id) {}

  // `pool` is valid, and `topology` is that of its device class. Returns PGs below the pool's placement PG count.
  const std::vector<uint32_t>& update_pgs(const map::BlockTopologyView& topology, const fb::Pool& pool);

 private:
  // What the proofs depend on, besides the weights.
  struct Parameters {
    uint32_t placement_pg_count;
    uint32_t shard_count;
    map::PlacementRule rule;

    bool operator==(const Parameters&) const = default;
  };

  void select_witnesses(const map::BlockTopologyView& topology, const fb::Pool& pool);
  double compute_witness_share(const map::BlockTopologyView& topology) const;
  // Removes the witnesses that have left their margins, and returns them.
  std::vector<map::BlockSubset> remove_changed_witnesses(const map::BlockTopologyView& topology);
  // Proves each PG again that may depend on `removed_witnesses`, or without that argument every PG.
  void update_proofs(PoolId pool_id, const std::vector<map::BlockSubset>* removed_witnesses);

  DaemonId daemon_id_;
  std::optional<Parameters> parameters_;
  std::vector<map::BlockSubset> own_daemon_;  // With its greatest weight.
  map::BlockTopology witnesses_;              // With their least weights.
  uint64_t initial_witness_weight_ = 0;
  double initial_witness_share_ = 0;
  double score_limit_ = 0;
  std::vector<uint32_t> pgs_;  // Ascending.
};

}  // namespace clustermap::client

#pragma once

#include <span>
#include <vector>

#include "map/block_draws.h"

// Proves, at a fraction of the cost of a placement by version 2, that a PG does not select some daemons: for each
// shard, *witnesses*, which are other daemons that could fill the whole PG, have lower scores. The proof holds for any
// override, and for every topology that has the witnesses with at least their weights.
namespace clustermap::map {

// Some daemons of one block, of which only the ids and an upper bound of the weights matter.
struct BlockSubset {
  uint64_t hash;
  uint64_t id_mask;
  double max_weight;
};

// Some daemons of one block, with their weights.
struct WitnessBlock {
  const BlockTopologyView::Block* block;
  uint64_t id_mask;
};

// Adds `daemon` to `subsets`. Adding daemons in order of id gives the fewest subsets.
void add_subset_daemon(std::vector<BlockSubset>& subsets, const BlockTopologyView::Daemon& daemon);
// Neighboring blocks often have one failure domain, so a proof ends sooner in a random order.
void shuffle_witnesses(std::vector<WitnessBlock>& witnesses);
// Returns a score below which witnesses with `total_weight` nearly always fill a PG, unless their failure domains are
// very unequal. No proof uses a higher score.
double estimate_proof_limit(const fb::Pool& pool, uint64_t total_weight);

// Lowers `score_limits`, which has one element for each shard, to at most the scores of the daemons in `subsets`.
void lower_score_limits(std::span<double> score_limits, std::span<const BlockSubset> subsets, uint64_t pg_seed);
// Whether, for each shard, the witnesses with a score below its limit can fill the PG.
bool can_fill_shards(std::span<const double> score_limits, std::span<const WitnessBlock> witnesses,
                     const PlacementRule& rule, uint64_t pg_seed);

}  // namespace clustermap::map

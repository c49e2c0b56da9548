#include "map/block_filter.h"

namespace clustermap::map {
namespace {

// Calls `add_witness` with the draws of the witnesses below `score_limit` until it returns true, and returns that.
bool visit_witness_draws(std::span<const WitnessBlock> witnesses, uint64_t pg_seed, uint32_t shard_count,
                         double score_limit, const auto& add_witness) {
  for (const auto& [block, id_mask] : witnesses) {
    const int64_t time_bound = compute_sequence_bound(score_limit, block->max_weight, shard_count);
    if (DrawSequence::compute_first_time_bound(pg_seed, block->hash) >= time_bound) continue;
    for (DrawSequence sequence(pg_seed, block->hash, shard_count); sequence.get_next_time() < time_bound;) {
      const Draw draw = sequence.take_draw();
      if ((id_mask >> draw.offset & 1) != 0 && add_witness(draw, block->get_daemon(draw.offset))) return true;
    }
  }
  return false;
}

}  // namespace

void add_subset_daemon(std::vector<BlockSubset>& subsets, const BlockTopologyView::Daemon& daemon) {
  const uint64_t hash = BlockTopologyView::hash_block(daemon.id / BlockTopologyView::kBlockSize);
  if (subsets.empty() || subsets.back().hash != hash) subsets.push_back({hash, 0, 0});
  subsets.back().id_mask |= uint64_t{1} << daemon.id % BlockTopologyView::kBlockSize;
  subsets.back().max_weight = std::max(subsets.back().max_weight, daemon.weight);
}

void shuffle_witnesses(std::vector<WitnessBlock>& witnesses) {
  std::ranges::sort(witnesses, {}, [](const WitnessBlock& witness) { return witness.block->hash; });
}

double estimate_proof_limit(const fb::Pool& pool, uint64_t total_weight) {
  return estimate_score_limit(8.0 * pool.size() + 32, total_weight, get_draw_shard_count(pool));
}

void lower_score_limits(std::span<double> score_limits, std::span<const BlockSubset> subsets, uint64_t pg_seed) {
  const auto shard_count = static_cast<uint32_t>(score_limits.size());
  for (const BlockSubset& subset : subsets) {
    const double final_score = compute_draw_score(DrawSequence::get_end_time(shard_count), subset.max_weight);
    for (double& limit : score_limits) limit = std::min(limit, final_score);
    const int64_t time_bound = compute_sequence_bound(std::ranges::max(score_limits), subset.max_weight, shard_count);
    for (DrawSequence sequence(pg_seed, subset.hash, shard_count); sequence.get_next_time() < time_bound;) {
      const Draw draw = sequence.take_draw();
      if ((subset.id_mask >> draw.offset & 1) == 0) continue;
      score_limits[draw.shard] = std::min(score_limits[draw.shard], compute_draw_score(draw.time, subset.max_weight));
    }
  }
}

bool can_fill_shards(std::span<const double> score_limits, std::span<const WitnessBlock> witnesses,
                     const PlacementRule& rule, uint64_t pg_seed) {
  const auto shard_count = static_cast<uint32_t>(score_limits.size());
  const auto fill_shards = [&](std::span<UsedDomains> shards) {
    uint32_t full_count = 0;
    const auto add_witness = [&](const Draw& draw, const BlockTopologyView::Daemon& daemon) {
      UsedDomains& used = shards[draw.shard];
      return !used.is_full() && compute_draw_score(draw.time, daemon.weight) < score_limits[draw.shard] &&
             used.try_add(daemon.domains) && used.is_full() && ++full_count == shard_count;
    };
    return visit_witness_draws(witnesses, pg_seed, shard_count, std::ranges::max(score_limits), add_witness);
  };
  if (UsedDomains replicas(rule); shard_count == 1) return fill_shards({&replicas, 1});
  std::vector<UsedDomains> shards;
  shards.reserve(shard_count);
  while (shards.size() < shard_count) shards.emplace_back(rule);
  return fill_shards(shards);
}

}  // namespace clustermap::map

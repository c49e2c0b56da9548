#include "client/daemon/block_candidates.h"

#include <cmath>
#include <utility>

#include "map/placement.h"

namespace clustermap::client {
namespace {

using Daemon = map::BlockTopologyView::Daemon;

// A weight may change by this fraction. A wider margin leaves more candidates.
constexpr double kWeightMargin = 0.125;

}  // namespace

const std::vector<uint32_t>& BlockCandidates::update_pgs(const map::BlockTopologyView& topology, const fb::Pool& pool) {
  const Parameters parameters{map::get_placement_pg_count(pool), map::get_draw_shard_count(pool),
                              map::PlacementRule(pool)};
  const Daemon* daemon = topology.find_daemon(daemon_id_);
  if (daemon == nullptr || !parameters.rule.permits_site(daemon->domains.site)) {
    *this = BlockCandidates(daemon_id_);
    return pgs_;
  }
  if (parameters == parameters_ && daemon->weight <= own_daemon_[0].max_weight) {
    const std::vector<map::BlockSubset> removed_witnesses = remove_changed_witnesses(topology);
    // Otherwise the witnesses are too small a part of the topology, and leave too many candidates.
    if (compute_witness_share(topology) >= 0.75 * initial_witness_share_ &&
        witnesses_.get_total_weight() >= initial_witness_weight_ / 2) {
      if (!removed_witnesses.empty()) update_proofs(pool.id(), &removed_witnesses);
      return pgs_;
    }
  }
  parameters_ = parameters;
  own_daemon_.clear();
  map::add_subset_daemon(own_daemon_, *daemon);
  own_daemon_[0].max_weight *= 1 + kWeightMargin;
  select_witnesses(topology, pool);
  pgs_.clear();
  update_proofs(pool.id(), nullptr);
  return pgs_;
}

void BlockCandidates::select_witnesses(const map::BlockTopologyView& topology, const fb::Pool& pool) {
  witnesses_ = {};
  topology.visit_blocks([&](const auto& block) {
    for (Daemon daemon : block.daemons) {
      if (daemon.id == daemon_id_ || !parameters_->rule.permits_site(daemon.domains.site)) continue;
      daemon.weight = std::ceil(daemon.weight * (1 - kWeightMargin));
      witnesses_.put_daemon(daemon);
    }
  });
  initial_witness_weight_ = witnesses_.get_total_weight();
  initial_witness_share_ = compute_witness_share(topology);
  score_limit_ = map::estimate_proof_limit(pool, witnesses_.get_total_weight());
}

double BlockCandidates::compute_witness_share(const map::BlockTopologyView& topology) const {
  return static_cast<double>(witnesses_.get_total_weight()) / static_cast<double>(topology.get_total_weight());
}

std::vector<map::BlockSubset> BlockCandidates::remove_changed_witnesses(const map::BlockTopologyView& topology) {
  std::vector<map::BlockSubset> subsets;
  std::vector<DaemonId> ids;
  witnesses_.visit_blocks([&](const auto& witness_block) {
    const map::BlockTopologyView::Block* block = topology.find_block(witness_block.number);
    for (const Daemon& witness : witness_block.daemons) {
      const uint32_t offset = witness.id % map::BlockTopologyView::kBlockSize;
      const Daemon* daemon =
          block != nullptr && (block->id_mask >> offset & 1) != 0 ? &block->get_daemon(offset) : nullptr;
      if (daemon != nullptr && daemon->weight >= witness.weight && daemon->domains == witness.domains) continue;
      map::add_subset_daemon(subsets, witness);
      ids.push_back(witness.id);
    }
  });
  for (const DaemonId id : ids) witnesses_.remove_daemon(id);
  return subsets;
}

void BlockCandidates::update_proofs(PoolId pool_id, const std::vector<map::BlockSubset>* removed_witnesses) {
  std::vector<map::WitnessBlock> witnesses;
  witnesses_.visit_blocks([&](const auto& block) { witnesses.push_back({&block, block.id_mask}); });
  map::shuffle_witnesses(witnesses);
  std::vector<double> score_limits(parameters_->shard_count);
  const auto has_low_score = [&](std::span<const map::BlockSubset> subsets, uint64_t seed) {
    std::ranges::fill(score_limits, score_limit_);
    map::lower_score_limits(score_limits, subsets, seed);
    return std::ranges::min(score_limits) < score_limit_;
  };
  const std::vector<uint32_t> previous_pgs = std::exchange(pgs_, {});
  auto previous_pg = previous_pgs.begin();
  for (uint32_t pg = 0; pg < parameters_->placement_pg_count; ++pg) {
    if (previous_pg != previous_pgs.end() && *previous_pg == pg) {
      pgs_.push_back(*previous_pg++);
      continue;
    }
    const uint64_t seed = map::compute_pg_seed(pool_id, pg);
    if (removed_witnesses != nullptr && !has_low_score(*removed_witnesses, seed)) continue;
    std::ranges::fill(score_limits, score_limit_);
    map::lower_score_limits(score_limits, own_daemon_, seed);
    if (!map::can_fill_shards(score_limits, witnesses, parameters_->rule, seed)) pgs_.push_back(pg);
  }
}

}  // namespace clustermap::client

#include "map/placement_filter.h"

#include <algorithm>
#include <span>

#include "map/placement.h"
#include "map/placement_score.h"

namespace clustermap::map {
namespace {

bool contains_equal_host(const TopologyView& topology, const Topology::Host& host) {
  const std::span<const Topology::Host> hosts = topology.get_bucket(topology.get_bucket_index(host.item.hash));
  const auto get_hash = [](const Topology::Host& other) { return other.item.hash; };
  const auto other = std::ranges::lower_bound(hosts, host.item.hash, {}, get_hash);
  return other != hosts.end() && other->item == host.item && other->rack_hash == host.rack_hash &&
         std::ranges::equal(other->daemons, host.daemons);
}

// Adds the daemons of `block` that differ in `other` to `subsets`, and returns the mask of the others.
uint64_t add_changed_daemons(std::vector<BlockSubset>& subsets, const BlockTopologyView::Block& block,
                             const BlockTopologyView& other) {
  const BlockTopologyView::Block* other_block = other.find_block(block.number);
  uint64_t id_mask = block.id_mask;
  if (other_block != nullptr && other_block->daemons.data() == block.daemons.data()) return id_mask;
  for (const BlockTopologyView::Daemon& daemon : block.daemons) {
    const uint32_t offset = daemon.id % BlockTopologyView::kBlockSize;
    if (other_block != nullptr && (other_block->id_mask >> offset & 1) != 0 &&
        other_block->get_daemon(offset) == daemon)
      continue;
    add_subset_daemon(subsets, daemon);
    id_mask &= ~(uint64_t{1} << offset);
  }
  return id_mask;
}

}  // namespace

PlacementFilter::PlacementFilter(TopologyViews previous, TopologyViews current)
    : total_weight_(current.blocks.get_total_weight()) {
  compare_hosts(previous.hosts, current.hosts);
  compare_blocks(previous.blocks, current.blocks);
}

void PlacementFilter::compare_blocks(const BlockTopologyView& previous, const BlockTopologyView& current) {
  previous.visit_blocks([&](const auto& block) { add_changed_daemons(changed_daemons_, block, current); });
  current.visit_blocks([&](const auto& block) {
    if (const uint64_t id_mask = add_changed_daemons(changed_daemons_, block, previous))
      unchanged_daemons_.push_back({&block, id_mask});
  });
  shuffle_witnesses(unchanged_daemons_);
}

void PlacementFilter::compare_hosts(const TopologyView& previous, const TopologyView& current) {
  previous.visit_hosts([&](const Topology::Host& host) {
    if (!contains_equal_host(current, host)) changed_hosts_.push_back(host.item);
  });
  current.visit_hosts([&](const Topology::Host& host) {
    if (!contains_equal_host(previous, host)) {
      changed_hosts_.push_back(host.item);
    } else if (host.in_count == host.daemons.size()) {
      unchanged_hosts_.push_back(&host);
    }
  });
}

bool PlacementFilter::may_move_pg(const fb::Pool& pool, uint32_t pg) const {
  const uint32_t pool_size = pool.size();
  if (pool_size == 0 || pool_size > kMaxPlacementSize) return true;
  const uint64_t seed = compute_pg_seed(pool.id(), get_placement_pg(pool, pg));
  if (!uses_version_1(pool, pg)) return may_select_changed_daemon(seed, pool);
  const fb::FailureDomain domain_type = get_version_1_domain(pool);
  if (pool.erasure_k() == 0) return may_select_changed_host(seed, pool_size, domain_type);
  for (uint32_t shard = 0; shard < pool_size; ++shard) {
    if (may_select_changed_host(derive_hash(seed, shard), pool_size, domain_type)) return true;
  }
  return false;
}

bool PlacementFilter::may_select_changed_daemon(uint64_t seed, const fb::Pool& pool) const {
  if (changed_daemons_.empty()) return false;
  // The proof for every shard of an erasure pool would cost more than the placement.
  if (pool.erasure_k() > 0) return true;
  std::array score_limit{estimate_proof_limit(pool, total_weight_)};
  lower_score_limits(score_limit, changed_daemons_, seed);
  return !can_fill_shards(score_limit, unchanged_daemons_, PlacementRule(pool), seed);
}

bool PlacementFilter::may_select_changed_host(uint64_t seed, uint32_t pool_size, fb::FailureDomain domain_type) const {
  uint64_t score_limit = UINT64_MAX;
  for (const Topology::Item& item : changed_hosts_)
    score_limit = std::min(score_limit, compute_score_bound(seed, item));
  return !can_fill_pool(unchanged_hosts_, seed, score_limit, pool_size, domain_type);
}

bool can_fill_pool(std::span<const Topology::Host* const> hosts, uint64_t seed, uint64_t score_limit,
                   uint32_t pool_size, fb::FailureDomain domain_type) {
  std::array<uint64_t, kMaxPlacementSize> domains;
  size_t domain_count = 0;
  for (const Topology::Host* host : hosts) {
    if (compute_score_bound(seed, host->item) >= score_limit) continue;
    const uint64_t domain = host->get_domain(domain_type);
    if (std::ranges::count(std::span(domains.data(), domain_count), domain) > 0) continue;
    if (compute_score(seed, host->item.hash, host->item.weight) >= score_limit) continue;
    domains[domain_count++] = domain;
    if (domain_count == pool_size) return true;
  }
  return false;
}

}  // namespace clustermap::map

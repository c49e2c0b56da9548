#include "client/daemon/pg_candidates.h"

#include <algorithm>
#include <ranges>

#include "map/placement.h"
#include "map/placement_filter.h"
#include "map/placement_ranking.h"
#include "map/placement_score.h"

namespace clustermap::client {
namespace {

// A host's weight may change by its weight divided by this. A wider margin leaves more candidates.
constexpr uint64_t kWeightMarginDivisor = 8;
constexpr size_t kMaxVolatileHostCount = 32;

auto list_hosts(const map::TopologyView& topology) {
  return std::views::iota(size_t{0}, topology.get_bucket_count()) |
         std::views::transform([&](size_t index) -> auto& { return topology.get_bucket(index); }) | std::views::join;
}

// Returns nullptr unless the daemon is in.
const map::Topology::Host* find_host(const map::TopologyView& topology, DaemonId daemon_id) {
  for (size_t index = 0; index < topology.get_bucket_count(); ++index) {
    for (const map::Topology::Host& host : topology.get_bucket(index)) {
      const auto* daemon = std::ranges::lower_bound(host.daemons, daemon_id, {}, &map::Topology::Daemon::id);
      if (daemon != host.daemons.end() && daemon->id == daemon_id) return daemon->is_in ? &host : nullptr;
    }
  }
  return nullptr;
}

}  // namespace

const std::vector<uint32_t>& PgCandidates::update_pgs(const map::TopologyView& topology, const fb::Pool& pool) {
  const Host* host = find_host(topology, daemon_id_);
  if (host == nullptr) {
    host_daemons_.clear();
    pgs_.clear();
    return pgs_;
  }
  const uint32_t pg_count = pool.placement_version() == 1 ? map::get_placement_pg_count(pool) : pool.pinned_pg_count();
  const Parameters parameters{pg_count, pool.size(), pool.erasure_k() > 0, map::get_version_1_domain(pool),
                              host->item.hash};
  if (!check_witnesses(topology) || parameters != parameters_ || host->item.weight > max_host_weight_) {
    parameters_ = parameters;
    select_seeds(topology, pool.id(), *host);
  } else if (std::ranges::equal(host->daemons, host_daemons_)) {
    return pgs_;
  }
  host_daemons_.assign(host->daemons.begin(), host->daemons.end());
  pgs_.clear();
  for (const Seed& seed : seeds_) {
    if (map::select_host_daemon(seed.value, *host, /*skips_out=*/true).id == daemon_id_) pgs_.push_back(seed.pg);
  }
  return pgs_;
}

bool PgCandidates::check_witnesses(const map::TopologyView& topology) {
  bool are_valid = true;
  auto hosts = list_hosts(topology);
  auto host = hosts.begin();
  for (const Host& witness : witnesses_) {
    while (host != hosts.end() && host->get_sort_key() < witness.get_sort_key()) ++host;
    if (host != hosts.end() && host->get_sort_key() == witness.get_sort_key() &&
        host->item.weight >= witness.item.weight && host->in_count == host->daemons.size()) {
      continue;
    }
    are_valid = false;
    volatile_host_hashes_.push_back(witness.item.hash);
  }
  // A small cluster needs most of its hosts as witnesses.
  const size_t max_count = std::min(kMaxVolatileHostCount, topology.get_host_count() / 4);
  while (volatile_host_hashes_.size() > max_count) volatile_host_hashes_.pop_front();
  return are_valid;
}

void PgCandidates::select_seeds(const map::TopologyView& topology, PoolId pool_id, const Host& own_host) {
  max_host_weight_ = own_host.item.weight + own_host.item.weight / kWeightMarginDivisor;
  witnesses_.clear();
  for (const Host& host : list_hosts(topology)) {
    // A daemon that is out raises its host's score.
    if (&host == &own_host || host.in_count < host.daemons.size()) continue;
    if (std::ranges::count(volatile_host_hashes_, host.item.hash) > 0) continue;
    const uint64_t min_weight = host.item.weight - host.item.weight / kWeightMarginDivisor;
    witnesses_.push_back({.item = map::make_item(host.item.hash, min_weight), .rack_hash = host.rack_hash});
  }
  std::vector<const Host*> hosts;
  hosts.reserve(witnesses_.size());
  for (const Host& witness : witnesses_) hosts.push_back(&witness);

  seeds_.clear();
  const auto add_seed = [&](uint32_t pg, uint64_t seed) {
    const uint64_t min_score = map::compute_score(seed, own_host.item.hash, max_host_weight_);
    if (!map::can_fill_pool(hosts, seed, min_score, parameters_.size, parameters_.domain_type)) {
      seeds_.push_back({pg, seed});
    }
  };
  for (uint32_t pg = 0; pg < parameters_.placement_pg_count; ++pg) {
    const uint64_t pg_seed = map::compute_pg_seed(pool_id, pg);
    if (!parameters_.is_erasure) add_seed(pg, pg_seed);
    for (uint32_t shard = 0; parameters_.is_erasure && shard < parameters_.size; ++shard) {
      add_seed(pg, map::derive_hash(pg_seed, shard));
    }
  }
}

}  // namespace clustermap::client

#pragma once

#include <cstdint>
#include <string_view>

#include "map/placement_topology.h"

// Weighted rendezvous hashing in fixed-point arithmetic. A score is an exponential variate divided by the item's
// weight, so the probability that an item has the lowest score is proportional to its weight.
namespace clustermap::map {

uint64_t hash_name(std::string_view name);
// Derives an independent hash from `seed` for each `index`.
uint64_t derive_hash(uint64_t seed, uint32_t index);
uint64_t compute_pg_seed(PoolId pool_id, uint32_t pg);

// `weight` must not be 0.
Topology::Item make_item(uint64_t hash, uint64_t weight);

// Returns 64 bits, of which the high ones are uniform and independent between items.
inline uint64_t draw_bits(uint64_t seed, uint64_t item_hash) { return (seed | 1) * item_hash; }

// The mean score of an item with weight 1.
inline constexpr uint64_t kUnitScore = uint64_t{1} << 58;

// The result is less than 2^63. `weight` must not be 0.
uint64_t compute_score(uint64_t seed, uint64_t item_hash, uint64_t weight);

// Never exceeds compute_score, because -ln(1 - x) >= x. Excludes most items without a logarithm or a division.
inline uint64_t compute_score_bound(uint64_t seed, const Topology::Item& item) {
  return (draw_bits(seed, item.hash) >> 48) * item.inverse_weight;
}

// Inverts compute_score_bound: if draw_bits exceeds the result, the bound exceeds `score_limit` for every item with at
// least `inverse_weight`. This test takes one multiplication per item.
inline uint64_t compute_max_bits(uint64_t score_limit, uint64_t inverse_weight) {
  if (score_limit >> 16 >= inverse_weight) return UINT64_MAX;
  return (score_limit / inverse_weight) << 48 | UINT64_MAX >> 16;
}

}  // namespace clustermap::map

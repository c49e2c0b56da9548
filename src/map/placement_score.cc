#include "map/placement_score.h"

#define XXH_INLINE_ALL
#define XXH_NO_XXH3
#include <xxhash.h>

#include "map/exponential_variate.h"

namespace clustermap::map {
namespace {

constexpr uint64_t kPoolHashSeed = 1;
constexpr int kScoreShift = 32;
static_assert(kUnitVariate << kScoreShift == kUnitScore);
// compute_score_bound uses this many bits of a variate.
constexpr int kBoundBitCount = 16;

}  // namespace

uint64_t hash_name(std::string_view name) { return XXH64(name.data(), name.size(), 0); }

uint64_t derive_hash(uint64_t seed, uint32_t index) {
  const uint32_t little_endian_index = flatbuffers::EndianScalar(index);
  return XXH64(&little_endian_index, sizeof(little_endian_index), seed);
}

uint64_t compute_pg_seed(PoolId pool_id, uint32_t pg) { return derive_hash(derive_hash(kPoolHashSeed, pool_id), pg); }

Topology::Item make_item(uint64_t hash, uint64_t weight) {
  return {.hash = hash, .weight = weight, .inverse_weight = (kUnitVariate << (kScoreShift - kBoundBitCount)) / weight};
}

uint64_t compute_score(uint64_t seed, uint64_t item_hash, uint64_t weight) {
  return (compute_exponential_variate(draw_bits(seed, item_hash)) << kScoreShift) / weight;
}

}  // namespace clustermap::map

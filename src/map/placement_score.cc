#include "map/placement_score.h"

#define XXH_INLINE_ALL
#define XXH_NO_XXH3
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>

namespace clustermap::map {
namespace {

constexpr uint64_t kPoolHashSeed = 1;
// Variates and logarithms have this many fractional bits.
constexpr int kFractionBitCount = 26;
constexpr uint64_t kOne = uint64_t{1} << kFractionBitCount;
constexpr int kScoreShift = 32;
static_assert(kOne << kScoreShift == kUnitScore);
// compute_score_bound uses this many bits of a variate.
constexpr int kBoundBitCount = 16;
constexpr uint64_t kTableResolution = 512;
constexpr uint64_t kTableStep = kOne / kTableResolution;

// Element i is -ln(1 - x) for x = i / kTableResolution, from the series x + x^2/2 + x^3/3 + ...
constexpr auto kLogarithmTable = [] {
  std::array<uint32_t, kTableResolution / 2 + 2> table{};
  for (size_t index = 0; index < table.size(); ++index) {
    uint64_t sum = 0;
    uint64_t power = kOne * kOne;
    for (uint64_t exponent = 1; power > 0; ++exponent) {
      power = power * index / kTableResolution;
      sum += power / exponent;
    }
    table[index] = static_cast<uint32_t>(sum / kOne);
  }
  return table;
}();
constexpr uint64_t kLogarithmOfTwo = kLogarithmTable[kTableResolution / 2];

// Returns -ln(1 - uniform), which is at least `uniform` and less than 2^31, for `uniform` less than kOne.
uint64_t compute_exponential_variate(uint64_t uniform) {
  const uint64_t complement = kOne - uniform;
  const int exponent = kFractionBitCount - static_cast<int>(std::bit_width(complement - 1));
  const uint64_t reduced = kOne - (complement << exponent);
  const auto index = static_cast<size_t>(reduced / kTableStep);
  const uint64_t difference = kLogarithmTable[index + 1] - kLogarithmTable[index];
  return exponent * kLogarithmOfTwo + kLogarithmTable[index] + difference * (reduced % kTableStep) / kTableStep;
}

}  // namespace

uint64_t hash_name(std::string_view name) { return XXH64(name.data(), name.size(), 0); }

uint64_t derive_hash(uint64_t seed, uint32_t index) {
  const uint32_t little_endian_index = flatbuffers::EndianScalar(index);
  return XXH64(&little_endian_index, sizeof(little_endian_index), seed);
}

uint64_t compute_pg_seed(PoolId pool_id, uint32_t pg) { return derive_hash(derive_hash(kPoolHashSeed, pool_id), pg); }

Topology::Item make_item(uint64_t hash, uint64_t weight) {
  return {.hash = hash, .weight = weight, .inverse_weight = (kOne << (kScoreShift - kBoundBitCount)) / weight};
}

uint64_t compute_score(uint64_t seed, uint64_t item_hash, uint64_t weight) {
  return (compute_exponential_variate(draw_bits(seed, item_hash) >> (64 - kFractionBitCount)) << kScoreShift) / weight;
}

}  // namespace clustermap::map

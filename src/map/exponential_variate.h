#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

// Exponential variates in fixed-point arithmetic, for both placement versions.
namespace clustermap::map {

inline constexpr int kVariateFractionBitCount = 26;
// The mean of a variate.
inline constexpr uint64_t kUnitVariate = uint64_t{1} << kVariateFractionBitCount;
inline constexpr uint64_t kLogarithmResolution = 512;

// Element i is -ln(1 - x) for x = i / kLogarithmResolution, from the series x + x^2/2 + x^3/3 + ...
inline constexpr auto kLogarithmTable = [] {
  std::array<uint32_t, kLogarithmResolution / 2 + 2> table{};
  for (size_t index = 0; index < table.size(); ++index) {
    uint64_t sum = 0;
    uint64_t power = kUnitVariate * kUnitVariate;
    for (uint64_t exponent = 1; power > 0; ++exponent) {
      power = power * index / kLogarithmResolution;
      sum += power / exponent;
    }
    table[index] = static_cast<uint32_t>(sum / kUnitVariate);
  }
  return table;
}();

// Returns a number below kUnitVariate from the high bits.
inline uint64_t get_uniform_variate(uint64_t bits) { return bits >> (64 - kVariateFractionBitCount); }

// Returns -ln(1 - u) for u = get_uniform_variate(bits). That is at least u and less than 2^31.
inline uint64_t compute_exponential_variate(uint64_t bits) {
  constexpr uint64_t kStep = kUnitVariate / kLogarithmResolution;
  constexpr uint64_t kLogarithmOfTwo = kLogarithmTable[kLogarithmResolution / 2];
  const uint64_t complement = kUnitVariate - get_uniform_variate(bits);
  const int exponent = kVariateFractionBitCount - static_cast<int>(std::bit_width(complement - 1));
  const uint64_t reduced = kUnitVariate - (complement << exponent);
  const auto index = static_cast<size_t>(reduced / kStep);
  const uint64_t difference = kLogarithmTable[index + 1] - kLogarithmTable[index];
  return exponent * kLogarithmOfTwo + kLogarithmTable[index] + difference * (reduced % kStep) / kStep;
}

}  // namespace clustermap::map

#include "map/jenkins_hash.h"

#include <array>

namespace clustermap::map {
namespace {

using HashState = std::array<uint32_t, 3>;

// Each step changes one word by the other two. A negative shift is to the left.
void mix_words(HashState& words) {
  constexpr std::array kShifts{13, -8, 13, 12, -16, 5, 3, -10, 15};
  for (size_t step = 0; step < kShifts.size(); ++step) {
    const uint32_t last_word = words[(step + 2) % 3];
    words[step % 3] -= words[(step + 1) % 3] + last_word;
    words[step % 3] ^= kShifts[step] > 0 ? last_word >> kShifts[step] : last_word << -kShifts[step];
  }
}

}  // namespace

uint32_t compute_jenkins_hash(std::string_view bytes) {
  constexpr uint32_t kGoldenRatio = 0x9e3779b9;
  HashState words{kGoldenRatio, kGoldenRatio, 0};
  const size_t full_size = bytes.size() / sizeof words * sizeof words;
  for (size_t index = 0; index < bytes.size(); ++index) {
    size_t position = index % sizeof words;
    // In the last block, the lowest byte of the third word is for the length.
    if (index >= full_size && position >= 8) ++position;
    words[position / 4] += uint32_t{static_cast<uint8_t>(bytes[index])} << position % 4 * 8;
    if (index < full_size && position == sizeof words - 1) mix_words(words);
  }
  words[2] += static_cast<uint32_t>(bytes.size());
  mix_words(words);
  return words[2];
}

}  // namespace clustermap::map

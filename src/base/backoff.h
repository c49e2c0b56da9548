#pragma once

#include <algorithm>
#include <chrono>

namespace clustermap {

// A delay that doubles with each consecutive failure, from `initial` to `maximum`.
struct Backoff {
  using Duration = std::chrono::nanoseconds;

  Duration initial;
  Duration maximum;

  // Returns the delay that follows `previous_delay`, which is 0 before the first failure.
  constexpr Duration get_next_delay(Duration previous_delay) const {
    return std::clamp(2 * previous_delay, initial, maximum);
  }

  // Returns `initial` for a `doubling_count` of 0.
  constexpr Duration get_delay(int doubling_count) const {
    Duration delay = initial;
    for (; doubling_count > 0 && delay < maximum; --doubling_count) delay = get_next_delay(delay);
    return delay;
  }
};

}  // namespace clustermap

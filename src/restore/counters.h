#pragma once

#include <span>

#include "base/ids.h"

namespace clustermap::restore {

// The numbers that a generation uses once, and that every later generation must exceed.
struct Counters {
  EpochNumber epoch = 0;
  CommandIndex command_index = 0;
  PoolId pool_id = 0;
};

// Counters that some generation had reached at `time_ms`.
struct CounterObservation {
  Counters counters;
  int64_t time_ms = 0;
  int64_t min_elapsed_ms = 1;  // The counters may have advanced for this long, whatever the clock shows.
  bool is_source = false;
};

// Upper bounds of a cluster's average rates. Command indexes stay below 2^53 until the year 2255.
inline constexpr uint64_t kMaxEpochsPerMs = 1;
inline constexpr uint64_t kMaxCommandsPerMs = 1000;
// The time from which counters no longer follow the clock.
inline constexpr uint64_t kMaxClockTimeMs = (uint64_t{1} << 52) / kMaxCommandsPerMs;
// The pool ids that a generation may have used beyond those that an observation shows.
inline constexpr int64_t kPoolIdMargin = 1 << 16;

// Returns the counters with which a generation starts at `now_ms`: above all that the generations of `observations`,
// and any other generation that started at the clock's time, can have used since.
Counters compute_first_counters(std::span<const CounterObservation> observations, int64_t now_ms);

}  // namespace clustermap::restore

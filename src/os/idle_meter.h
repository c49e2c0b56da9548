#pragma once

#include <cstdint>

namespace clustermap::os {

// Measures how much of the whole machine's CPU time is spare, from /proc/stat.
class IdleMeter {
 public:
  // Returns the fraction of the time since the previous call, or since boot, that was idle or used by processes of low
  // priority. Returns 1 if the kernel reports no time.
  double measure_idle_fraction();

 private:
  uint64_t spare_ticks_ = 0;
  uint64_t total_ticks_ = 0;
};

}  // namespace clustermap::os

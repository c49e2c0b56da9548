#pragma once

#include <time.h>

#include <chrono>

namespace clustermap::os {

// CLOCK_BOOTTIME: monotonic, and unlike std::chrono::steady_clock it counts the time for which the machine is
// suspended.
struct BootClock {
  using duration = std::chrono::nanoseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<BootClock>;
  static constexpr bool is_steady = true;

  static time_point now() {
    timespec time{};
    clock_gettime(CLOCK_BOOTTIME, &time);
    return time_point(std::chrono::seconds(time.tv_sec) + duration(time.tv_nsec));
  }
};

}  // namespace clustermap::os

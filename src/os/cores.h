#pragma once

#include <sched.h>

#include "os/system_call.h"

namespace clustermap::os {

// The cores of this process's CPU affinity, which a cpuset also limits.
inline int count_usable_cores() {
  cpu_set_t cores;
  check_system_call(sched_getaffinity(0, sizeof cores, &cores), "sched_getaffinity");
  return CPU_COUNT(&cores);
}

}  // namespace clustermap::os

#pragma once

#include "simulator/scheduler.h"

namespace clustermap::simulation {

// Runs a cluster under random load and faults, then checks that it makes progress: first with only a majority
// repaired, then with everything repaired. Throws a Violation. The run is a function of `seed`.
EventCounts run_random_simulation(uint64_t seed);

}  // namespace clustermap::simulation

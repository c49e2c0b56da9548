#pragma once

#include "simulator/scheduler.h"

namespace clustermap::simulation::feeds {

// Runs relays and subscribers under random load and faults, then repairs everything and checks that every subscriber
// catches up and stays fresh. Throws a Violation. The run is a function of `seed`.
EventCounts run_random_simulation(uint64_t seed);

}  // namespace clustermap::simulation::feeds

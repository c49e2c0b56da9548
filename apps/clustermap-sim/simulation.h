#pragma once

#include "clustermap-sim/report.h"

namespace clustermap::sim {

// Loads the map, starts the fleet, runs the load and the failures, and prints progress to stdout.
// Throws std::exception if the setup fails or a subscriber process is lost.
RunRecord run_simulation(const Options& options);

}  // namespace clustermap::sim

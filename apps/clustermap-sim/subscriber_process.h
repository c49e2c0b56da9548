#pragma once

#include "clustermap-sim/options.h"

namespace clustermap::sim {

// Runs the subscribers that the coordinator at `control_descriptor` assigns, until it closes that connection.
void run_subscriber_process(const Options& options, int control_descriptor);

}  // namespace clustermap::sim

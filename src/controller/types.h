#pragma once

#include <chrono>
#include <string>
#include <vector>

namespace clustermap::controller {

// The time for which this process has run with quorum. An outage, a pause or a clock step does not advance it.
using ServiceTime = std::chrono::milliseconds;
// JSON bodies of internal commands.
using CommandBodies = std::vector<std::string>;

}  // namespace clustermap::controller

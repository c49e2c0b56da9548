#pragma once

#include "controller/pg_analysis.h"

namespace clustermap::controller {

// Describes each daemon that is in and whose weight contradicts its reported capacity, the worst first. Only the ratios
// of weights affect placement, so the reference is the median weight for each TiB of capacity.
std::vector<std::string> list_weight_mismatches(const PgAnalyzer& analyzer);

}  // namespace clustermap::controller

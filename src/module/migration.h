#pragma once

#include "module/request.h"

// The steps of an activation. Each takes a bounded amount of fuel and responds with the cursor of the next.
namespace clustermap::module {

// Converts the records to the format that the request names, and rebuilds the derived records of that format.
Status run_migration_step(const Request& request);
// Checks the invariants of every record. Returns `invalid_map`.
Status run_check_step(const Request& request);
// See module/preparation.h.
Status run_preparation_step(const Request& request);
Status track_changes(const Request& request);

}  // namespace clustermap::module

#pragma once

#include "base/record_reader.h"
#include "controller/types.h"

namespace clustermap::controller {

// Returns a `blocklist.expire` command for each entry that has expired at `unix_time_ms`.
CommandBodies list_blocklist_expiries(const RecordReader& records, int64_t unix_time_ms);

}  // namespace clustermap::controller

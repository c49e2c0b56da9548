#pragma once

#include <optional>
#include <string>

#include "records/record_set.h"

namespace clustermap::server {

// Runs the canary's indexing on `records`, and the check of a command's writes on each of them, in child processes.
// Returns the key of a record on which one of those fails twice. Throws std::system_error if it cannot start a child.
std::optional<std::string> find_failing_key(const RecordSet& records);

}  // namespace clustermap::server

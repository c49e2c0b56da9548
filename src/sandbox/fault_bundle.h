#pragma once

#include <filesystem>
#include <string>

#include "base/result.h"
#include "protocol/command.pb.h"
#include "records/record_set.h"

// A fault bundle holds everything that is needed to repeat a fault without a cluster.
namespace clustermap::sandbox {

// Returns a serialized FaultBundle for `faulted`, which needs at least `principal`, `body` and `error.fault`; the body
// of a query is its request target. The bundle has the records that the invocation read, or `current_records` if the
// fault does not hold them. Returns `module_unavailable` if the module is neither active nor in `module_directory`.
Result<std::string> export_fault_bundle(const pb::CommandResult& faulted, const RecordSet& current_records,
                                        const std::filesystem::path& module_directory);

// `clustermapd fault replay`: runs the bundle in a worker and prints a JSON report. Returns the exit status: 0 if the
// recorded fault occurred again, otherwise 1. Throws std::runtime_error if the file is not a bundle.
int run_fault_replay(const std::filesystem::path& bundle_path);

}  // namespace clustermap::sandbox

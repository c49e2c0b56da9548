#pragma once

#include "module/abi.h"
#include "protocol/worker.pb.h"
#include "records/record_set.h"

namespace clustermap::module_support {

// Runs the native build of the module, without fuel, and keeps the writes of a successful kApply in `records`.
// Throws std::length_error where the sandbox would trap on an output limit. Not thread-safe.
pb::InvocationResult invoke_natively(RecordSet& records, abi::Operation operation, const pb::Invocation& invocation);

}  // namespace clustermap::module_support

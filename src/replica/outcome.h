#pragma once

#include <string_view>

#include "base/result.h"
#include "protocol/log.pb.h"
#include "records/sha256.h"

namespace clustermap::replica {

inline constexpr std::string_view kSandboxFailure = "sandbox_failure";
inline constexpr std::string_view kDivergent = "divergent";

pb::CommandError make_error(ErrorCode code, std::string message);
// A fault of the stage `apply`.
pb::CommandError make_fault(std::string_view kind, std::string message, std::string_view module_hash);

// Whether `error` is a fault that has restarted the workers, whose duration no fuel limit bounds.
inline bool is_worker_failure(const pb::CommandError& error) {
  return error.fault().kind() == kSandboxFailure || error.fault().kind() == kDivergent;
}
// The result of a command that the leader takes out of the log behind such a fault, without executing it. It has the
// code `fuel_underestimated`, with which every release leaves the request id free.
pb::CommandError make_deferral();
inline bool is_deferral(const pb::Execution& execution, const pb::CommandError& error) {
  return execution.imposed() && error.code() == ErrorCode::kFuelUnderestimated;
}

// Separates the diagnostics of a fault from the bytes on which replicas must agree.
pb::Execution encode_execution(pb::Outcome outcome);
pb::Execution encode_rejection(pb::CommandError error);
// A malformed outcome becomes a rejection, and a rejection has no writes. Reuses the memory of `outcome`.
void decode_outcome(const pb::Execution& execution, pb::Outcome& outcome);

// `entry_hash` is that of the command's Paxos entry, which covers all earlier commands.
Digest extend_chain_hash(const Digest& parent_hash, uint64_t entry_hash, const pb::Execution& execution);

}  // namespace clustermap::replica

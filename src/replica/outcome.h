#pragma once

#include <string_view>

#include "base/result.h"
#include "protocol/log.pb.h"
#include "records/sha256.h"

namespace clustermap::replica {

inline constexpr std::string_view kSandboxFailure = "sandbox_failure";

pb::CommandError make_error(ErrorCode code, std::string message);
// A fault of the stage `apply`.
pb::CommandError make_fault(std::string_view kind, std::string message, std::string_view module_hash);

// Separates the diagnostics of a fault from the bytes on which replicas must agree.
pb::Execution encode_execution(pb::Outcome outcome);
pb::Execution encode_rejection(pb::CommandError error);
// A malformed outcome becomes a rejection, and a rejection has no writes. Reuses the memory of `outcome`.
void decode_outcome(const pb::Execution& execution, pb::Outcome& outcome);

// `entry_hash` is that of the command's Paxos entry, which covers all earlier commands.
Digest extend_chain_hash(const Digest& parent_hash, uint64_t entry_hash, const pb::Execution& execution);

}  // namespace clustermap::replica

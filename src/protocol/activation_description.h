#pragma once

#include "protocol/command.pb.h"
#include "records/sha256.h"

namespace clustermap {

inline constexpr std::string_view kRollbackDescription = R"({"type":"upgrade.finalize","rollback":true})";

// For a result with a request id. The leader logs the finalization of the active module as CONTINUE_MIGRATION.
inline bool is_activation_result(const pb::CommandResult& result) {
  return result.kind() == pb::Command::ACTIVATE_MODULE || result.kind() == pb::Command::CONTINUE_MIGRATION;
}

// `result` is that of an activation. A trimmed result has only a prefix of its hash.
inline bool is_rollback_result(const pb::CommandResult& result) {
  return to_view(compute_sha256({kRollbackDescription})).starts_with(result.body_sha256());
}

}  // namespace clustermap

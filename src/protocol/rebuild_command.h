#pragma once

#include <string_view>

#include "protocol/command.pb.h"

// A REPAIR without writes asks for a rebuild of the module's indexes and totals. Unless a member offers a module other
// than the active one, the leader logs it as a CONTINUE_MIGRATION with this body.
namespace clustermap {

inline constexpr std::string_view kRebuildBody = "rebuild";

inline bool is_rebuild_request(const pb::Command& command) {
  return command.kind() == pb::Command::REPAIR && command.body().empty();
}

}  // namespace clustermap

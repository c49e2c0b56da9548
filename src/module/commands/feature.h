#pragma once

#include "base/features.h"
#include "module/commands/command.h"

namespace clustermap::module {

// Returns an up daemon that booted without `feature`.
std::optional<DaemonId> find_daemon_without(const Transaction& transaction, Feature feature);

// Whether `feature` is required, or all daemons that are up, or that an import awaits, have it.
bool is_feature_available(const Transaction& transaction, Feature feature);

// Makes `feature` required, unless it is. Call it first in an operator's handler that uses the feature.
// Fails, also with `force`, while a daemon is up that booted without it.
Status require_feature(Transaction& transaction, const Command& command, Feature feature);

// Forcing the feature disconnects the subscribers that lack it, also those outside an orchestrator's scope.
inline Command restrict_force(const Command& command) {
  return {command.fields, command.is_forced && command.caller.role != Role::kOrchestrator, command.caller};
}

}  // namespace clustermap::module

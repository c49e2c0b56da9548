#pragma once

#include "module/commands/command.h"

// Each command type is defined next to its handler.
namespace clustermap::module {

extern const CommandType kDaemonCreate, kDaemonReplace, kDaemonReweight, kDaemonMarkIn, kDaemonMarkOut, kDaemonMarkDown,
    kDaemonRemove, kHostMove;
extern const CommandType kDaemonBoot, kDaemonCancelBoot, kDaemonFail, kDaemonAutoOut, kDaemonSetSource;
extern const CommandType kPoolCreate, kPoolUpdate, kPoolDelete, kPoolRevokeGrants;
extern const CommandType kOverrideSet, kOverrideRemove;
extern const CommandType kClientGrant, kClientRevoke;
extern const CommandType kBlocklistAdd, kBlocklistRemove, kBlocklistExpire;
extern const CommandType kFlagSet, kFlagUnset;
extern const CommandType kTokenCreate, kTokenRevoke;
extern const CommandType kRelayAdd, kRelayRemove;
extern const CommandType kAgentAdd, kAgentRemove;
extern const CommandType kTestNextOnly;

// Returns `invalid_argument` for an unknown name, and for "batch", which has no handler.
Result<const CommandType*> get_command_type(std::string_view name);

}  // namespace clustermap::module

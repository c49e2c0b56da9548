#pragma once

#include "module/commands/command.h"

// Each family is defined next to its handlers.
namespace clustermap::module {

extern const CommandFamily kDaemonCommands, kLivenessCommands, kPoolCommands, kOverrideCommands, kClientCommands,
    kBlocklistCommands, kFlagCommands, kCapacityCommands, kAttributeCommands, kTokenCommands, kRelayCommands,
    kAgentCommands, kActingSetCommands, kAliveEpochCommands, kFeatureCommands, kRetiredDiskCommands,
    kRemovedKeyCommands, kWitnessCommands, kBackupCommands, kRackCommands, kLocationFenceCommands, kNamespaceCommands,
    kSnapshotCommands, kNextOnlyCommands;

inline constexpr const CommandFamily* kCommandFamilies[] = {
    &kClientCommands,   &kNamespaceCommands,   &kBlocklistCommands,  &kLocationFenceCommands, &kDaemonCommands,
    &kRackCommands,     &kRetiredDiskCommands, &kRemovedKeyCommands, &kLivenessCommands,      &kOverrideCommands,
    &kPoolCommands,     &kFlagCommands,        &kCapacityCommands,   &kAttributeCommands,     &kTokenCommands,
    &kRelayCommands,    &kAgentCommands,       &kActingSetCommands,  &kAliveEpochCommands,    &kFeatureCommands,
    &kWitnessCommands,  &kBackupCommands,      &kSnapshotCommands,
#ifdef CLUSTERMAP_NEXT
    &kNextOnlyCommands,
#endif
};

// Returns `invalid_argument` for an unknown name, and for "batch", which has no handler.
Result<const CommandType*> get_command_type(std::string_view name);

}  // namespace clustermap::module

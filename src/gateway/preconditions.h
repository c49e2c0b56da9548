#pragma once

#include "gateway/services.h"

namespace clustermap::gateway {

// Checks what a command requires of state that is in no log: the connected subscribers' features, and the daemons'
// status reports. `text` is the dry run's abi::Channel::kPreconditions. Calls `on_done`, possibly at once, with
// `unsafe_change` if a precondition does not hold, and with a retryable error if it cannot be checked.
// With `reserves_daemons`, later checks assume that the command has withdrawn its daemons.
void check_preconditions(Services& services, std::string_view text, bool reserves_daemons,
                         std::function<void(Status)> on_done);

// Returns true if the preconditions in `text` are complete only for a dry run that followed a read barrier.
bool needs_current_records(std::string_view text);

}  // namespace clustermap::gateway

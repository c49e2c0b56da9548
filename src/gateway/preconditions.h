#pragma once

#include "gateway/services.h"

namespace clustermap::gateway {

// Checks what a command requires of state that is in no log: the connected subscribers' features, and the daemons'
// status reports. `text` is the dry run's abi::Channel::kPreconditions. Calls `on_done`, possibly at once, with
// `unsafe_change` if a precondition does not hold, and with a retryable error if it cannot be checked.
// With `reserves_daemons`, later checks assume that the command has withdrawn its daemons.
void check_preconditions(Services& services, std::string_view text, bool reserves_daemons,
                         std::function<void(Status)> on_done);

}  // namespace clustermap::gateway

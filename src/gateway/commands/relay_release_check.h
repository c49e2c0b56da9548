#pragma once

#include "gateway/services.h"

namespace clustermap::gateway {

// Asks every relay process for the releases of the relays below it. Calls `on_done` with `upgrade_blocked` if a relay
// is outdated or a member is unreachable, and with `unavailable` if a member's answers are incomplete after 3 s.
void check_relay_releases(Services& services, const std::string& principal, const std::function<void(Status)>& on_done);

}  // namespace clustermap::gateway

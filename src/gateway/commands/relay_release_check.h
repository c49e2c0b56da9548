#pragma once

#include "gateway/health/health.h"
#include "gateway/queries/relay_queries.h"

namespace clustermap::gateway {

// Asks every relay process for the releases of the relays below it. Calls `on_done` with `upgrade_blocked` if a relay
// is outdated or a member is unreachable, and with `unavailable` if a member's answers are incomplete after 3 s.
void check_relay_releases(const ReplicaClient& replica, RelayQueries& relays, const HealthMonitor& health,
                          const std::string& principal, const std::function<void(Status)>& on_done);

}  // namespace clustermap::gateway

#pragma once

#include "config/config.h"

// The role that runs the subscribers' indexing on every epoch, before the member's relays may pass it on.
// docs/poison.md describes the hold, and relay/canary_gate.h the other side.
namespace clustermap::canary {

// Runs until SIGTERM and returns the exit status. An epoch that crashes the indexing ends the process. Its successor
// starts from the newest map, and keeps no state.
int run_canary(const NodeConfig& config);

}  // namespace clustermap::canary

#pragma once

#include "simulator/client.h"

// Subscribers' claims, rollbacks and copies. All need ClusterOptions::has_generation, and the checks a healthy cluster.
namespace clustermap::simulation {

// For `duration`, subscribers claim published epochs at random members, and stopped machines reboot. The Checker
// verifies that no member stops for them.
void schedule_true_claims(Cluster& cluster, Duration duration);

// A member boots from a snapshot and forms a bare majority with lagging members, while a subscriber holds a lost epoch.
// No write or read may succeed, also after restarts, until that epoch is back or the operator overrules the subscriber.
void check_rollback(Cluster& cluster, Client& client);

// A claim of a future epoch, or of another hash, reaches one member of a running cluster. All must stop, and continue
// without a loss once the operator overrules it.
void check_late_claim(Cluster& cluster, Client& client);

// A majority runs on copies. No write may succeed until the operator adopts them.
void check_copied_majority(Cluster& cluster, Client& client);

}  // namespace clustermap::simulation

#pragma once

#include "simulator/client.h"

// Sequences of faults whose steps depend on the protocol's state, which independent faults almost never produce. The
// seed draws the members' roles and the timing, and the Checker judges the result. Each needs a converged cluster, and
// leaves links cut and disks slow.
namespace clustermap::simulation {

inline constexpr size_t kMinMemberCountForSequences = 5;

// Isolates the leader with an unchosen entry, and then its successor at the moment of its election. The third leader
// adopts an entry of the first ballot, which the log of the second could still replace.
void isolate_successive_leaders(Cluster& cluster, Client& client);

// Wipes a follower whose vote only one other follower has received. The vote that completes the majority is cast
// before, during or after its recovery, and the leader then serves a read.
void wipe_unannounced_voter(Cluster& cluster, Client& client);

}  // namespace clustermap::simulation

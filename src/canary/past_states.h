#pragma once

#include "replica_client/replica_client.h"

// Reads the replica's history, for a member that starts during a hold. `replica` must outlive the handlers, each of
// which is called once, from the event loop or at once.
namespace clustermap::canary {

using StateHandler = std::function<void(Result<EpochState>)>;

// Rewinds the replica's newest state to `epoch`. Errors: `not_found`, `hash_mismatch`, and those of the replica.
void load_past_state(ReplicaClient& replica, EpochNumber epoch, const StateHandler& on_done);

// The same for the epoch before the latest write of `key` in the epochs through `last_epoch`.
void load_state_before_write(ReplicaClient& replica, const std::string& key, EpochNumber last_epoch,
                             const StateHandler& on_done);

}  // namespace clustermap::canary

#pragma once

#include "operator.h"

namespace clustermap::restore_simulation {

// Runs a cluster through several losses of a majority and restores. Throws std::runtime_error unless:
// - Every restore can be finished.
// - No secret of a token outlives a restore, and every revocation that an input shows does.
// - A complete restore has every restriction whose barrier succeeded.
// - The promises of plan_checks.h hold, also if a rollback has forked a generation.
// - No epoch and no pool id is used twice.
// The last three have the exceptions of docs/restore.md, which `statistics` count.
void run_chain(uint64_t seed, Statistics& statistics);

}  // namespace clustermap::restore_simulation

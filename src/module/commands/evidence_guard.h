#pragma once

#include "module/commands/command.h"

// The module's side of base/evidence.h.
namespace clustermap::module {

// Unless `command` is forced, its request needs evidence that `kind` holds for `daemon`. Call it before the write.
void require_safety(Transaction& transaction, const Command& command, abi::ClaimKind kind, const fb::Daemon& daemon);
// The same for the higher `min_size` of a pool.
void require_up_daemons(Transaction& transaction, const Command& command, PoolId pool_id);

// Call it after the last command of a request, so that forced commands are judged too. A dry run reports the
// preconditions. Otherwise returns `stale_evidence` unless the evidence covers them and still holds, or
// `unsafe_change` for a denial.
Status check_preconditions(Transaction& transaction);
// Call it after check_preconditions(). Makes earlier evidence stale if the request may have moved a PG.
void record_placement_change(Transaction& transaction);

// Returns `stale_evidence` if the command's timestamp is after a deadline of `evidence`.
Status check_deadline(const Transaction& transaction, const abi::Claims& evidence);

}  // namespace clustermap::module

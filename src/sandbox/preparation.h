#pragma once

#include "sandbox/module_cache.h"
#include "sandbox/speculative_records.h"

// The host's side of module/preparation.h. A preparation only shortens an activation: whatever goes wrong abandons it,
// and the activation then does all of the work, and reports the error if it recurs.
namespace clustermap::sandbox {

// For the actions START, ADVANCE and DISCARD.
pb::InvocationResult run_preparation_command(ModuleCache& modules, const SpeculativeRecords& records,
                                             const pb::Invocation& invocation);
// Passes the `writes` of a command, which `records` lacks, to the incoming module, and adds the writes that follow.
void track_writes(ModuleCache& modules, const SpeculativeRecords& records, const pb::Invocation& invocation,
                  Writes& writes);
// Returns the cursor from which `activation` of `module` starts. It is empty without a complete preparation.
std::string find_prepared_cursor(const RecordView& records, const pb::Command& activation, const LoadedModule& module);

// Ends the steps of a module whose cursor stands still or cycles. It is several times what a valid module needs.
inline uint64_t compute_activation_fuel_limit(int64_t record_count) {
  return abi::kMaxCommandFuel + 4000 * record_count;
}

}  // namespace clustermap::sandbox

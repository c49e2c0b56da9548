#pragma once

#include <map>
#include <set>

#include "clustermap-sim/load_generator.h"
#include "clustermap-sim/observer.h"

// Checks of a finished run. Each appends "CHECK: detail" to `violations`; docs/simulator.md lists the names.
namespace clustermap::sim {

using Violations = std::vector<std::string>;

// Every command has a final status, and it is the one that a model of the records predicts in log order.
void check_outcomes(const Commands& commands, const RecordReader& initial_records, Violations& violations);

// The effect of each applied command is in the epoch that its answer names and stays until the next command on that
// record. No refused or rejected command leaves a record.
void check_effects(const Commands& commands, const History& history, Violations& violations);

// The epochs in which the daemons with ids below a limit went down or booted.
struct LivenessChanges {
  std::multimap<DaemonId, EpochNumber> downs;
  std::multimap<DaemonId, EpochNumber> boots;
};
LivenessChanges find_liveness_changes(const History& history, DaemonId daemon_count);

// Each daemon of `failed_ids` went down once, and no other daemon did.
void check_down_daemons(const LivenessChanges& changes, const std::set<DaemonId>& failed_ids, Violations& violations);

}  // namespace clustermap::sim

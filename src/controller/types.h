#pragma once

#include <chrono>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"

namespace clustermap::controller {

// The time for which this process has run with quorum. An outage, a pause or a clock step does not advance it.
using ServiceTime = std::chrono::milliseconds;
// JSON bodies of internal commands.
using CommandBodies = std::vector<std::string>;
// An internal command with the record that it writes, for GuardedCommands.
struct PlannedCommand {
  std::string body;
  std::string subject{};  // The daemon's id or the pool's name.
  std::string key{};      // Empty if the command moves no data.
  std::string value{};
};

// The daemons that the map shows as up, but whose copies may be gone.
struct SuspectDaemons {
  std::set<DaemonId> failed_ids{};  // Their mark-down is due.
  // They are reported or have missed a beacon, or this leader has not heard from them.
  std::set<DaemonId> unconfirmed_ids{};
  // Those of `unconfirmed_ids` whose first notice to this leader is not yet overdue.
  std::set<DaemonId> awaited_ids{};
};

}  // namespace clustermap::controller

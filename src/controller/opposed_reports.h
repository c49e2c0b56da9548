#pragma once

#include <map>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace clustermap::controller {

// A daemon that takes part in reports which count, but oppose each other.
struct OpposedDaemon {
  std::vector<DaemonId> opponent_ids;  // It reports them, or they report it. The relation is symmetric.
  std::string_view host;
  size_t win_count = 0;     // The reports between its host and daemons that are down or have failed.
  bool is_running = false;  // It has shown that it is alive since it was reported.
};

// Returns the daemons to mark down, in ascending order, so that no running daemon that stays up has an opponent that
// stays up. If the opponents are two connected sides, it returns exactly one of them.
//
// The side that stays grows from one daemon: its opponents lose, and the next to stay is the daemon that opposes the
// most losers or shares its host with the most that stay. Otherwise it is the one with the highest `win_count`,
// which continues an earlier decision; then the one with the fewest opponents, which is on the larger side; then the
// one with the lowest id.
std::vector<DaemonId> select_losers(const std::map<DaemonId, OpposedDaemon>& daemons);

}  // namespace clustermap::controller

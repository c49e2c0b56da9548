#pragma once

#include <map>
#include <set>

#include "clustermap-sim/subscriber.h"

namespace clustermap::sim {

// Decides the outcomes of the simulated daemons' heartbeats, which no socket carries, and passes them to the library.
class DataNetwork {
 public:
  // Each daemon should get one call of probe_peers() in this time.
  static constexpr TimeNs kHeartbeatInterval = 750'000'000;

  // These daemons answer nobody.
  void stop_daemons(const std::vector<DaemonId>& ids) { stopped_ids_.insert(ids.begin(), ids.end()); }
  void restart_daemons() { stopped_ids_.clear(); }
  // These daemons reach only each other.
  void isolate_daemons(const std::vector<DaemonId>& ids) { isolated_ids_.insert(ids.begin(), ids.end()); }
  void repair_network() { isolated_ids_.clear(); }

  // Sends one round of heartbeats, to the witnesses and to the peers that daemon `id` reports.
  void probe_peers(DaemonId id, Subscriber& daemon);
  // Sends the heartbeats that precede reports in a real daemon, and then the reports.
  void report_failures(DaemonId id, Subscriber& daemon, const std::vector<DaemonId>& target_ids);

 private:
  bool is_reachable(DaemonId id, DaemonId peer_id) const {
    return !stopped_ids_.contains(peer_id) && isolated_ids_.contains(id) == isolated_ids_.contains(peer_id);
  }
  void probe_witnesses(DaemonId id, Subscriber& daemon) const;

  std::set<DaemonId> stopped_ids_;
  std::set<DaemonId> isolated_ids_;
  std::map<DaemonId, std::set<DaemonId>> reported_ids_;  // By reporter.
};

}  // namespace clustermap::sim

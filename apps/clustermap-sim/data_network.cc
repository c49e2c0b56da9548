#include "clustermap-sim/data_network.h"

namespace clustermap::sim {

void DataNetwork::probe_peers(DaemonId id, Subscriber& daemon) {
  if (const auto reported = reported_ids_.find(id); reported != reported_ids_.end()) {
    for (const DaemonId target_id : reported->second) daemon.record_heartbeat(target_id, is_reachable(id, target_id));
    std::erase_if(reported->second, [&](DaemonId target_id) { return is_reachable(id, target_id); });
  }
  probe_witnesses(id, daemon);
}

void DataNetwork::report_failures(DaemonId id, Subscriber& daemon, const std::vector<DaemonId>& target_ids) {
  constexpr int kUnansweredHeartbeatCount = 2;
  reported_ids_[id].insert(target_ids.begin(), target_ids.end());
  for (int count = 0; count < kUnansweredHeartbeatCount; ++count) {
    for (const DaemonId target_id : target_ids) daemon.record_heartbeat(target_id, false);
    probe_witnesses(id, daemon);
  }
  for (const DaemonId target_id : target_ids) daemon.report_failure(target_id);
}

void DataNetwork::probe_witnesses(DaemonId id, Subscriber& daemon) const {
  for (const DaemonId peer_id : daemon.list_witness_daemons())
    daemon.record_heartbeat(peer_id, is_reachable(id, peer_id));
}

}  // namespace clustermap::sim

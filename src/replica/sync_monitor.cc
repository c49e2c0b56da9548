#include "replica/sync_monitor.h"

namespace clustermap::replica {

void SyncMonitor::update_progress() {
  for (const pb::PaxosMember& member : context_.core.get_configuration().members()) {
    if (member.learner()) continue;
    const paxos::PeerStatus status = context_.core.get_peer_status(member.id());
    const Progress initial_progress{status.durable_index, context_.core.get_last_index(), context_.now};
    Progress& progress = voters_.try_emplace(member.id(), initial_progress).first->second;
    const bool has_synced = std::exchange(progress.durable_index, status.durable_index) < status.durable_index;
    if (status.durable_index > progress.baseline_index) {
      progress.baseline_index = status.durable_index;
      progress.sync_time = context_.now;
    }
    if (has_synced || status.durable_index >= status.last_index) progress.wait_start_time = context_.now;
  }
}

void SyncMonitor::propose_probe() {
  if (context_.now >= next_probe_time_ && context_.core.propose({})) next_probe_time_ = context_.now + kProbeInterval;
}

bool SyncMonitor::is_stalled(MemberId voter_id) const {
  const auto voter = voters_.find(voter_id);
  return voter != voters_.end() && context_.now - voter->second.wait_start_time >= kStallTimeout;
}

bool SyncMonitor::has_synced_recently(MemberId voter_id) const {
  const auto voter = voters_.find(voter_id);
  return voter != voters_.end() && context_.now - voter->second.sync_time < kStallTimeout;
}

}  // namespace clustermap::replica

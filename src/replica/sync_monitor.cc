#include "replica/sync_monitor.h"

namespace clustermap::replica {

Duration compute_slow_disk_margin(const Context& context) {
  // The fixed timeouts suffice up to the first duration. The second bounds the time until an outage is reported.
  constexpr Duration kMinSlowSyncDuration = std::chrono::seconds(1);
  constexpr Duration kMaxSlowSyncDuration = std::chrono::seconds(7);
  std::vector<Duration> durations;
  for (const pb::PaxosMember& member : context.core.get_configuration().members()) {
    if (member.learner() || !context.is_reachable(member.id())) continue;
    durations.push_back(paxos::get_steady_sync_duration(context.core.get_health(member.id())));
  }
  if (durations.size() < context.get_majority_size()) return {};
  std::ranges::sort(durations);
  const Duration duration = durations[context.get_majority_size() - 1];
  // A write waits for the sync in progress and for its own.
  return 2 * (std::clamp(duration, kMinSlowSyncDuration, kMaxSlowSyncDuration) - kMinSlowSyncDuration);
}

void SyncMonitor::update_progress() {
  // The voters outside the first majority sync the probe a little later.
  if (context_.core.get_commit_index() < probe_index_) next_probe_time_ = context_.now + kProbeInterval;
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
  // A second probe in progress would delay the command by one more sync.
  if (context_.now < next_probe_time_ || context_.core.get_commit_index() < probe_index_) return;
  if (const auto index = context_.core.propose({})) {
    probe_index_ = *index;
    next_probe_time_ = context_.now + kProbeInterval;
  }
}

Duration SyncMonitor::get_stall_timeout(MemberId voter_id) const {
  const Duration sync_duration(context_.core.get_health(voter_id).last_sync_duration());
  return kStallTimeout + (sync_duration < kMaxSyncDuration ? sync_duration : Duration());
}

bool SyncMonitor::is_stalled(MemberId voter_id) const {
  const auto voter = voters_.find(voter_id);
  return voter != voters_.end() &&
         context_.now - voter->second.wait_start_time >= get_stall_timeout(voter_id) + context_.slow_disk_margin;
}

bool SyncMonitor::has_synced_recently(MemberId voter_id) const {
  const auto voter = voters_.find(voter_id);
  return voter != voters_.end() && context_.now - voter->second.sync_time < get_stall_timeout(voter_id);
}

}  // namespace clustermap::replica

#include "gateway/health/metric_descriptions.h"

#include <map>

namespace clustermap::gateway {

std::string_view get_metric_description(std::string_view name) {
  static const std::map<std::string_view, std::string_view> descriptions{
      {"current_subscribers", "Subscribers of the whole cluster that are fresh and lag by at most 250 ms."},
      {"subscribers", "Subscribers of the whole cluster, including those that the map expects in vain."},
      {"unavailable_subscribers", "Up daemons, agents and relays of the map that are not connected, silent or stale."},
      {"daemons", "Storage daemons by rack and state."},
      {"epoch", "The latest epoch of this member."},
      {"gateway_queued_requests", "Requests that wait for a worker."},
      {"health_severity", "0 for ok, 1 for warning and 2 for critical."},
      {"health_warnings", "Current health warnings by code and severity."},
      {"http_connections", "Open HTTPS connections."},
      {"is_leader", "1 if this member is the leader, otherwise 0."},
      {"last_backup_timestamp_seconds", "Unix time of the newest recorded backup, or 0."},
      {"quorum", "1 if this member is current and in contact with a majority, otherwise 0."},
      {"relay_admissions_total", "Subscribers admitted."},
      {"relay_agents", "Agents that are being fed."},
      {"relay_attached_subscribers", "Daemons and clients that are attached to agents."},
      {"relay_daemon_subscribers", "Connected subscribers that are daemons."},
      {"relay_disconnects_total", "Subscriber connections closed."},
      {"relay_diverged_subscribers", "Subscribers that hold an epoch of another branch."},
      {"relay_handshakes_total", "TLS handshakes of subscribers."},
      {"relay_notices_dropped_total", "Notices from daemons, such as failure reports, that were dropped."},
      {"relay_notices_forwarded_total", "Notices from daemons, such as failure reports, sent to the controller."},
      {"relay_notices_refused_total", "Notices that an agent sent for a daemon of another host."},
      {"relay_process_subscribers_max", "Connected subscribers of the busiest relay process."},
      {"relay_processes", "Relay processes included in the relay metrics."},
      {"relay_sent_bytes_total", "Bytes sent to subscribers."},
      {"relay_snapshots_encoded_total", "Snapshots encoded for subscribers."},
      {"relay_snapshots_sent_total", "Snapshots sent to subscribers."},
      {"relay_standby_connections", "Connections in standby mode."},
      {"relay_subscribers", "Connected subscribers."},
      {"relay_timeouts_total", "Subscriber connections closed after a timeout."},
      {"relay_write_interval_seconds_max", "Longest round in which a relay process writes to every subscriber."},
      {"relay_writes_total", "Socket writes to subscribers."},
      {"replica_applied_commands_total", "Commands of the whole cluster with the result applied."},
      {"replica_ballot_changes_total", "Elections observed."},
      {"replica_ballot_renewals_total", "Times that the leader abandoned results that no other member confirmed."},
      {"replica_committed_command_index", "Log index of the latest committed command."},
      {"replica_divergent_results_total", "Results computed by this member that differed from the committed result."},
      {"replica_faulted_commands_total", "Commands of the whole cluster that trapped after commit."},
      {"replica_installed_command_index", "Log index of the latest command whose result is installed."},
      {"replica_installed_snapshots_total", "Snapshots received from other members and installed."},
      {"replica_rejected_commands_total", "Commands of the whole cluster with the result rejected."},
      {"replica_unresolved_commands", "Commands in the log that have no result yet."},
      {"replica_expected_commit_seconds", "How long a majority would take to vote if this member led."},
      {"restarts_total", "Process restarts on this member by role."},
      {"store_available_bytes", "Free space on the file system of the store."},
      {"store_fsync_seconds_total", "Time spent in fsync calls."},
      {"store_fsyncs_total", "Calls of fsync."},
      {"store_retained_epochs", "Epochs whose deltas the store retains."},
      {"store_size_bytes", "Size of the store on disk."},
      {"store_unwritten_bytes", "Bytes that wait to be written to the store."},
  };
  const auto entry = descriptions.find(name);
  return entry == descriptions.end() ? "" : entry->second;
}

}  // namespace clustermap::gateway

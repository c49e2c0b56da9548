#pragma once

#include <set>

#include "gateway/barrier/daemon_processes.h"
#include "protocol/relay_control.pb.h"

namespace clustermap::gateway {

// Decides when no PG accepts a new request that an epoch forbids; see docs/serving.md. Does no I/O. That holds once:
// 1. Each daemon that was up at the start has confirmed the epoch or is down. One that boots later learns that it is up
//    only from a later epoch.
// 2. Each unconfirmed process that is no longer up has had time to stop: by freshness since it went down, or since the
//    start if that is earlier; by peering since the last confirmation, because until then a peer could renew its lease,
//    and since an operator or a successor's boot declared it stopped, which its peers then tell it.
// 3. If an unconfirmed down process serves by peering, every PG of the pools that such daemons serve has peered. That
//    process may be cut off with its whole acting set, and the current map does not tell which PGs that set had.
//    A PG is exempt if the controller knows its acting sets since it last peered, and each has no such process, or has
//    a confirmed one whose earlier leases have expired.
// 4. Every up daemon holds the epoch in which an operator declared an unconfirmed process stopped, and its earlier
//    heartbeat answers have expired. Down daemons do not count, because they may never run again. A snapshot
//    counts as such an epoch, because it shows no replaced or removed process.
// Once condition 3 has held for a process, neither 2 nor 4 waits for its later declaration.
class Barrier {
 public:
  // The epoch is chosen before `now`. `processes` must outlive the barrier.
  Barrier(const DaemonProcesses& processes, feed::TimePoint now);

  void record_confirmation(DaemonId id, const std::string& instance_id, feed::TimePoint now);
  // Takes the changes of `processes`. Call it at intervals below DaemonProcesses::kStopDelay.
  void update_processes();

  // Condition 1.
  std::set<DaemonId> list_pending_daemons() const;
  bool has_pending_daemons() const { return !pending_instances_.empty(); }
  // Condition 2: the time from which it holds, and the daemons of those processes.
  feed::TimePoint get_stop_time() const;
  std::set<DaemonId> list_stopping_daemons() const;
  // Condition 3 holds if the query has no pool, or if the controller finds no unpeered PG for it.
  pb::ControllerQuery::Peering make_peering_query(const RecordReader& records) const;
  // Call it if condition 3 holds for `query`, the current result of make_peering_query().
  void record_peering(const pb::ControllerQuery::Peering& query);
  // From then on, no primary has a lease that a pending daemon granted before its confirmation.
  feed::TimePoint get_lease_expiry_time() const { return confirmation_time_ + DaemonProcesses::kStopDelay; }
  // Condition 4 holds from get_stop_time() if the result is empty.
  std::set<DaemonId> list_daemons_without_declaration() const;

 private:
  using Process = DaemonProcesses::Process;
  using ProcessId = std::pair<DaemonId, std::string>;

  // The daemons of the unconfirmed processes whose declaration is pending.
  std::set<DaemonId> list_declared_daemons() const;

  const DaemonProcesses& processes_;
  const feed::TimePoint start_time_;
  feed::TimePoint confirmation_time_;  // The latest of a daemon that was pending.
  std::map<DaemonId, std::string> pending_instances_;
  std::map<ProcessId, Process> stopping_processes_;
  std::set<ProcessId> confirmed_ids_;
  std::set<ProcessId> superseded_ids_;  // Condition 3 has held while these were down and unconfirmed.
  std::set<DaemonId> confirmed_pending_ids_;
};

}  // namespace clustermap::gateway

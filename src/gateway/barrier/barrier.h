#pragma once

#include "gateway/barrier/process_summary.h"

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
  // `epoch` is chosen before `now`, when the map is at `current_epoch`. 0 stands for any epoch.
  Barrier(EpochNumber epoch, EpochNumber current_epoch, feed::TimePoint now)
      : epoch_(std::max<EpochNumber>(epoch, 1)),
        start_epoch_(current_epoch),
        start_time_(now),
        confirmation_time_(now) {}

  EpochNumber get_epoch() const { return epoch_; }
  feed::TimePoint get_start_time() const { return start_time_; }
  // Call it with each result of DaemonProcesses::record_held_epochs().
  void record_confirmations(const DaemonProcesses::Confirmations& confirmations, feed::TimePoint now);

  // Condition 1. Every list ascends.
  bool has_pending_daemons(const ProcessSummary& summary) const;
  std::vector<DaemonId> list_pending_daemons(const ProcessSummary& summary) const;
  // Condition 2: the time from which it holds, and the daemons of those processes.
  feed::TimePoint get_stop_time(const ProcessSummary& summary) const;
  std::vector<DaemonId> list_stopping_daemons(const ProcessSummary& summary) const;
  // Call it if condition 3 holds for the processes of `summary`, whose map is at `current_epoch`.
  void record_peering(const ProcessSummary& summary, EpochNumber current_epoch);
  // From then on, no primary has a lease that a pending daemon granted before its confirmation.
  feed::TimePoint get_lease_expiry_time() const { return confirmation_time_ + DaemonProcesses::kStopDelay; }
  // Condition 4 holds from get_stop_time() if the result is empty.
  const std::set<DaemonId>& list_daemons_without_declaration(const ProcessSummary& summary) const;

 private:
  bool is_stopping(const ProcessSummary::Stop& stop) const;
  // Whether it is unconfirmed, and was declared stopped before condition 3 held for it.
  bool needs_declaration(const ProcessSummary::Stop& stop) const;

  EpochNumber epoch_;
  EpochNumber start_epoch_;
  feed::TimePoint start_time_;
  feed::TimePoint confirmation_time_;  // The latest of a daemon that was pending.
  // Ascending. Condition 3 has held in these epochs, each time for other processes.
  std::vector<EpochNumber> peered_epochs_;
  uint64_t peered_hash_sum_ = 0;  // Of the processes in the last of them.
};

}  // namespace clustermap::gateway

#pragma once

#include <map>

#include "replica/context.h"

namespace clustermap::replica {

// Returns Context::slow_disk_margin: twice the time by which the fastest reachable majority's syncs exceed a second.
Duration compute_slow_disk_margin(const Context& context);

// Tells a leader which voters sync the log. A member whose disk hangs still answers heartbeats.
class SyncMonitor {
 public:
  explicit SyncMonitor(const Context& context) : context_(context) {}

  void update_progress();
  // Proposes an empty entry, which every voter has to sync, unless the last one is recent or not chosen yet.
  void propose_probe();
  // Whether the voter has unsynced entries, and has synced none for its stall timeout plus the slow disk margin.
  bool is_stalled(MemberId voter_id) const;
  // Whether the voter has synced an entry within its stall timeout.
  bool has_synced_recently(MemberId voter_id) const;

 private:
  static constexpr Duration kStallTimeout = std::chrono::seconds(2);
  // A longer sync was a stall, because no write waits for it.
  static constexpr Duration kMaxSyncDuration = std::chrono::seconds(8);
  static constexpr Duration kProbeInterval = std::chrono::milliseconds(250);

  struct Progress {
    paxos::LogIndex durable_index;
    // Only a higher `durable_index` proves a recent sync: a voter reports its old entries again in each ballot.
    paxos::LogIndex baseline_index;
    Duration wait_start_time;  // For the next sync.
    Duration sync_time = paxos::kDistantPast;
  };

  // kStallTimeout plus the duration of the voter's last sync.
  Duration get_stall_timeout(MemberId voter_id) const;

  const Context& context_;
  std::map<MemberId, Progress> voters_;
  Duration next_probe_time_{};
  paxos::LogIndex probe_index_ = 0;
};

}  // namespace clustermap::replica

#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>
#include <set>

#include "feed/freshness.h"
#include "feed/held_epochs.h"
#include "records/epoch_state.h"

namespace clustermap::gateway {

// Follows the processes that may be serving as daemons, and the epoch that each has confirmed. A record names only the
// latest process, and not when it went down. Times are on the clock of feed::TimePoint. Does no I/O.
class DaemonProcesses {
 public:
  // The freshness bound and the longest read lease, with a margin for the drift between clocks.
  static constexpr feed::Duration kStopDelay = feed::kMaxFreshAge * 101 / 100;
  // For this long, the answers to its heartbeats let a process serve a stale map. It has the same margin.
  static constexpr feed::Duration kAnswerLifetime = std::chrono::milliseconds(2020);

  // The current state of a process, which all copies of its Process share.
  struct Progress {
    // Only a confirmation by this very process raises it, so a silent relay or a missing session confirms nothing.
    EpochNumber held_epoch = 0;
    EpochNumber boot_epoch = 0;  // 0 unless it is up.
  };

  struct Process {
    DaemonId id = 0;
    std::string instance_id{};
    std::shared_ptr<Progress> progress{};
    bool is_up = false;
    bool may_serve_stale_map = false;
    std::vector<std::string> device_classes{};  // Includes the former ones.
    EpochNumber min_serving_epoch = 0;          // By its records, it serves no earlier map.
    EpochNumber down_epoch = 0;                 // Not before the one that marked it down.
    feed::TimePoint down_time{};
    // Unless 0, this epoch declared it stopped, and it could serve a stale map until `down_time`.
    EpochNumber declaration_epoch = 0;
  };

  // The declarations that processes which serve by peering have stopped, until every up daemon holds them.
  struct PendingDeclarations {
    std::vector<Process> processes;
    EpochNumber snapshot_epoch = 0;  // Unless 0, the epochs up to this one may have replaced or removed others.
    EpochNumber epoch = 0;           // 0 if none is pending. Later ones wait for it, so that they do not delay it.
    std::set<DaemonId> lagging_ids;  // The up daemons that have not confirmed `epoch`.
  };

  // By the previous and the new held epoch of up processes: the earliest boot among them.
  using Confirmations = std::map<std::pair<EpochNumber, EpochNumber>, EpochNumber>;

  // Discards every confirmation, because the snapshot may be of another history.
  void handle_snapshot(const EpochState& state, feed::TimePoint now);
  // `state` includes `delta`.
  void handle_delta(const EpochState& state, const pb::EpochDelta& delta, feed::TimePoint now);
  // Ignores a process that the map has not named.
  Confirmations record_held_epochs(std::span<const feed::HeldEpoch> daemons, feed::TimePoint now);
  // Shortens get_recently_down() to what a barrier needs that starts at `start_time` or later.
  void discard_stopped_processes(feed::TimePoint start_time);

  // The latest process of each daemon that has booted.
  const std::map<DaemonId, Process>& get_latest() const { return latest_; }
  // Oldest first, those that were marked down or declared stopped.
  const std::deque<Process>& get_recently_down() const { return recently_down_; }
  // Processes that went down before this time may be missing from get_recently_down().
  feed::TimePoint get_gap_time() const { return gap_time_; }
  const PendingDeclarations& get_pending_declarations() const { return declarations_; }
  // Changes with any process, held epoch or list of processes.
  uint64_t get_version() const { return version_; }

 private:
  void update_daemon(const EpochState& state, DaemonId id, feed::TimePoint now);
  std::shared_ptr<Progress> find_or_add_progress(DaemonId id, std::string_view instance_id);
  void add_declaration(const Process& process, EpochNumber epoch);
  void update_declarations(feed::TimePoint now);

  std::map<DaemonId, Process> latest_;
  // By the daemon id and the hash of the instance id.
  absl::flat_hash_map<std::pair<DaemonId, uint64_t>, std::shared_ptr<Progress>> progress_index_;
  std::set<DaemonId> undecodable_ids_;
  std::deque<Process> recently_down_;
  feed::TimePoint gap_time_{};
  PendingDeclarations declarations_;
  uint64_t version_ = 0;
};

}  // namespace clustermap::gateway

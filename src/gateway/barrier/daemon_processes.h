#pragma once

#include <deque>
#include <map>
#include <set>

#include "feed/freshness.h"
#include "protocol/relay_control.pb.h"
#include "records/epoch_state.h"

namespace clustermap::gateway {

// Follows the processes that may be serving as daemons. A record names only the latest one, and not when it went down.
// Times are on the clock of feed::TimePoint. Does no I/O.
class DaemonProcesses {
 public:
  // The freshness bound and the longest read lease, with a margin for the drift between clocks.
  static constexpr feed::Duration kStopDelay = feed::kMaxFreshAge * 101 / 100;
  // For this long, the answers to its heartbeats let a process serve a stale map. It has the same margin.
  static constexpr feed::Duration kAnswerLifetime = std::chrono::milliseconds(2020);

  struct Process {
    DaemonId id = 0;
    std::string instance_id{};
    bool is_up = false;
    bool may_serve_stale_map = false;
    std::vector<std::string> device_classes{};  // Includes the former ones.
    EpochNumber down_epoch = 0;                 // Not before the one that marked it down.
    feed::TimePoint down_time{};
    bool is_declared_stopped = false;  // It could serve a stale map until `down_time`.
    EpochNumber declaration_epoch = 0;
  };

  // The marks as lost, replacements and removals of processes that serve by peering, until every up daemon holds them.
  struct PendingDeclarations {
    std::vector<Process> processes;
    EpochNumber snapshot_epoch = 0;  // Unless 0, the epochs up to this one may have replaced or removed others.
    EpochNumber epoch = 0;           // 0 if none is pending. Later ones wait for it, so that they do not delay it.
    std::set<DaemonId> lagging_ids;  // The up daemons that have not confirmed `epoch`.
  };

  void handle_snapshot(const EpochState& state, feed::TimePoint now);
  // `state` includes `delta`.
  void handle_delta(const EpochState& state, const pb::EpochDelta& delta, feed::TimePoint now);
  // `answer` is to a query with any `barrier_epoch`.
  void record_held_epochs(const pb::RelayAnswer& answer, feed::TimePoint now);

  // The latest process of each daemon that has booted.
  const std::map<DaemonId, Process>& get_latest() const { return latest_; }
  // Oldest first, those that were marked down or lost, replaced or removed within at least the last kStopDelay.
  const std::deque<Process>& get_recently_down() const { return recently_down_; }
  // Processes that went down before this time may be missing from get_recently_down().
  feed::TimePoint get_gap_time() const { return gap_time_; }
  const PendingDeclarations& get_pending_declarations() const { return declarations_; }

 private:
  void update_daemon(const EpochState& state, DaemonId id, feed::TimePoint now);
  void add_declaration(const Process& process, EpochNumber epoch);
  void update_declarations(feed::TimePoint now);

  std::map<DaemonId, Process> latest_;
  std::set<DaemonId> undecodable_ids_;
  std::deque<Process> recently_down_;
  feed::TimePoint gap_time_{};
  PendingDeclarations declarations_;
};

}  // namespace clustermap::gateway

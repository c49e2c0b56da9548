#pragma once

#include <list>

#include "base/generation.h"
#include "gateway/barrier/held_epoch_poller.h"
#include "gateway/barrier/peering_checks.h"
#include "gateway/queries/controller_queries.h"

namespace clustermap::gateway {

// The barriers that wait on this gateway. They share the polls of the relays, the queries to the controller and one
// pass over the daemons, so that each costs a few comparisons.
class BarrierTable {
 public:
  struct Outcome {
    std::string obstacle;  // Empty if the barrier is reached.
    std::vector<DaemonId> pending_ids;
    std::vector<DaemonId> stopping_ids;
    std::vector<PeeringChecks::UnpeeredPgs::Pg> pending_pgs;
  };
  using OutcomeHandler = std::function<void(const Outcome&)>;

  BarrierTable(net::EventLoop& loop, ReplicaClient& replica, ControllerQueries& controller);

  // Calls `on_outcome` once, from the event loop. `epoch` must be of the history of the replica's state.
  void add_barrier(EpochNumber epoch, BarrierScope scope, feed::Duration timeout, OutcomeHandler on_outcome);

  void handle_snapshot();
  void handle_delta(const pb::EpochDelta& delta);
  void handle_answer(const pb::RoutedMessage::Address& source, const pb::RelayAnswer& answer);

 private:
  struct Entry {
    Barrier barrier;
    BarrierScope scope;
    feed::TimePoint deadline;
    OutcomeHandler on_outcome;
    PeeringChecks::Check peering{};
    bool may_be_lost = false;  // A restore may have discarded its epoch.
  };
  enum class Obstacle : uint8_t { kNone, kRestore, kDaemons, kPeering, kLease, kDeclaration, kStopDelay };

  void schedule_update(feed::TimePoint time = {});
  void update_barriers();
  Obstacle find_obstacle(Entry& entry, const ProcessSummary& summary, feed::TimePoint now);
  Outcome make_outcome(const Entry& entry, Obstacle obstacle, const ProcessSummary& summary) const;
  void poll_relays(const ProcessSummary& summary, feed::TimePoint now);
  void refresh_held_epochs();

  ReplicaClient& replica_;
  DaemonProcesses processes_;
  std::optional<ProcessSummary> summary_;
  GrantHistory grants_;
  HeldEpochPoller poller_;
  PeeringChecks peering_checks_;
  Generation generation_{};
  std::list<Entry> entries_;  // Oldest first.
  net::Timer update_timer_;
  feed::TimePoint update_time_{};      // Of `update_timer_`.
  feed::TimePoint min_update_time_{};  // Limits the updates to a share of the event loop's time.
  net::Timer refresh_timer_;
};

}  // namespace clustermap::gateway

#include "gateway/barrier/barrier_table.h"

#include <fmt/format.h>

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

// The resolution of timeouts and of the stop delay.
constexpr feed::Duration kUpdateInterval = 20ms;
constexpr feed::Duration kMaxPollInterval = 160ms;
// Under `nodown`, a failed daemon keeps a declaration pending indefinitely.
constexpr feed::Duration kMaxDeclarationPollInterval = 1s;
constexpr feed::Duration kRefreshInterval = 10s;
// After an update, the next waits this many times its duration.
constexpr int kIdleTimeFactor = 2;

std::string describe_unpeered_pgs(const std::optional<PeeringChecks::UnpeeredPgs>& pgs) {
  if (!pgs || pgs->first_pgs().empty()) return "the leader's controller has not answered which PGs have peered";
  return fmt::format(
      "PG {} of pool {} ({} PGs in all) has not peered, so down daemons may still serve it; start them, or make sure "
      "that they have stopped and run `clustermapctl daemon confirm-stopped`",
      pgs->first_pgs(0).pg(), pgs->first_pgs(0).pool(), pgs->count());
}

}  // namespace

BarrierTable::BarrierTable(net::EventLoop& loop, ReplicaClient& replica, ControllerQueries& controller)
    : replica_(replica),
      grants_(std::bind_front(&ReplicaClient::send_request, &replica)),
      poller_(replica),
      peering_checks_(grants_, std::bind_front(&ControllerQueries::start_query, &controller),
                      [this] { schedule_update(); }),
      update_timer_(loop),
      refresh_timer_(loop) {
  refresh_timer_.start_periodic(kRefreshInterval, [this] { refresh_held_epochs(); });
}

void BarrierTable::add_barrier(EpochNumber epoch, BarrierScope scope, feed::Duration timeout,
                               OutcomeHandler on_outcome) {
  const feed::TimePoint now = os::BootClock::now();
  entries_.push_back(
      {{epoch, replica_.get_state().epoch, now}, std::move(scope), now + timeout, std::move(on_outcome)});
  schedule_update();
}

void BarrierTable::handle_snapshot() {
  const EpochState& state = replica_.get_state();
  poller_.discard_pending_answers();
  processes_.handle_snapshot(state, os::BootClock::now());
  grants_.handle_snapshot(state);
  if (std::exchange(generation_, read_generation(state.records)) != read_generation(state.records)) {
    for (Entry& entry : entries_) entry.may_be_lost = true;
  }
  schedule_update();
}

void BarrierTable::handle_delta(const pb::EpochDelta& delta) {
  const EpochState& state = replica_.get_state();
  const feed::TimePoint now = os::BootClock::now();
  const EpochNumber declaration_epoch = processes_.get_pending_declarations().epoch;
  processes_.discard_stopped_processes(entries_.empty() ? now : entries_.front().barrier.get_start_time());
  processes_.handle_delta(state, delta, now);
  grants_.handle_delta(state, delta);
  generation_ = read_generation(state.records);
  if (processes_.get_pending_declarations().epoch != declaration_epoch) schedule_update();
}

void BarrierTable::handle_answer(const pb::RoutedMessage::Address& source, const pb::RelayAnswer& answer) {
  const feed::TimePoint now = os::BootClock::now();
  const auto confirmations = processes_.record_held_epochs(poller_.decode_answer(source, answer), now);
  if (confirmations.empty()) return;
  for (Entry& entry : entries_) entry.barrier.record_confirmations(confirmations, now);
  schedule_update();
}

void BarrierTable::schedule_update(feed::TimePoint time) {
  time = std::max(time, min_update_time_);
  if (update_timer_.is_pending() && update_time_ <= time) return;
  update_time_ = time;
  const feed::TimePoint now = os::BootClock::now();
  update_timer_.start_once(std::max(time, now) - now, [this] { update_barriers(); });
}

void BarrierTable::update_barriers() {
  if (entries_.empty() && processes_.get_pending_declarations().epoch == 0) return;
  const feed::TimePoint now = os::BootClock::now();
  if (!summary_ || summary_->version != processes_.get_version()) summary_.emplace(processes_);
  const ProcessSummary& summary = *summary_;
  // Daemons that the restored map lacks or shows as down may still serve, and another restore may replace this one.
  const bool is_map_restoring = is_restoring(replica_.get_state().records);
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const Obstacle obstacle =
        is_map_restoring || entry->may_be_lost ? Obstacle::kRestore : find_obstacle(*entry, summary, now);
    if (obstacle != Obstacle::kNone && now < entry->deadline) {
      ++entry;
      continue;
    }
    entry->on_outcome(make_outcome(*entry, obstacle, summary));
    entry = entries_.erase(entry);
  }
  const feed::TimePoint end_time = os::BootClock::now();
  min_update_time_ = end_time + std::min<feed::Duration>(kIdleTimeFactor * (end_time - now), 5 * kUpdateInterval);
  peering_checks_.send_queries(summary, replica_.get_state().records);
  poll_relays(summary, end_time);
  if (!entries_.empty()) schedule_update(end_time + kUpdateInterval);
}

BarrierTable::Obstacle BarrierTable::find_obstacle(Entry& entry, const ProcessSummary& summary, feed::TimePoint now) {
  Barrier& barrier = entry.barrier;
  if (barrier.has_pending_daemons(summary)) return Obstacle::kDaemons;
  peering_checks_.update_check(entry.peering, barrier, entry.scope, summary, now);
  if (!entry.peering.result || entry.peering.result->count() > 0) return Obstacle::kPeering;
  barrier.record_peering(summary, replica_.get_state().epoch);
  if (entry.peering.result->has_leased_pg() && now < barrier.get_lease_expiry_time()) return Obstacle::kLease;
  if (!barrier.list_daemons_without_declaration(summary).empty()) return Obstacle::kDeclaration;
  return now < barrier.get_stop_time(summary) ? Obstacle::kStopDelay : Obstacle::kNone;
}

BarrierTable::Outcome BarrierTable::make_outcome(const Entry& entry, Obstacle obstacle,
                                                 const ProcessSummary& summary) const {
  Outcome outcome{.stopping_ids = entry.barrier.list_stopping_daemons(summary)};
  const std::vector<DaemonId> pending_ids = entry.barrier.list_pending_daemons(summary);
  std::ranges::set_union(pending_ids, entry.barrier.list_daemons_without_declaration(summary),
                         std::back_inserter(outcome.pending_ids));
  switch (obstacle) {
    case Obstacle::kNone:
      break;
    case Obstacle::kRestore:
      outcome.obstacle = entry.may_be_lost ? "the map has a new generation, which may lack that epoch"
                                           : "the cluster feeds no subscriber until `clustermapctl restore finish`";
      break;
    case Obstacle::kDaemons:
      outcome.obstacle = fmt::format("{} up daemons did not confirm it", pending_ids.size());
      break;
    case Obstacle::kPeering:
      outcome.obstacle = describe_unpeered_pgs(entry.peering.result);
      if (const auto& pgs = entry.peering.result)
        outcome.pending_pgs.assign(pgs->first_pgs().begin(), pgs->first_pgs().end());
      break;
    case Obstacle::kLease:
      outcome.obstacle = "a down daemon may serve a PG that has not peered for up to 3 s";
      break;
    case Obstacle::kDeclaration:
      outcome.obstacle = fmt::format("{} up daemons did not confirm epoch {}, which declares a daemon stopped",
                                     outcome.pending_ids.size(), processes_.get_pending_declarations().epoch);
      break;
    case Obstacle::kStopDelay:
      outcome.obstacle = "a process that was just marked down or replaced may serve for up to 3 s";
      break;
  }
  return outcome;
}

// A pending declaration is polled without any barrier, so that a later one knows since when the daemons hold it.
void BarrierTable::poll_relays(const ProcessSummary& summary, feed::TimePoint now) {
  const EpochNumber declaration_epoch = processes_.get_pending_declarations().epoch;
  EpochNumber oldest_epoch = declaration_epoch == 0 ? EpochNumber(UINT64_MAX) : declaration_epoch;
  EpochNumber newest_epoch = declaration_epoch;
  for (const Entry& entry : entries_) {
    newest_epoch = std::max(newest_epoch, entry.barrier.get_epoch());
    if (entry.barrier.has_pending_daemons(summary)) oldest_epoch = std::min(oldest_epoch, entry.barrier.get_epoch());
  }
  if (newest_epoch == 0) return;
  schedule_update(
      poller_.poll_relays({.oldest_epoch = std::min(oldest_epoch, newest_epoch),
                           .newest_epoch = newest_epoch,
                           .max_interval = entries_.empty() ? kMaxDeclarationPollInterval : kMaxPollInterval,
                           .daemon_count = processes_.get_latest().size()},
                          now));
}

// The later the epoch that a process is known to hold when it fails, the fewer past grants count for a client.
void BarrierTable::refresh_held_epochs() {
  const auto& latest = processes_.get_latest();
  const auto serves_by_peering = [](const auto& entry) { return entry.second.may_serve_stale_map; };
  if (!entries_.empty() || !std::ranges::any_of(latest, serves_by_peering)) return;
  const EpochNumber epoch = replica_.get_state().epoch;
  poller_.poll_relays({epoch, epoch, kRefreshInterval / 2, latest.size()}, os::BootClock::now());
}

}  // namespace clustermap::gateway

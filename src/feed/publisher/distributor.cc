#include "feed/publisher/distributor.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;
using Phase = Downstream::Phase;

constexpr size_t kWritesPerSlice = 64;
// The remainder of a slice keeps clients from starving on a relay that its daemons saturate.
constexpr size_t kDaemonWritesPerSlice = 56;
constexpr size_t kStandbyWritesPerSlice = 16;
// Few, because a newer epoch is read only between slices.
constexpr size_t kEarlyWritesPerSlice = 16;
// Writes that are due within this time share one wakeup.
constexpr auto kTimerSlack = 1ms;
// A publisher that is too small to need 5,000 writes per second uses shorter intervals.
constexpr Duration kMaxIntervalPerDownstream = 200us;
// Each announcement wakes the standby's process, and a failover waits for one.
constexpr auto kMinStandbyInterval = 100ms;
constexpr auto kMaxStandbyInterval = 200ms;
constexpr int kLimitedRoundsPerAnnouncement = 8;
constexpr int kEpochsPerRound = 4;
constexpr auto kMaxSealInterval = 10ms;
constexpr size_t kDownstreamsPerLossSampler = 16;
constexpr size_t kBacklogBytesPerSlice = 8 * kMaxWriteBytes;
constexpr auto kHeartbeatInterval = 2s;
// A downstream that is served without receiving anything moves to the end of the heartbeat order. This bounds the
// delay.
constexpr auto kMaxHeartbeatDelay = 250ms;
constexpr auto kIntervalCheckPeriod = 40ms;
constexpr Duration kMinAcknowledgementPollInterval = 1ms;
// About ten times the cost of polling one downstream.
constexpr Duration kAcknowledgementPollIntervalPerDownstream = 5us;
constexpr uint64_t kWritesPerDelaySample = 7;  // A prime, so that the samples rotate through a round.

// Relays are too few to fill a queue, and direct subscribers may delay an acknowledgement by 40 ms.
bool is_remote_agent(const Downstream& downstream) {
  return !downstream.is_local && downstream.identity.kind == Identity::Kind::kAgent;
}

}  // namespace

Distributor::Distributor(PublisherContext& context, FrameSource& frames, MismatchHandler on_hash_mismatch)
    : context_(context),
      frames_(frames),
      on_hash_mismatch_(std::move(on_hash_mismatch)),
      budget_(static_cast<double>(context.settings.write_time_percent) / 100,
              static_cast<double>(context.settings.min_idle_percent) / 100),
      tiers_{Tier{context.settings.daemon_interval, true}, Tier{context.settings.client_interval, true},
             Tier{kMaxStandbyInterval, false}},
      backlog_bucket_(static_cast<double>(context.settings.catch_up_mib_per_second << 20), kBacklogBytesPerSlice) {}

void Distributor::add_to_tier(Downstream& downstream, Downstream::Tier tier) {
  downstream.tier = tier;
  ++get_tier(tier).size;
  if (downstream.is_local && !downstream.is_standby()) budget_.count_local_receivers(1);
}

void Distributor::remove_from_tier(const Downstream& downstream) {
  --get_tier(downstream.tier).size;
  if (downstream.is_local && !downstream.is_standby()) budget_.count_local_receivers(-1);
}

Duration Distributor::estimate_write_interval() const {
  return std::min<Duration>(std::max({budget_.estimate_own_round_time(get_active_count()), budget_.get_min_round_time(),
                                      queue_pacer_.get_round_time()}),
                            context_.settings.client_interval);
}

// A receiver pays for each epoch, so the interval of a machine that is short of CPU may exceed kMaxSealInterval.
Duration Distributor::choose_seal_interval() const {
  const Duration interval = std::min<Duration>(estimate_write_interval() / kEpochsPerRound, kMaxSealInterval);
  if (!is_budget_useful_) return interval;
  return std::max(interval, budget_.get_min_round_time() / kEpochsPerRound);
}

void Distributor::start_round() {
  ++round_;
  for (Tier& tier : tiers_) tier.pending.splice(tier.pending.end(), tier.idle);
  schedule_slice();
}

void Distributor::update_freshness() {
  if (frames_.update_freshness()) start_round();
}

void Distributor::send_frame(Downstream& downstream, Frame frame) {
  downstream.control_frames.push_back(std::move(frame));
  update_freshness();
  serve_downstream(downstream, context_.host.get_time());
  schedule_slice();
}

void Distributor::resume_feed(Downstream& downstream) {
  add_backlog(downstream);
  schedule_slice();
}

void Distributor::request_service(Downstream& downstream) {
  if (downstream.idle_round == round_) resume_feed(downstream);
}

TimePoint Distributor::Tier::get_due_time() const {
  return pending.empty() ? TimePoint::max() : std::max(pending.front().service_time + interval, pacing_time);
}

TimePoint Distributor::get_early_write_time() const {
  return is_budget_useful_ ? std::max(budget_.get_ready_time(), queue_pacer_.get_ready_time()) : TimePoint::max();
}

void Distributor::schedule_slice() {
  TimePoint due_time = check_time_;
  for (const Tier& tier : tiers_) {
    due_time = std::min(due_time, tier.get_due_time());
    if (tier.has_early_writes && !tier.pending.empty()) due_time = std::min(due_time, get_early_write_time());
  }
  if (!unacknowledged_.empty()) due_time = std::min(due_time, acknowledgement_poll_time_);
  if (!backlogged_.empty()) due_time = std::min(due_time, backlog_bucket_.get_ready_time(kMaxWriteBytes));
  const TimePoint now = context_.host.get_time();
  if (due_time < now || frames_.can_start_snapshot_transfer()) due_time = now;
  if (due_time >= slice_time_) return;
  slice_time_ = due_time;
  context_.host.schedule_slice(due_time);
}

void Distributor::run_slice() {
  const TimePoint now = context_.host.get_time();
  update_freshness();
  if (now >= check_time_) check_intervals(now);
  if (now >= acknowledgement_poll_time_) poll_acknowledgements(now);
  auto& [daemons, clients, standbys] = tiers_;
  size_t count = serve_due(daemons, kDaemonWritesPerSlice, now);
  count += serve_due(clients, kWritesPerSlice - count, now);
  if (get_early_write_time() <= now) count += serve_early(std::min(kEarlyWritesPerSlice, kWritesPerSlice - count), now);
  const size_t round_write_count = count;
  queue_pacer_.charge_writes(round_write_count, get_active_count(), now);
  count += serve_due(standbys, kStandbyWritesPerSlice, now);
  if (count > 0) {
    const TimePoint end_time = context_.host.get_time();
    budget_.charge_slice(
        {end_time - now, count, round_write_count, get_active_count(), congestion_control_.get_cost_factor()},
        end_time);
  }
  if (Downstream* downstream = frames_.start_snapshot_transfer(now)) add_backlog(*downstream);
  serve_backlogs();
  slice_time_ = TimePoint::max();
  schedule_slice();
}

size_t Distributor::serve_due(Tier& tier, size_t max_count, TimePoint now) {
  update_interval(tier);
  size_t count = 0;
  for (; count < max_count && tier.get_due_time() <= now + kTimerSlack; ++count) {
    serve_downstream(tier.pending.front(), now);
  }
  if (count == 0) return 0;
  if (congestion_control_.get_slowdown() > 1) context_.counters.slowed_write_count += count;
  const auto write_spacing =
      tier.interval * context_.settings.pacing_percent / (100 * std::max<int64_t>(static_cast<int64_t>(tier.size), 1));
  tier.pacing_time = std::max(tier.pacing_time, now) + write_spacing * static_cast<int64_t>(count);
  return count;
}

size_t Distributor::serve_early(size_t max_count, TimePoint now) {
  size_t count = 0;
  for (Tier* tier = nullptr; count < max_count && (tier = choose_early_tier()) != nullptr;) {
    if (awaits_acknowledgement(tier->pending.front(), now)) {
      unacknowledged_.splice(unacknowledged_.end(), tier->pending, tier->pending.begin());
      continue;
    }
    serve_downstream(tier->pending.front(), now);
    ++count;
  }
  context_.counters.early_write_count += count;
  return count;
}

// Chooses the longest wait. Daemons have priority only through their interval: a shorter round for them would lengthen
// that of the others.
Distributor::Tier* Distributor::choose_early_tier() {
  auto& [daemons, clients, standbys] = tiers_;
  if (daemons.pending.empty()) return clients.pending.empty() ? nullptr : &clients;
  const bool is_client_older =
      !clients.pending.empty() && clients.pending.front().service_time < daemons.pending.front().service_time;
  return is_client_older ? &clients : &daemons;
}

bool Distributor::awaits_acknowledgement(const Downstream& downstream, TimePoint now) {
  return is_remote_agent(downstream) && now < downstream.service_time + get_tier(downstream.tier).interval &&
         context_.host.has_unacknowledged_bytes(downstream);
}

void Distributor::poll_acknowledgements(TimePoint now) {
  SendQueue polled = std::move(unacknowledged_);
  Duration poll_interval{};
  // From the newest, so that the longest wait ends up first in each queue.
  while (!polled.empty()) {
    Downstream& downstream = polled.back();
    polled.pop_back();
    (awaits_acknowledgement(downstream, now) ? unacknowledged_ : get_tier(downstream.tier).pending)
        .push_front(downstream);
    poll_interval += kAcknowledgementPollIntervalPerDownstream;
  }
  acknowledgement_poll_time_ = now + std::max(poll_interval, kMinAcknowledgementPollInterval);
}

void Distributor::update_interval(Tier& tier) const {
  const size_t count = get_active_count();
  const Duration min_round_time = budget_.get_min_round_time();
  const Duration shortened_interval =
      tier.has_early_writes ? std::max(kMaxIntervalPerDownstream * static_cast<int64_t>(count), min_round_time)
                            : std::max<Duration>(kMinStandbyInterval, kLimitedRoundsPerAnnouncement * min_round_time);
  const Duration interval = std::min(tier.configured_interval, shortened_interval);
  tier.interval = std::chrono::duration_cast<Duration>(interval * congestion_control_.get_slowdown());
}

void Distributor::add_backlog(Downstream& downstream) {
  downstream.send_hook.unlink();
  downstream.idle_round = 0;
  const bool has_priority = downstream.tier == Downstream::Tier::kDaemons;
  backlogged_.insert(has_priority ? backlogged_.begin() : backlogged_.end(), downstream);
}

void Distributor::serve_backlogs() {
  if (backlogged_.empty()) return;
  const TimePoint now = context_.host.get_time();
  for (size_t count = 0; count < kWritesPerSlice; ++count) {
    if (backlogged_.empty() || backlog_bucket_.get_ready_time(kMaxWriteBytes) > now) return;
    serve_downstream(backlogged_.front(), now);
    backlog_bucket_.take_tokens(static_cast<double>(buffer_.size()), now);
  }
}

void Distributor::check_intervals(TimePoint now) {
  check_time_ = now + kIntervalCheckPeriod;
  // The little that early writes would gain beyond this is better kept as a reserve.
  is_budget_useful_ = budget_.estimate_own_round_time(get_active_count()) <= context_.settings.client_interval / 2;
  for (Tier& tier : tiers_) {
    while (!tier.idle.empty() && now - tier.idle.front().service_time >= kHeartbeatInterval) {
      tier.idle.front().idle_round = 0;
      tier.pending.splice(tier.pending.end(), tier.idle, tier.idle.begin());
    }
  }
  for (const DownstreamId id : deferred_ids_) {
    Downstream* downstream = context_.find_downstream(id, Phase::kAdmitted);
    if (downstream != nullptr && downstream->nonce != 0) request_service(*downstream);
  }
  deferred_ids_.clear();
  frames_.expire_snapshot_slots(now);
}

void Distributor::serve_downstream(Downstream& downstream, TimePoint now) {
  downstream.send_hook.unlink();
  downstream.idle_round = 0;
  buffer_.clear();
  if (downstream.is_blocked) return;
  if (downstream.phase == Phase::kAdmitted) {
    if (const Status status = frames_.check_cached_hash(downstream); !status) {
      return on_hash_mismatch_(downstream, status.error());
    }
  }
  const bool is_complete = frames_.fill_buffer(downstream, buffer_);
  if (buffer_.empty() && downstream.phase == Phase::kAdmitted && now - downstream.write_time >= kMaxHeartbeatDelay) {
    buffer_ = *frames_.take_heartbeat(downstream);
  }
  downstream.service_time = now;
  if (!buffer_.empty()) write_buffer(downstream, now);
  downstream.has_backlog = !is_complete || downstream.is_blocked;
  if (downstream.is_blocked || downstream.phase == Phase::kClosed) return;
  if (!is_complete) {
    add_backlog(downstream);
  } else if (downstream.phase == Phase::kAdmitted) {
    get_tier(downstream.tier).idle.push_back(downstream);
    downstream.idle_round = round_;
  } else if (downstream.phase == Phase::kClosing) {
    context_.host.end_output(downstream);
  }
}

void Distributor::write_buffer(Downstream& downstream, TimePoint now) {
  // Longer intervals would not prevent the retransmissions of a handshake or a snapshot.
  if (downstream.id % kDownstreamsPerLossSampler == 0 && downstream.phase == Phase::kAdmitted) {
    const std::optional<bool> was_lost = context_.host.sample_loss(downstream, now - downstream.write_time);
    if (was_lost && !downstream.has_backlog) congestion_control_.add_sample(*was_lost, now);
  }
  if (context_.counters.write_count % kWritesPerDelaySample == 0 && is_remote_agent(downstream)) {
    queue_pacer_.add_sample(context_.host.measure_queueing_delay(downstream));
  }
  downstream.write_time = now;
  ++context_.counters.write_count;
  context_.counters.sent_bytes += buffer_.size();
  context_.host.write_bytes(downstream, buffer_);
}

}  // namespace clustermap::feed

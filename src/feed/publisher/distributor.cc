#include "feed/publisher/distributor.h"

#include "base/prefetch.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;
using Phase = Downstream::Phase;

constexpr size_t kWritesPerSlice = 64;
// A timer's wakeup costs as much as several writes, so at least this many share one.
constexpr size_t kMinWritesPerSlice = 16;
// A newer epoch is read only between slices, so these stay at their minimum while rounds are short.
constexpr Duration kMaxShortRound = 10ms;
// Writes that are due within this time share one wakeup too.
constexpr Duration kTimerSlack = 1ms;
// The rest of the interval is a reserve for late timers.
constexpr int kPacingPercent = 75;
// The fields of a downstream and of its socket that a write reads.
constexpr size_t kPrefetchedBytes = 640;
// Each announcement wakes the standby's process, and a failover waits for one.
constexpr Duration kMinStandbyInterval = 100ms;
constexpr Duration kMaxStandbyInterval = 200ms;
constexpr int kRoundsPerAnnouncement = 8;
constexpr size_t kBacklogBytesPerSlice = 8 * kMaxWriteBytes;
constexpr auto kHeartbeatInterval = 2s;
// A downstream that is served without receiving anything moves to the end of the heartbeat order. This bounds the
// delay.
constexpr auto kMaxHeartbeatDelay = 250ms;
constexpr auto kIntervalCheckPeriod = 40ms;

}  // namespace

Distributor::Distributor(PublisherContext& context, FrameSource& frames, MismatchHandler on_hash_mismatch)
    : context_(context),
      frames_(frames),
      on_hash_mismatch_(std::move(on_hash_mismatch)),
      rounds_(context.settings),
      monitor_(context, rounds_),
      backlog_bucket_(static_cast<double>(context.settings.catch_up_mib_per_second << 20), kBacklogBytesPerSlice) {}

Distributor::Tier& Distributor::get_tier(const Downstream& downstream) {
  if (downstream.filter && downstream.tier == Downstream::Tier::kClients) return tiers_[kFilteredClientsIndex];
  if (downstream.filter && downstream.is_mirror()) return tiers_[kFilteredMirrorsIndex];
  return tiers_[static_cast<size_t>(downstream.tier)];
}

size_t Distributor::get_tier_size(Downstream::Tier tier) const {
  const size_t size = tiers_[static_cast<size_t>(tier)].size;
  if (tier == Downstream::Tier::kClients) return size + tiers_[kFilteredClientsIndex].size;
  return tier == Downstream::Tier::kMirrors ? size + tiers_[kFilteredMirrorsIndex].size : size;
}

// The rounds of filtered feeds start at multiples of the interval in Unix time, and those of filtered mirrors halfway
// between. An agent with two relays therefore waits for only half of the interval, if their clocks agree.
Duration Distributor::compute_slot_delay(const Tier& tier) const {
  const std::chrono::milliseconds interval = context_.settings.filtered_interval;
  if (&tier < &tiers_[kFilteredClientsIndex] || interval == 0ms) return {};
  const std::chrono::milliseconds phase = &tier == &tiers_[kFilteredMirrorsIndex] ? interval / 2 : 0ms;
  return interval - (std::chrono::milliseconds(context_.host.get_unix_time_ms()) + phase) % interval;
}

void Distributor::add_to_tier(Downstream& downstream, Downstream::Tier tier) {
  downstream.tier = tier;
  ++get_tier(downstream).size;
  if (!downstream.is_standby()) monitor_.add_downstream(downstream);
}

void Distributor::remove_from_tier(Downstream& downstream) {
  --get_tier(downstream).size;
  if (!downstream.is_standby()) monitor_.remove_downstream(downstream);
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
  if (pending.empty()) return TimePoint::max();
  return is_round_open() ? pacing_time : start_time + std::max(interval, slot_delay);
}

void Distributor::schedule_slice() {
  TimePoint due_time = check_time_;
  for (const Tier& tier : tiers_) due_time = std::min(due_time, tier.get_due_time());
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
  auto& [daemons, clients, mirrors, standbys, filtered_clients, filtered_mirrors] = tiers_;
  const size_t max_count = clients.interval <= kMaxShortRound ? kMinWritesPerSlice : kWritesPerSlice;
  // The remainder of a slice keeps clients from starving on a relay that its daemons saturate.
  size_t count = serve_due(daemons, max_count * 7 / 8, now);
  count += serve_due(clients, max_count - count, now);
  serve_due(filtered_clients, max_count, now);
  serve_due(mirrors, std::max<size_t>(max_count - count, 1), now);
  serve_due(filtered_mirrors, kMinWritesPerSlice, now);
  serve_due(standbys, kMinWritesPerSlice, now);
  if (Downstream* downstream = frames_.start_snapshot_transfer(now)) add_backlog(*downstream);
  serve_backlogs();
  slice_time_ = TimePoint::max();
  schedule_slice();
}

size_t Distributor::serve_due(Tier& tier, size_t max_count, TimePoint now) {
  if (tier.get_due_time() > now) return 0;
  if (!tier.is_round_open()) {
    tier.start_time = tier.pacing_time = now;
    tier.slot_delay = compute_slot_delay(tier);
  }
  tier.pacing_time = std::max(tier.pacing_time, now - kTimerSlack);
  size_t count = 0;
  for (; count < max_count && tier.is_round_open(); ++count) {
    if (count >= kMinWritesPerSlice && tier.pacing_time > now + kTimerSlack) break;
    if (const auto next = std::next(tier.pending.begin()); next != tier.pending.end()) {
      prefetch_bytes(&next->send_hook, kPrefetchedBytes);
    }
    serve_downstream(tier.pending.front(), now);
    tier.pacing_time += tier.write_spacing;
  }
  return count;
}

// A round beyond `client_interval` stretches the interval of daemons in proportion. Mirrors get a smaller
// share of each longer round: subscribers ask for them when their feeds are late, which must not double an overload.
void Distributor::update_intervals() {
  auto& [daemons, clients, mirrors, standbys, filtered_clients, filtered_mirrors] = tiers_;
  clients.interval = rounds_.get_round_time();
  const double stretch =
      std::max(1.0, 1.0 * clients.interval / std::max<Duration>(context_.settings.client_interval, 1ms));
  const auto stretch_interval = [stretch](Duration interval) {
    return std::chrono::duration_cast<Duration>(interval * stretch);
  };
  daemons.interval = std::min(clients.interval, stretch_interval(context_.settings.daemon_interval));
  const auto limit_standby_interval = [&clients = clients](auto interval) {
    return std::max(clients.interval, std::min(std::chrono::duration_cast<Duration>(interval), kMaxStandbyInterval));
  };
  mirrors.interval = limit_standby_interval(clients.interval * (1.0 * clients.interval / kMaxShortRound));
  standbys.interval = limit_standby_interval(std::max(kRoundsPerAnnouncement * clients.interval, kMinStandbyInterval));
  filtered_clients.interval = clients.interval;
  filtered_mirrors.interval = mirrors.interval;
  for (Tier& tier : tiers_) {
    tier.write_spacing = tier.interval * kPacingPercent / (100 * std::max<int64_t>(static_cast<int64_t>(tier.size), 1));
  }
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
  monitor_.sample_overdue_probes(now);
  rounds_.update_round_time();
  update_intervals();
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
  const EpochNumber previous_epoch = downstream.sent_epoch;
  const bool is_complete = frames_.fill_buffer(downstream, buffer_);
  if (buffer_.empty() && downstream.phase == Phase::kAdmitted && now - downstream.write_time >= kMaxHeartbeatDelay) {
    buffer_ = *frames_.take_heartbeat(downstream);
  }
  downstream.service_time = now;
  const bool is_in_rounds = downstream.phase == Phase::kAdmitted && !downstream.is_standby();
  if (!buffer_.empty() && is_in_rounds) {
    Frame probe = monitor_.take_probe(downstream, previous_epoch, !is_complete, now);
    if (probe && is_complete) buffer_ += *probe;
    // An incomplete write may end within a frame.
    if (probe && !is_complete) downstream.control_frames.push_back(std::move(probe));
  }
  if (!buffer_.empty()) write_buffer(downstream, now);
  if (downstream.is_blocked || downstream.phase == Phase::kClosed) return;
  if (!is_complete) {
    add_backlog(downstream);
  } else if (downstream.phase == Phase::kAdmitted) {
    get_tier(downstream).idle.push_back(downstream);
    downstream.idle_round = round_;
  } else if (downstream.phase == Phase::kClosing) {
    context_.host.end_output(downstream);
  }
}

void Distributor::write_buffer(Downstream& downstream, TimePoint now) {
  downstream.write_time = now;
  ++context_.counters.write_count;
  context_.counters.sent_bytes += buffer_.size();
  context_.host.write_bytes(downstream, buffer_);
}

}  // namespace clustermap::feed

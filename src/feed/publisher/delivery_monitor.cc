#include "feed/publisher/delivery_monitor.h"

#include <algorithm>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;
using Kind = Identity::Kind;

// Each tier gets about 125 probes per second, in turn.
constexpr Duration kProbeIntervalPerDownstream = 8ms;
constexpr Duration kMinProbeInterval = 50ms;
// Operators see the lag of each agent and relay.
constexpr Duration kMaxForwarderProbeInterval = 1s;
constexpr Duration kOverdueProbeAge = 100ms;
// The latest sample counts as current for this long, or for its own delay.
constexpr Duration kMinSampleLifetime = 200ms;
constexpr Duration kWorstSampleLifetime = 3s;
// The quantiles describe the epochs of this period. An older one was sampled when its probe became overdue.
constexpr Duration kMaxAnswerSampleDelay = 10s;
constexpr int kMeanDelaySampleCount = 16;
constexpr size_t kMaxReceiptTimeCount = 1 << 15;

}  // namespace

void DeliveryMonitor::add_downstream(Downstream& downstream) {
  ++tier_sizes_[static_cast<size_t>(downstream.tier)];
  rounds_.count_downstream(downstream, 1);
  if (downstream.tier == Downstream::Tier::kDaemons) daemon_tier_.push_back(downstream);
}

void DeliveryMonitor::remove_downstream(Downstream& downstream) {
  --tier_sizes_[static_cast<size_t>(downstream.tier)];
  rounds_.count_downstream(downstream, -1);
  downstream.daemon_tier_hook.unlink();
  if (downstream.phase != Downstream::Phase::kAdmitted) downstream.probe_hook.unlink();
}

void DeliveryMonitor::record_epoch(EpochNumber epoch, TimePoint now) {
  if (!receipts_.empty() && receipts_.back().epoch >= epoch) receipts_.clear();
  receipts_.push_back({epoch, now});
  if (receipts_.size() > kMaxReceiptTimeCount) receipts_.pop_front();
}

const DeliveryMonitor::Receipt* DeliveryMonitor::find_receipt(EpochNumber epoch) const {
  if (receipts_.empty() || epoch > receipts_.back().epoch) return nullptr;
  // Most downstreams lack only the newest few epochs.
  const auto newer_count =
      static_cast<ptrdiff_t>(std::min<uint64_t>(receipts_.back().epoch - epoch + 1, receipts_.size()));
  return &*std::ranges::lower_bound(receipts_.end() - newer_count, receipts_.end(), epoch, {}, &Receipt::epoch);
}

// An epoch is not late for the time before the downstream asked for it. Returns TimePoint::max() for a future epoch.
TimePoint DeliveryMonitor::get_receipt_time(const Downstream& downstream, EpochNumber epoch) const {
  const Receipt* receipt = find_receipt(epoch);
  return receipt != nullptr ? std::max(receipt->time, downstream.cursor_time) : TimePoint::max();
}

Duration DeliveryMonitor::get_probe_interval(const Downstream& downstream) const {
  const int64_t tier_size = tier_sizes_[static_cast<size_t>(downstream.tier)];
  const Duration interval = std::max(kMinProbeInterval, kProbeIntervalPerDownstream * tier_size);
  return downstream.identity.is_forwarder() ? std::min(interval, kMaxForwarderProbeInterval) : interval;
}

Frame DeliveryMonitor::take_probe(Downstream& downstream, EpochNumber previous_epoch, bool has_backlog, TimePoint now) {
  DeliveryState& state = downstream.delivery;
  if (!state.is_reported || state.reported_epoch >= downstream.sent_epoch || downstream.probe_hook.is_linked()) {
    return nullptr;
  }
  // Only answers show the controller that daemons with a backlog are slow, not stalled. The catch-up after a connection
  // is no such backlog.
  if (has_backlog && (downstream.tier != Downstream::Tier::kDaemons || state.answer_time == TimePoint() ||
                      previous_epoch >= downstream.sent_epoch)) {
    return nullptr;
  }
  // Each downstream has its own phase, so that the probes are spread evenly over time and over a round.
  const Duration interval = get_probe_interval(downstream);
  const Duration phase = interval * static_cast<int64_t>(downstream.id * 157 % 256) / 256;
  const auto get_period_index = [&](TimePoint time) { return (time.time_since_epoch() + phase) / interval; };
  if (get_period_index(now) == get_period_index(state.probe_time)) return nullptr;
  if (!downstream.identity.is_forwarder() && !subscriber_probe_bucket_.try_take_tokens(1, now)) return nullptr;

  static const Frame probe = [] {
    pb::RelayEvent event;
    event.set_report_delivery(true);
    return encode_event(event);
  }();
  probed_.push_back(downstream);
  state.probe_time = state.sample_time = now;
  state.probed_epoch = downstream.sent_epoch;
  state.is_overdue = false;
  state.is_probe_in_backlog = has_backlog;
  state.receipt_times.reset();
  if (previous_epoch >= downstream.sent_epoch) return probe;
  const EpochNumber sampled_epoch = downstream.sent_epoch - ++probe_count_ % (downstream.sent_epoch - previous_epoch);
  state.receipt_times.emplace(get_receipt_time(downstream, previous_epoch + 1),
                              get_receipt_time(downstream, sampled_epoch));
  return probe;
}

void DeliveryMonitor::handle_report(Downstream& downstream, EpochNumber epoch, TimePoint now) {
  if (!downstream.probe_hook.is_linked()) return;
  downstream.probe_hook.unlink();
  DeliveryState& state = downstream.delivery;
  state.reported_epoch = std::min(epoch, downstream.sent_epoch);
  state.is_failing = epoch < state.probed_epoch;
  if (!state.is_overdue) sample_queueing_delay(downstream, now);
  const Duration delay = now - (state.receipt_times ? state.receipt_times->first : state.probe_time);
  state.answer_time = now;
  state.latest_sample = {delay, now + std::max(delay, kMinSampleLifetime)};
  if (delay >= state.worst_sample.get_delay(now)) state.worst_sample = {delay, now + kWorstSampleLifetime};
  if (!state.receipt_times) return;
  if (!state.is_overdue || delay <= kMaxAnswerSampleDelay) add_to_histogram(downstream, now);
  // The report's way back is no part of the delay of the subscribers below a relay.
  const Duration one_way_delay =
      std::max(now - state.receipt_times->second - context_.host.get_min_round_trip_time(downstream) / 2, Duration());
  state.mean_delay += (one_way_delay - state.mean_delay) / kMeanDelaySampleCount;
}

void DeliveryMonitor::add_subtree_delays(Downstream& relay, const pb::DeliveryStatus& status) {
  // The first status on a connection has the delays that an earlier connection has reported.
  if (!relay.subtree->status.has_delivery()) return;
  histogram_.add_histogram(DelayHistogram(status).subtract_histogram(DelayHistogram(relay.subtree->status.delivery())),
                           relay.delivery.mean_delay);
}

// A stalled downstream gets no further probe, so without these samples it would count less than a prompt one.
// That one is sampled only after a new epoch, so the same holds for each repetition here.
void DeliveryMonitor::sample_overdue_probes(TimePoint now) {
  for (Downstream& downstream : probed_) {
    DeliveryState& state = downstream.delivery;
    if (now < state.probe_time + kOverdueProbeAge) return;
    const bool is_repeated = now >= state.sample_time + std::max(get_probe_interval(downstream), kOverdueProbeAge);
    // A downstream that has stopped is no sign of congestion.
    if ((!std::exchange(state.is_overdue, true) || is_repeated) && now < downstream.request_time + kMaxFreshAge) {
      sample_queueing_delay(downstream, now);
    }
    if (!is_repeated) continue;
    const TimePoint previous_time = std::exchange(state.sample_time, now);
    const bool has_new_epoch = !receipts_.empty() && receipts_.back().time > previous_time;
    if (state.receipt_times && (previous_time == state.probe_time || has_new_epoch)) add_to_histogram(downstream, now);
  }
}

void DeliveryMonitor::sample_queueing_delay(const Downstream& downstream, TimePoint now) {
  // Backlogs are written outside the rounds.
  if (downstream.delivery.is_probe_in_backlog) return;
  rounds_.add_sample(now - downstream.delivery.probe_time - context_.host.get_min_round_trip_time(downstream));
}

// A sample stands for the downstream's subscribers during one probe interval. A relay reports those below it.
void DeliveryMonitor::add_to_histogram(const Downstream& downstream, TimePoint now) {
  if (downstream.identity.kind == Kind::kRelay || downstream.is_standby()) return;
  const uint64_t weight =
      std::max<size_t>(downstream.sessions.size(), 1) * (get_probe_interval(downstream) / kMinProbeInterval);
  histogram_.add_delay(now - downstream.delivery.receipt_times->second, weight);
}

Duration DeliveryMonitor::get_current_delay(const Downstream& downstream, TimePoint now) const {
  const DeliveryState& state = downstream.delivery;
  TimePoint oldest_time = std::min(now, get_receipt_time(downstream, downstream.sent_epoch + 1));
  if (downstream.probe_hook.is_linked()) {
    oldest_time = std::min(oldest_time, state.receipt_times ? state.receipt_times->first : state.probe_time);
  }
  // A long delay is not renewed while no epoch follows.
  if (!downstream.probe_hook.is_linked() && now >= state.answer_time + kWorstSampleLifetime) return now - oldest_time;
  return std::max(now - oldest_time, state.latest_sample.get_delay(now));
}

Duration DeliveryMonitor::get_lag(const Downstream& downstream, TimePoint now) const {
  return std::max(get_current_delay(downstream, now), downstream.delivery.worst_sample.get_delay(now));
}

}  // namespace clustermap::feed

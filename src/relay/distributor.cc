#include "relay/distributor.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

namespace clustermap::relay {
namespace {

using namespace std::chrono_literals;
using Phase = Subscriber::Phase;

constexpr size_t kMaxWriteBytes = 64 << 10;
constexpr size_t kWritesPerSlice = 64;
// The remainder of a slice keeps clients from starving on a relay that its daemons saturate.
constexpr size_t kDaemonWritesPerSlice = 56;
// Writes that are due within this time share one wakeup.
constexpr auto kTimerSlack = 1ms;
// A tier that is too small to need 5,000 writes per second gets a shorter interval.
constexpr net::Clock::duration kMaxIntervalPerSubscriber = 200us;
constexpr size_t kSubscribersPerLossSampler = 16;
constexpr size_t kBacklogBytesPerSlice = 8 * kMaxWriteBytes;
constexpr size_t kMaxSnapshotTransfers = 16;
// A transfer that takes longer continues without counting towards the limit, so slow readers cannot block others.
constexpr auto kSnapshotSlotDuration = 250ms;
constexpr auto kHeartbeatInterval = 2s;
// A subscriber that is served without receiving anything moves to the end of the heartbeat order. This bounds the
// delay.
constexpr auto kMaxHeartbeatDelay = 250ms;
constexpr auto kIntervalCheckPeriod = 50ms;

}  // namespace

Distributor::Distributor(net::EventLoop& loop, const Settings& settings, Counters& counters,
                         ConnectionTable& connections, const SubscriberIndex& index, EpochHistory& history,
                         SnapshotCache& snapshots)
    : settings_(settings),
      counters_(counters),
      connections_(connections),
      index_(index),
      history_(history),
      snapshots_(snapshots),
      compressor_(history),
      daemons_{settings.daemon_interval},
      clients_{settings.client_interval},
      backlog_bucket_(settings.catch_up_bytes_per_second, kBacklogBytesPerSlice),
      slice_timer_(loop),
      interval_timer_(loop) {
  interval_timer_.start_periodic(kIntervalCheckPeriod, [this] { check_intervals(); });
}

void Distributor::start_feed(Subscriber& subscriber) {
  connections_.mark_admitted(subscriber);
  subscriber.samples_loss = subscriber.id % kSubscribersPerLossSampler == 0;
  send_frame(subscriber, take_heartbeat(subscriber));
}

void Distributor::publish_epoch() {
  heartbeat_.reset();
  for (Tier* tier : {&daemons_, &clients_}) tier->pending.splice(tier->pending.end(), tier->idle);
  schedule_slice();
}

void Distributor::set_stale(bool is_stale) {
  if (std::exchange(is_stale_, is_stale) != is_stale) publish_epoch();
}

void Distributor::set_history_loading(bool is_loading) {
  is_history_loading_ = is_loading;
  schedule_slice();
}

void Distributor::send_frame(Subscriber& subscriber, Frame frame) {
  subscriber.control_frames.push_back(std::move(frame));
  serve_subscriber(subscriber, net::Clock::now());
  schedule_slice();
}

void Distributor::resume_feed(Subscriber& subscriber) {
  add_backlog(subscriber);
  schedule_slice();
}

void Distributor::request_held_epoch(Subscriber& daemon) {
  daemon.needs_held_epoch_request = true;
  daemons_.pending.splice(daemons_.pending.end(), daemons_.idle);
  schedule_slice();
}

void Distributor::disconnect_subscriber(Subscriber& subscriber, const Error& reason) {
  if (subscriber.phase < Phase::kClosing) send_frame(subscriber, start_disconnect(subscriber, reason));
}

TimePoint Distributor::Tier::get_due_time() const {
  return pending.empty() ? TimePoint::max() : std::max(pending.front().service_time + interval, pacing_time);
}

void Distributor::schedule_slice() {
  const TimePoint now = net::Clock::now();
  TimePoint due_time = std::min(daemons_.get_due_time(), clients_.get_due_time());
  if (!backlogged_.empty()) due_time = std::min(due_time, backlog_bucket_.get_ready_time(kMaxWriteBytes));
  if (due_time < now || can_start_snapshot_transfer()) due_time = now;
  if (due_time >= slice_time_) return;
  slice_time_ = due_time;
  slice_timer_.start_once(due_time - now, [this] { run_slice(); });
}

void Distributor::run_slice() {
  slice_time_ = TimePoint::max();
  const size_t daemon_write_count = serve_tier(daemons_, index_.get_daemon_count(), kDaemonWritesPerSlice);
  serve_tier(clients_, index_.get_subscriber_count() - index_.get_daemon_count(), kWritesPerSlice - daemon_write_count);
  if (can_start_snapshot_transfer()) start_snapshot_transfer();
  serve_backlogs();
  schedule_slice();
}

size_t Distributor::serve_tier(Tier& tier, size_t tier_size, size_t max_count) {
  const TimePoint now = net::Clock::now();
  size_t count = 0;
  for (; count < max_count && tier.get_due_time() <= now + kTimerSlack; ++count) {
    serve_subscriber(tier.pending.front(), now);
  }
  if (count == 0) return 0;
  const double slowdown = congestion_control_.get_slowdown();
  if (slowdown > 1) counters_.slowed_write_count += count;
  const auto subscriber_count = static_cast<int64_t>(tier_size);
  tier.interval = std::chrono::duration_cast<net::Clock::duration>(
      std::min(tier.configured_interval, kMaxIntervalPerSubscriber * subscriber_count) * slowdown);
  const auto write_spacing = tier.interval * settings_.pacing_percent / (100 * subscriber_count);
  tier.pacing_time = std::max(tier.pacing_time, now) + write_spacing * static_cast<int64_t>(count);
  return count;
}

void Distributor::add_backlog(Subscriber& subscriber) {
  subscriber.send_hook.unlink();
  backlogged_.insert(subscriber.is_daemon ? backlogged_.begin() : backlogged_.end(), subscriber);
}

void Distributor::serve_backlogs() {
  const TimePoint now = net::Clock::now();
  for (size_t count = 0; count < kWritesPerSlice; ++count) {
    if (backlogged_.empty() || backlog_bucket_.get_ready_time(kMaxWriteBytes) > now) return;
    serve_subscriber(backlogged_.front(), now);
    backlog_bucket_.take_tokens(static_cast<double>(buffer_.size()), now);
  }
}

bool Distributor::can_start_snapshot_transfer() const {
  return !awaiting_snapshot_.empty() && !is_history_loading_ && snapshot_transfers_.size() < kMaxSnapshotTransfers;
}

void Distributor::start_snapshot_transfer() {
  Subscriber& subscriber = awaiting_snapshot_.front();
  if (find_next_delta(subscriber) == nullptr) {
    subscriber.snapshot_start_time = net::Clock::now();
    subscriber.snapshot_chunk_index = 0;
    subscriber.snapshot = snapshots_.poll_snapshot(subscriber.sections, subscriber.snapshot_start_time);
    if (!subscriber.snapshot) return;
  }
  subscriber.snapshot_hook.unlink();
  if (subscriber.snapshot) snapshot_transfers_.push_back(subscriber);
  resume_feed(subscriber);
}

void Distributor::check_intervals() {
  const TimePoint now = net::Clock::now();
  for (Tier* tier : {&daemons_, &clients_}) {
    while (!tier->idle.empty() && now - tier->idle.front().service_time >= kHeartbeatInterval) {
      tier->pending.splice(tier->pending.end(), tier->idle, tier->idle.begin());
    }
  }
  snapshot_transfers_.remove_if(
      [&](const Subscriber& subscriber) { return now - subscriber.snapshot_start_time >= kSnapshotSlotDuration; });
  schedule_slice();
}

void Distributor::sample_loss(Subscriber& subscriber, TimePoint now) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(subscriber.socket.get_descriptor(), IPPROTO_TCP, TCP_INFO, &info, &size);
  // Without an acknowledgement since the last write, the peer may have failed, which is no sign of congestion.
  if (std::chrono::milliseconds(info.tcpi_last_ack_recv) > now - subscriber.write_time && info.tcpi_unacked > 0) return;
  // A retransmission that the peer reports as a duplicate followed a late acknowledgement, not a loss.
  const int64_t loss_count = int64_t{info.tcpi_total_retrans} - info.tcpi_dsack_dups;
  const std::optional<int64_t> previous_count = std::exchange(subscriber.loss_count, loss_count);
  // Longer intervals would not prevent the retransmissions of a handshake or a snapshot.
  if (subscriber.snapshot) subscriber.loss_count.reset();
  if (previous_count) congestion_control_.add_sample(loss_count > *previous_count, now);
}

void Distributor::serve_subscriber(Subscriber& subscriber, TimePoint now) {
  subscriber.send_hook.unlink();
  buffer_.clear();
  if (subscriber.is_blocked) return;
  const bool is_complete = fill_buffer(subscriber);
  if (buffer_.empty() && subscriber.phase == Phase::kAdmitted && now - subscriber.write_time >= kMaxHeartbeatDelay) {
    buffer_ = *take_heartbeat(subscriber);
  }
  subscriber.service_time = now;
  if (!buffer_.empty()) {
    if (subscriber.samples_loss) sample_loss(subscriber, now);
    subscriber.write_time = now;
    if (!connections_.write_bytes(subscriber, buffer_)) return;
  }
  if (!is_complete) {
    add_backlog(subscriber);
  } else if (subscriber.phase == Phase::kAdmitted) {
    (subscriber.is_daemon ? daemons_ : clients_).idle.push_back(subscriber);
  } else if (subscriber.phase == Phase::kClosing) {
    ::shutdown(subscriber.socket.get_descriptor(), SHUT_WR);
  }
}

bool Distributor::fill_buffer(Subscriber& subscriber) {
  while (buffer_.size() < kMaxWriteBytes) {
    if (!subscriber.partial_frame) {
      subscriber.partial_frame = take_next_frame(subscriber);
      subscriber.partial_frame_offset = 0;
      if (!subscriber.partial_frame) return true;
    }
    const std::string_view frame = *subscriber.partial_frame;
    const std::string_view part = frame.substr(subscriber.partial_frame_offset, kMaxWriteBytes - buffer_.size());
    buffer_.append(part);
    subscriber.partial_frame_offset += part.size();
    if (subscriber.partial_frame_offset == frame.size()) subscriber.partial_frame.reset();
  }
  return false;
}

// A subscriber learns that it is stale before its backlog, and that it is no longer stale after it.
Frame Distributor::take_next_frame(Subscriber& subscriber) {
  if (!subscriber.control_frames.empty()) {
    Frame frame = std::move(subscriber.control_frames.front());
    subscriber.control_frames.erase(subscriber.control_frames.begin());
    return frame;
  }
  if (subscriber.phase != Phase::kAdmitted) return nullptr;
  if (is_stale_ && !subscriber.was_told_stale) return take_heartbeat(subscriber);
  if (subscriber.snapshot) return take_snapshot_chunk(subscriber);
  if (subscriber.needs_hash_check && !check_cached_hash(subscriber)) {
    return start_disconnect(subscriber,
                            {ErrorCode::kHashMismatch,
                             fmt::format("the cached hash of epoch {} is not the cluster's", subscriber.sent_epoch)});
  }
  if (subscriber.sent_epoch < history_.get_newest_epoch()) return take_delta(subscriber);
  if (subscriber.was_told_stale != is_stale_) return take_heartbeat(subscriber);
  if (!std::exchange(subscriber.needs_held_epoch_request, false)) return nullptr;
  pb::RelayEvent event;
  event.set_report_held_epoch(true);
  return encode_event(event);
}

Frame Distributor::take_heartbeat(Subscriber& subscriber) {
  if (!heartbeat_) {
    pb::RelayEvent event;
    event.mutable_heartbeat()->set_epoch(history_.get_newest_epoch());
    event.mutable_heartbeat()->set_stale(is_stale_);
    heartbeat_ = encode_event(event);
  }
  subscriber.was_told_stale = is_stale_;
  return heartbeat_;
}

Frame Distributor::take_snapshot_chunk(Subscriber& subscriber) {
  Frame chunk = subscriber.snapshot->chunks[subscriber.snapshot_chunk_index++];
  if (subscriber.snapshot_chunk_index == subscriber.snapshot->chunks.size()) {
    subscriber.sent_epoch = subscriber.snapshot->epoch;
    subscriber.needs_hash_check = false;
    subscriber.snapshot.reset();
    subscriber.snapshot_hook.unlink();
    ++counters_.sent_snapshot_count;
  }
  return chunk;
}

Frame Distributor::take_delta(Subscriber& subscriber) {
  if (subscriber.snapshot_hook.is_linked()) return nullptr;
  const Frame* frame = find_next_delta(subscriber);
  if (frame == nullptr) {
    awaiting_snapshot_.insert(subscriber.is_daemon ? awaiting_snapshot_.begin() : awaiting_snapshot_.end(), subscriber);
    return nullptr;
  }
  ++subscriber.sent_epoch;
  if (!subscriber.accepts_compression) return *frame;
  const DeltaCompressor::Batch& batch = compressor_.get_batch(subscriber.sent_epoch, subscriber.sections);
  if (!batch.frame) return *frame;
  subscriber.sent_epoch = batch.last_epoch;
  return batch.frame;
}

Frame Distributor::start_disconnect(Subscriber& subscriber, const Error& reason) {
  if (log_bucket_.try_take_tokens(1, net::Clock::now())) {
    spdlog::info("subscriber_disconnected address={} code={} reason={}",
                 map::format_socket_address(subscriber.identity.address), get_name(reason.code), reason.message);
  }
  ++counters_.disconnect_count;
  connections_.mark_closing(subscriber);
  subscriber.control_frames.clear();
  subscriber.snapshot_hook.unlink();
  pb::RelayEvent event;
  event.mutable_disconnect()->set_code(get_name(reason.code));
  event.mutable_disconnect()->set_message(reason.message);
  event.mutable_disconnect()->set_epoch(history_.get_newest_epoch());
  return encode_event(event);
}

// The check is deferred while the cached epoch is outside the history.
bool Distributor::check_cached_hash(Subscriber& subscriber) const {
  const std::string* hash = history_.find_hash(subscriber.sent_epoch);
  subscriber.needs_hash_check = hash == nullptr;
  return hash == nullptr || *hash == subscriber.cached_hash;
}

const Frame* Distributor::find_next_delta(const Subscriber& subscriber) {
  return subscriber.sent_epoch == 0 ? nullptr : history_.find_frame(subscriber.sent_epoch + 1, subscriber.sections);
}

}  // namespace clustermap::relay

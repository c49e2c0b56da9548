#include "feed/publisher/frame_source.h"

#include <fmt/format.h>

#include "protocol/subscriber_handshake.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxSnapshotTransfers = 16;
// A transfer that takes longer continues without counting towards the limit, so slow readers cannot block others.
constexpr auto kSnapshotSlotDuration = 250ms;

Frame take_held_epoch_request(Downstream& downstream) {
  pb::RelayEvent event;
  if (downstream.identity.is_forwarder()) {
    // An earlier epoch would not be counted.
    event.set_barrier_epoch(std::max(*downstream.barrier_epoch, downstream.first_verified_epoch));
  } else {
    event.set_report_held_epoch(true);
  }
  downstream.barrier_epoch.reset();
  return encode_event(event);
}

}  // namespace

bool FrameSource::update_freshness() {
  confirmation_time_ = context_.upstream.get_confirmation_time();
  const bool was_stale = std::exchange(is_stale_, context_.upstream.is_stale());
  return is_stale_ != was_stale;
}

bool FrameSource::is_ahead(const Downstream& downstream) const {
  return downstream.sent_epoch > history_.get_newest_epoch() && confirmation_time_ >= downstream.cursor_time;
}

Status FrameSource::check_cached_hash(Downstream& downstream) const {
  if (!downstream.needs_hash_check || downstream.snapshot) return {};
  const std::string* hash = history_.find_hash(downstream.sent_epoch);
  if (hash == nullptr) return {};
  if (*hash != downstream.cached_hash) {
    return Error{ErrorCode::kHashMismatch,
                 fmt::format("the cached hash of epoch {} is not the cluster's", downstream.sent_epoch)};
  }
  downstream.needs_hash_check = false;
  downstream.first_verified_epoch = downstream.sent_epoch;
  return {};
}

bool FrameSource::fill_buffer(Downstream& downstream, std::string& buffer) {
  while (buffer.size() < kMaxWriteBytes) {
    if (!downstream.partial_frame) {
      downstream.partial_frame = take_next_frame(downstream);
      downstream.partial_frame_offset = 0;
      if (!downstream.partial_frame) return true;
    }
    const std::string_view frame = *downstream.partial_frame;
    const std::string_view part = frame.substr(downstream.partial_frame_offset, kMaxWriteBytes - buffer.size());
    buffer.append(part);
    downstream.partial_frame_offset += part.size();
    if (downstream.partial_frame_offset == frame.size()) downstream.partial_frame.reset();
  }
  return false;
}

Frame FrameSource::take_next_frame(Downstream& downstream) {
  if (!downstream.control_frames.empty()) {
    Frame frame = std::move(downstream.control_frames.front());
    downstream.control_frames.erase(downstream.control_frames.begin());
    return frame;
  }
  if (downstream.phase != Downstream::Phase::kAdmitted) return nullptr;
  if (downstream.was_told_cannot_confirm != is_stale_) return take_heartbeat(downstream);
  if (downstream.nonce != 0) {
    return make_confirmation(downstream, std::exchange(downstream.nonce, 0), downstream.confirmation_request_time);
  }
  if (downstream.snapshot) return take_snapshot_chunk(downstream);
  if (downstream.filter ? ranges_.lacks_range(downstream) : downstream.sent_epoch < history_.get_newest_epoch()) {
    if (!downstream.is_standby() || (downstream.is_mirror() && can_resume(downstream)))
      return downstream.filter ? take_range(downstream) : take_delta(downstream);
    if (downstream.filter) downstream.filter->needs_all_client_records = true;
    downstream.sent_epoch = history_.get_newest_epoch();
    downstream.needs_hash_check = false;
    return take_heartbeat(downstream);
  }
  return downstream.barrier_epoch ? take_held_epoch_request(downstream) : nullptr;
}

void FrameSource::record_epoch() {
  const TimePoint now = context_.host.get_time();
  recent_epochs_.emplace_back(now, history_.get_newest_epoch());
  for (; recent_epochs_.front().first + kOverdueAge <= now; recent_epochs_.pop_front()) {
    overdue_epoch_ = recent_epochs_.front().second;
  }
}

EpochNumber FrameSource::find_overdue_epoch() const {
  const auto entry = std::ranges::upper_bound(recent_epochs_, context_.host.get_time() - kOverdueAge, {},
                                              &std::pair<TimePoint, EpochNumber>::first);
  return entry == recent_epochs_.begin() ? overdue_epoch_ : std::prev(entry)->second;
}

Frame FrameSource::take_heartbeat(Downstream& downstream) {
  if (std::exchange(heartbeat_epoch_, history_.get_newest_epoch()) != heartbeat_epoch_) heartbeats_ = {};
  if (downstream.is_standby() && !downstream.is_mirror()) downstream.sent_epoch = heartbeat_epoch_;
  downstream.was_told_cannot_confirm = is_stale_;
  Frame& heartbeat = heartbeats_[is_stale_ ? 1 : 0];
  if (!heartbeat) {
    pb::RelayEvent event;
    event.mutable_heartbeat()->set_epoch(heartbeat_epoch_);
    event.mutable_heartbeat()->set_cannot_confirm(is_stale_);
    event.mutable_heartbeat()->set_overdue_epoch(overdue_epoch_);
    heartbeat = encode_event(event);
  }
  return heartbeat;
}

// The age counts back from the request's arrival, so an answer that waits for the next write is no older for it.
Frame FrameSource::make_confirmation(const Downstream& downstream, uint64_t nonce, TimePoint request_time) const {
  pb::RelayEvent event;
  pb::Confirmation& confirmation = *event.mutable_confirmation();
  confirmation.set_nonce(nonce);
  confirmation.set_epoch(history_.get_newest_epoch());
  confirmation.set_hash(*history_.find_hash(history_.get_newest_epoch()));
  if (downstream.clock.has_reading()) confirmation.set_clock_ns(encode_clock_reading(context_.host.get_time()));
  // Without a confirmation after its hello, a downstream may have been fenced before it connected.
  if (confirmation_time_ >= downstream.hello_time) {
    const Duration age = request_time - std::min(request_time, confirmation_time_);
    confirmation.set_age_us(std::chrono::ceil<std::chrono::microseconds>(age).count());
  }
  return encode_event(event);
}

Frame FrameSource::take_snapshot_chunk(Downstream& downstream) {
  if (downstream.snapshot_chunk_index == downstream.snapshot->chunks.size()) return nullptr;
  Frame chunk = downstream.snapshot->chunks[downstream.snapshot_chunk_index++];
  if (downstream.snapshot_chunk_index < downstream.snapshot->chunks.size()) return chunk;
  downstream.snapshot_hook.unlink();
  if (downstream.snapshot->remainder) {
    awaiting_snapshot_.push_back(downstream);
  } else {
    downstream.sent_epoch = downstream.snapshot->epoch;
    if (std::exchange(downstream.needs_hash_check, false)) downstream.first_verified_epoch = downstream.sent_epoch;
    downstream.snapshot.reset();
    if (downstream.filter) downstream.filter->needs_all_client_records = true;
    ++context_.counters.sent_snapshot_count;
  }
  return chunk;
}

// It is of no use once the deltas that follow it have left the history.
Frame FrameSource::take_merged_delta(Downstream& downstream) {
  if (!merged_delta_ || merged_delta_->get_epoch() < history_.get_base_epoch()) return nullptr;
  Frame frame = merged_delta_->find_frame(downstream);
  if (!frame) return nullptr;
  downstream.first_verified_epoch = downstream.sent_epoch = merged_delta_->get_epoch();
  downstream.needs_hash_check = false;
  return frame;
}

Frame FrameSource::take_delta(Downstream& downstream) {
  if (downstream.snapshot_hook.is_linked()) return nullptr;
  const Frame* frame = find_next_delta(downstream);
  if (frame == nullptr) {
    if (Frame merged_frame = take_merged_delta(downstream)) return merged_frame;
    queue_for_snapshot(downstream);
    return nullptr;
  }
  ++downstream.sent_epoch;
  if (!downstream.accepts_compression) return *frame;
  const DeltaCompressor::Batch& batch =
      compressor_.get_batch(downstream.sent_epoch, downstream.sections, downstream.accepts_suffix_reuse);
  if (!batch.frame) return *frame;
  downstream.sent_epoch = batch.last_epoch;
  return batch.frame;
}

Frame FrameSource::take_range(Downstream& downstream) {
  if (downstream.snapshot_hook.is_linked()) return nullptr;
  if (ranges_.can_send_range(downstream)) return ranges_.take_range(downstream);
  queue_for_snapshot(downstream);
  return nullptr;
}

void FrameSource::queue_for_snapshot(Downstream& downstream) {
  const bool has_priority = downstream.identity.kind != Identity::Kind::kClient;
  awaiting_snapshot_.insert(has_priority ? awaiting_snapshot_.begin() : awaiting_snapshot_.end(), downstream);
}

bool FrameSource::can_resume(const Downstream& downstream) {
  return downstream.filter ? ranges_.can_send_range(downstream) : find_next_delta(downstream) != nullptr;
}

const Frame* FrameSource::find_next_delta(const Downstream& downstream) {
  if (downstream.sent_epoch == 0) return nullptr;
  return history_.find_frame(downstream.sent_epoch + 1, downstream.sections, downstream.accepts_suffix_reuse);
}

void FrameSource::start_history_loading() {
  is_history_loading_ = true;
  snapshots_.clear_snapshots();
  recent_epochs_.clear();
  overdue_epoch_ = 0;
}

bool FrameSource::can_start_snapshot_transfer() const {
  return !awaiting_snapshot_.empty() && !is_history_loading_ && snapshot_transfers_.size() < kMaxSnapshotTransfers &&
         snapshots_.can_poll_snapshot(context_.host.get_time());
}

Downstream* FrameSource::start_snapshot_transfer(TimePoint now) {
  if (!can_start_snapshot_transfer()) return nullptr;
  Downstream& downstream = awaiting_snapshot_.front();
  downstream.snapshot_start_time = now;
  downstream.snapshot_chunk_index = 0;
  const SectionMask sections = downstream.filter ? SnapshotCache::kCommonRecords : downstream.sections;
  if (downstream.snapshot) {
    downstream.snapshot = snapshots_.continue_snapshot(*downstream.snapshot, sections, now);
    // It starts again from the front of the queue.
    if (!downstream.snapshot) return nullptr;
    downstream.snapshot_hook.unlink();
    return &downstream;
  }
  if (!can_resume(downstream)) {
    downstream.snapshot = snapshots_.poll_snapshot(context_.upstream.get_state(), sections, now);
    if (!downstream.snapshot) return nullptr;
    downloading_ids_.insert(downstream.id);
    retain_download_deltas();
  }
  downstream.snapshot_hook.unlink();
  if (downstream.snapshot) snapshot_transfers_.push_back(downstream);
  return &downstream;
}

void FrameSource::expire_snapshot_slots(TimePoint now) {
  snapshot_transfers_.remove_if(
      [&](const Downstream& downstream) { return now - downstream.snapshot_start_time >= kSnapshotSlotDuration; });
  snapshots_.release_unused_snapshots(now);
  retain_download_deltas();
}

// Without the deltas that arrive during its download, a downstream would need another snapshot, and so on forever.
// Deltas as large as the map suffice for every downstream that reads faster than the map changes.
void FrameSource::retain_download_deltas() {
  EpochNumber oldest_epoch = history_.get_newest_epoch();
  std::erase_if(downloading_ids_, [&](DownstreamId id) {
    const Downstream* downstream = context_.find_downstream(id, Downstream::Phase::kAdmitted);
    if (downstream == nullptr) return true;
    const EpochNumber epoch = downstream->snapshot ? downstream->snapshot->epoch : downstream->sent_epoch;
    if (epoch < history_.get_base_epoch()) return true;
    oldest_epoch = std::min(oldest_epoch, epoch);
    return !downstream->snapshot && epoch >= history_.get_newest_epoch();
  });
  history_.retain_deltas(oldest_epoch,
                         downloading_ids_.empty() ? 0 : context_.upstream.get_state().records.get_byte_count());
}

}  // namespace clustermap::feed

#include "feed/publisher/snapshot_cache.h"

#include "protocol/quarantine.h"

namespace clustermap::feed {
namespace {

// A new snapshot is used whatever has changed during its encoding; otherwise a high command rate would starve it.
constexpr std::chrono::seconds kMinReuseDuration(1);
constexpr std::chrono::seconds kQuarantineRetryInterval(1);
constexpr size_t kMinSnapshotToDeltaRatio = 4;

}  // namespace

std::shared_ptr<const Snapshot> SnapshotCache::poll_snapshot(const EpochState& state, SectionMask sections,
                                                             TimePoint now) try {
  Entry& entry = entries_[sections];
  if (!is_reusable(entry, now)) {
    entry.snapshot = std::make_shared<Snapshot>(Snapshot{.epoch = state.epoch});
    entry.encoder.emplace(state, sections);
    ++counters_.encoded_snapshot_count;
  }
  if (!entry.encoder) return entry.snapshot;

  pb::RelayEvent event;
  *event.mutable_snapshot_chunk() = entry.encoder->encode_next_chunk();
  entry.snapshot->byte_count += entry.snapshot->chunks.emplace_back(encode_event(event))->size();
  entry.encode_time = now;
  if (entry.encoder->is_done()) entry.encoder.reset();
  return nullptr;
} catch (const QuarantineError&) {
  entries_[sections] = {};
  retry_time_ = now + kQuarantineRetryInterval;
  return nullptr;
}

bool SnapshotCache::is_reusable(const Entry& entry, TimePoint now) const {
  if (!entry.snapshot) return false;
  const std::optional<size_t> delta_bytes = history_.count_bytes_after(entry.snapshot->epoch);
  return delta_bytes && (now - entry.encode_time < kMinReuseDuration ||
                         *delta_bytes * kMinSnapshotToDeltaRatio <= entry.snapshot->byte_count);
}

}  // namespace clustermap::feed

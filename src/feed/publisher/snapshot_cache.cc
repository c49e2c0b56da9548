#include "feed/publisher/snapshot_cache.h"

#include "protocol/quarantine.h"

namespace clustermap::feed {
namespace {

// A new snapshot is used whatever has changed during its encoding; otherwise a high command rate would starve it.
constexpr std::chrono::seconds kMinReuseDuration(1);
constexpr std::chrono::seconds kQuarantineRetryInterval(1);
// A snapshot with a remainder also keeps its generation of the store in memory.
constexpr std::chrono::seconds kIdleTimeout(10);
// Whole fleets download all sections at once, so more of that snapshot is shared.
constexpr size_t kFullSnapshotToHistoryRatio = 2;
constexpr size_t kRecentChunksToHistoryRatio = 2;
constexpr size_t kMinSnapshotToDeltaRatio = 4;

}  // namespace

std::shared_ptr<const Snapshot> SnapshotCache::poll_snapshot(const EpochState& state, SectionMask sections,
                                                             TimePoint now) {
  Entry& entry = entries_[sections];
  entry.request_time = now;
  if (!is_reusable(entry, now)) {
    EpochState source = state;
    if (sections == kCommonRecords) source.interest = std::make_shared<const Interest>();
    entry.snapshot = std::make_shared<Snapshot>(Snapshot{.epoch = state.epoch, .remainder = {{source, sections}}});
    ++counters_.encoded_snapshot_count;
  }
  const size_t max_bytes =
      history_.get_max_bytes() * (sections == kPublishedSections ? kFullSnapshotToHistoryRatio : 1);
  if (!entry.snapshot->remainder || entry.snapshot->byte_count > max_bytes) return entry.snapshot;
  if (try_encode_chunk(*entry.snapshot, sections, now)) entry.encode_time = now;
  return nullptr;
}

std::shared_ptr<const Snapshot> SnapshotCache::continue_snapshot(const Snapshot& snapshot, SectionMask sections,
                                                                 TimePoint now) {
  if (auto shared_next = snapshot.next.lock()) return shared_next;
  const auto next = std::make_shared<Snapshot>(Snapshot{.epoch = snapshot.epoch, .remainder = snapshot.remainder});
  if (!try_encode_chunk(*next, sections, now)) return nullptr;
  snapshot.next = next;
  retain_chunk(next, now);
  return next;
}

void SnapshotCache::retain_chunk(std::shared_ptr<const Snapshot> chunk, TimePoint now) {
  auto& [chunks, byte_count, encode_time] = recent_chunks_;
  encode_time = now;
  byte_count += sizeof(Snapshot) + chunks.emplace_back(std::move(chunk))->byte_count;
  for (; byte_count > history_.get_max_bytes() * kRecentChunksToHistoryRatio; chunks.pop_front()) {
    byte_count -= sizeof(Snapshot) + chunks.front()->byte_count;
  }
}

void SnapshotCache::release_unused_snapshots(TimePoint now) {
  for (Entry& entry : entries_) {
    if (now >= entry.request_time + kIdleTimeout) entry.snapshot.reset();
  }
  if (!recent_chunks_.chunks.empty() && now >= recent_chunks_.encode_time + kIdleTimeout) recent_chunks_ = {};
}

bool SnapshotCache::try_encode_chunk(Snapshot& snapshot, SectionMask sections, TimePoint now) try {
  pb::RelayEvent event;
  *event.mutable_snapshot_chunk() = snapshot.remainder->encode_next_chunk();
  snapshot.byte_count += snapshot.chunks.emplace_back(encode_event(event))->size();
  if (snapshot.remainder->is_done()) snapshot.remainder.reset();
  return true;
} catch (const QuarantineError&) {
  entries_[sections] = {};
  retry_time_ = now + kQuarantineRetryInterval;
  return false;
}

bool SnapshotCache::is_reusable(const Entry& entry, TimePoint now) const {
  if (!entry.snapshot) return false;
  const std::optional<size_t> delta_bytes = history_.count_bytes_after(entry.snapshot->epoch);
  return delta_bytes && (now - entry.encode_time < kMinReuseDuration ||
                         *delta_bytes * kMinSnapshotToDeltaRatio <= entry.snapshot->byte_count);
}

}  // namespace clustermap::feed

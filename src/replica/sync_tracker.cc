#include "replica/sync_tracker.h"

namespace clustermap::replica {
namespace {

// No row has this key. Its deletion gives an fsync something to write.
constexpr const char* kDiskProbeKey = "disk_probe";
constexpr Duration kDiskProbeInterval = std::chrono::milliseconds(500);
constexpr Duration kMaxSyncAge = std::chrono::seconds(2);

}  // namespace

void SyncTracker::add_log_write(paxos::WriteSequence core_sequence) {
  unsynced_writes_.push_back({buffer_.get_open_sequence(), core_sequence});
}

void SyncTracker::handle_progress(const store::WriteProgress& progress) {
  buffer_.release_batches(progress.written_sequence);
  if (std::exchange(synced_sequence_, progress.synced_sequence) < progress.synced_sequence) sync_time_ = context_.now;
  std::optional<paxos::WriteSequence> synced_write;
  for (; !unsynced_writes_.empty() && unsynced_writes_.front().batch_sequence <= synced_sequence_;
       unsynced_writes_.pop_front()) {
    synced_write = unsynced_writes_.front().core_sequence;
  }
  if (synced_write) context_.core.report_synced(*synced_write);
}

void SyncTracker::probe_disk() {
  if (context_.now < next_probe_time_) return;
  next_probe_time_ = context_.now + kDiskProbeInterval;
  buffer_.add_mutation({store::Mutation::Kind::kDelete, store::Table::kState, kDiskProbeKey, {}});
  buffer_.request_sync(store::Sync::kImmediate);
}

bool SyncTracker::has_synced_recently() const { return context_.now - sync_time_ < kMaxSyncAge; }

}  // namespace clustermap::replica

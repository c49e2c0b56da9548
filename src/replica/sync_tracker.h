#pragma once

#include <array>
#include <deque>

#include "replica/context.h"
#include "store/write_buffer.h"

namespace clustermap::replica {

// Tracks which of this member's write batches are durable, reports the synced log writes to the Paxos core, and
// measures how long the disk takes.
class SyncTracker {
 public:
  SyncTracker(const Context& context, store::WriteBuffer& buffer) : context_(context), buffer_(buffer) {}

  // The open batch contains the core's write `core_sequence`.
  void add_log_write(paxos::WriteSequence core_sequence);
  void handle_progress(const store::WriteProgress& progress);
  // Requests a sync that changes no row, unless the last such request is recent. It keeps has_synced_recently() true
  // for a working disk while the member writes no log.
  void probe_disk();

  // The last write batch that is durable.
  uint64_t get_synced_sequence() const { return synced_sequence_; }
  bool has_synced_recently() const;
  // The shorter of the last two syncs of the log, so that a single stall does not count.
  Duration get_steady_sync_duration() const { return std::ranges::min(log_sync_durations_); }
  // How long the oldest unsynced log write has waited.
  Duration get_log_delay() const {
    return unsynced_writes_.empty() ? Duration() : context_.now - unsynced_writes_.front().write_time;
  }

 private:
  struct UnsyncedWrite {
    uint64_t batch_sequence;
    paxos::WriteSequence core_sequence;
    Duration write_time;
  };

  const Context& context_;
  store::WriteBuffer& buffer_;
  std::deque<UnsyncedWrite> unsynced_writes_;
  uint64_t synced_sequence_ = 0;
  Duration sync_time_ = paxos::kDistantPast;
  std::array<Duration, 2> log_sync_durations_{};  // The latest one is last.
  Duration next_probe_time_{};
};

}  // namespace clustermap::replica

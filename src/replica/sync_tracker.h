#pragma once

#include <deque>

#include "replica/context.h"
#include "store/write_buffer.h"

namespace clustermap::replica {

// Tracks which of this member's write batches are durable, and reports the synced log writes to the Paxos core.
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

 private:
  struct UnsyncedWrite {
    uint64_t batch_sequence;
    paxos::WriteSequence core_sequence;
  };

  const Context& context_;
  store::WriteBuffer& buffer_;
  std::deque<UnsyncedWrite> unsynced_writes_;
  uint64_t synced_sequence_ = 0;
  Duration sync_time_ = paxos::kDistantPast;
  Duration next_probe_time_{};
};

}  // namespace clustermap::replica

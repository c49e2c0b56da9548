#pragma once

#include <condition_variable>
#include <thread>

#include "base/token_bucket.h"
#include "client/cache/map_cache.h"

namespace clustermap::client {

// The MapCache of a library, with a thread that writes its files. The caller waits for a write only up to a timeout, so
// a healthy disk has each epoch before the application, and a slow or stalled one does not stop the event loop. While
// no thread can be started, the caller writes. The functions are those of MapCache. Not thread-safe.
class CacheWriter {
 public:
  // Throws as MapCache does.
  explicit CacheWriter(const std::filesystem::path& directory);

  // Not for get_error().
  const MapCache& get_cache() const { return cache_; }
  // Waits for all writes, without a timeout.
  VerifiedEpochPtr load_epoch(SectionMask sections);
  void store_epoch(VerifiedEpochPtr epoch);
  void store_permitted_sections(SectionMask sections);
  void store_revocations(const pb::Revocations& revocations);
  bool try_raise_mark(const EpochState& state, bool is_stale);
  bool try_defer_mark_to_agent(uint64_t agent_id, EpochNumber epoch, bool is_stale, bool was_confirmed,
                               const ProvenEpoch& proven_epoch);
  void confirm_mark() { cache_.confirm_mark(); }

  // Also reports a write that has blocked for over a second.
  std::string get_error() const;

 private:
  using Clock = std::chrono::steady_clock;

  struct Batch {
    EpochBatch epochs;
    std::optional<SectionMask> permitted_sections;
    std::optional<pb::Revocations> revocations;
  };

  void queue_write(const std::function<void()>& update_batch);
  void wait_for_writes();
  void run_writer(const std::stop_token& stop_token);
  bool try_start_thread();
  void write_queued_batches();
  void write_current_batch();

  const std::filesystem::path directory_;
  MapCache cache_;
  std::optional<Batch> current_batch_;  // Is kept for a retry if memory is exhausted.
  std::mutex file_mutex_;               // Guards `current_batch_` and `cache_`, except for its mark.
  TokenBucket wait_budget_;             // In seconds.
  std::atomic<Clock::time_point> batch_start_time_ = Clock::time_point::max();

  mutable std::mutex mutex_;  // Guards the remaining members, and is not held during I/O.
  std::condition_variable_any condition_;
  Batch batch_;
  uint64_t queued_count_ = 0;
  uint64_t written_count_ = 0;
  std::string error_;
  std::jthread thread_;  // Declared last: it writes `batch_` before the other members are destroyed.
};

}  // namespace clustermap::client

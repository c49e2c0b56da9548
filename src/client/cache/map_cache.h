#pragma once

#include <chrono>
#include <future>
#include <map>

#include "client/cache/high_water_mark.h"
#include "client/transport/session_epochs.h"

namespace clustermap::client {

// Is stored as the permitted sections of a client that does not request all.
inline constexpr SectionMask kUnknownSections = 0;

// Consecutive epochs that have not been written. It holds at most two, because each one pins memory of the store.
struct EpochBatch {
  VerifiedEpochPtr snapshot;    // After a gap, the epoch that precedes the deltas.
  EpochNumber first_epoch = 0;  // Of `delta_frames`.
  std::string delta_frames;
  VerifiedEpochPtr last_epoch;

  void add_epoch(VerifiedEpochPtr epoch);
};

// The map on disk: a snapshot, segments of later deltas, and a high-water mark. Loading verifies every epoch hash, so
// corruption costs a download and never yields a wrong map. One thread may use the mark while another writes the other
// files.
class MapCache {
 public:
  // Creates and locks `directory`, or on a full disk does so as soon as there is space. `boot_id` identifies the
  // running kernel. The snapshot is rewritten when the deltas are `compaction_ratio` times as large. Without
  // `copy_options`, the mark has no copy. Throws as HighWaterMark does.
  MapCache(const std::filesystem::path& directory, std::string_view boot_id, double compaction_ratio = 1,
           const std::optional<MarkCopyOptions>& copy_options = std::nullopt);
  // Tries once more to write what an error has left unwritten.
  ~MapCache();

  // Returns the newest intact epoch, or nullptr. Call it before store_epoch().
  VerifiedEpochPtr load_epoch(SectionMask sections, bool accepts_filtered_map = false);
  // The sections with which a client that requests all starts: those of the snapshot, or else the stored ones. All by
  // default, and after kUnknownSections.
  SectionMask read_permitted_sections() const;
  void store_permitted_sections(SectionMask sections);
  // For a client without the topology section. By default, none.
  pb::Revocations read_revocations() const;
  void store_revocations(const pb::Revocations& revocations);
  // A library that can run no trial marks the loaded epoch while it indexes it. Returns false if an earlier process has
  // not cleared the mark, so that a map which ends each process is not indexed at each start. Both are thread-safe.
  bool try_mark_indexing() const;
  void clear_indexing_mark() const;
  // Appends the delta of `epoch`, which must follow the last loaded or stored epoch. Starts a snapshot on another
  // thread if `epoch` has no delta, or the deltas have outgrown the last snapshot.
  void store_epoch(const VerifiedEpoch& epoch);
  // The same for consecutive epochs, in one write. Empty `delta_frames` stand for a gap.
  void store_epochs(EpochNumber first_epoch, std::string_view delta_frames, const VerifiedEpoch& last_epoch);
  // Calls poll_snapshot() and store_epochs(). `batch` may be empty.
  void store_batch(const EpochBatch& batch);
  // Raises the high-water mark to `epoch`, before the application sees it. Returns false if an earlier process saw a
  // higher epoch, or if that is unknown and `epoch` is stale.
  bool try_raise_mark(EpochNumber epoch, bool is_stale, const ProvenEpoch& proven_epoch = {});
  bool try_raise_mark(const EpochState& state, bool is_stale) {
    return try_raise_mark(state.epoch, is_stale, ProvenEpoch::from_state(state));
  }
  // The same before the application follows an agent that holds `epoch`. The mark is then deferred until it is raised.
  // After such a deferral, a stale `epoch` is trusted only from the same `agent_id`, and only if that agent
  // `was_confirmed` since its own start, because its cache lags what it has published.
  bool try_defer_mark_to_agent(uint64_t agent_id, EpochNumber epoch, bool is_stale, bool was_confirmed,
                               const ProvenEpoch& proven_epoch = {});
  // Sets Mark::was_confirmed. Call it once the application has a map that was confirmed since the start.
  void confirm_mark();
  Mark get_mark() const { return mark_.get_mark(); }

  // The last I/O error, until writing is retried; otherwise empty.
  std::string get_error() const;
  std::string describe_indexing_mark() const;
  // Collects the result of a finished snapshot, without waiting. Some time after an error, it repeats the failed
  // write. It also flushes the mark.
  void poll_snapshot();

 private:
  void store_file(std::string_view name, std::string contents);
  void write_small_files();
  void collect_snapshot();
  void write_epochs(EpochNumber first_epoch, std::string_view delta_frames, const VerifiedEpoch& last_epoch);
  void rewrite_files();
  std::filesystem::path get_segment_path(EpochNumber first_epoch) const;
  void append_deltas(EpochNumber first_epoch, std::string_view frames);
  void start_snapshot(const VerifiedEpoch& epoch);
  void record_error(const std::exception& error);

  std::filesystem::path directory_;
  std::filesystem::path indexing_mark_path_;
  double compaction_ratio_;
  VerifiedEpochPtr unwritten_epoch_;  // The last that was stored, while an error or a pending snapshot may lose it.
  HighWaterMark mark_;
  std::optional<os::File> segment_;
  size_t delta_bytes_ = 0;
  size_t snapshot_bytes_ = 0;
  std::string error_;
  std::chrono::steady_clock::time_point retry_time_;
  std::map<std::filesystem::path, std::string> unwritten_files_;  // The contents from store_file().
  std::string small_file_error_;
  std::chrono::steady_clock::time_point small_file_retry_time_;
  std::future<size_t> pending_snapshot_;  // Yields its size. Declared last, so it finishes before the lock is released.
};

}  // namespace clustermap::client

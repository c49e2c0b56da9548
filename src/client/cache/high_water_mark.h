#pragma once

#include <atomic>
#include <mutex>
#include <optional>
#include <thread>

#include "base/ids.h"
#include "client/cache/mark_copy.h"
#include "client/cache/mark_flag.h"
#include "os/close_on_fork.h"
#include "os/files.h"
#include "records/sha256.h"

namespace clustermap::client {

// Returns a lower bound of the mark in `path`, without locking it; 0 if the file is absent or corrupt.
EpochNumber read_high_water_mark(const std::filesystem::path& path);

// A file with the highest epoch that the application may have seen. Until its destruction it names the kernel's boot
// id, and is valid only while that kernel runs. Only the first update is always synced. With a copy in shared memory,
// flush_update() writes the later ones, and either syncs each or marks the file as unsynced. A later process trusts
// such a file only with that copy, or if its MarkFlag shows that it has lost no update.
class HighWaterMark {
 public:
  // Creates and locks `path`. Throws ClientError `cache_locked` if it is already locked, or std::system_error.
  HighWaterMark(const std::filesystem::path& path, std::string_view boot_id,
                const std::optional<MarkCopyOptions>& copy_options);
  ~HighWaterMark();

  // 0 if the file is new. nullopt if it is empty or corrupt, or may have lost updates.
  std::optional<EpochNumber> get_epoch() const { return epoch_; }
  // As get_epoch(), but also if the application has since seen later epochs, all of them from the host's agent.
  std::optional<EpochNumber> get_epoch_before_agent() const { return epoch_ ? epoch_ : deferred_epoch_; }
  void set_epoch(EpochNumber epoch);
  // From now on the application sees the epochs of an agent, whose own mark covers them, until set_epoch().
  void defer_to_agent(EpochNumber epoch);

  // Writes the last update to the file, unless it has that. Thread-safe.
  void flush_update();
  // Call it before the application sees an epoch. If the file lacks the last update, this keeps later processes from
  // trusting it until flush_update(), and does not wait for a blocked disk.
  // Returns false if there was nothing to do.
  bool try_invalidate_outdated_file();
  // The error of the last write to the file, or an empty string. Thread-safe.
  std::string get_error() const;

 private:
  struct Update {
    EpochNumber epoch;
    Digest boot_id_hash;
    uint64_t copy_id = 0;  // Nonzero if the next updates are not synced.

    bool operator==(const Update&) const = default;
  };

  void load_record(const std::string& contents);
  void update_record(EpochNumber epoch, const Digest& boot_id_hash);
  void write_record(const Update& update) const;
  bool try_truncate_file() const;

  bool is_new_;
  os::File file_;
  os::CloseOnFork close_on_fork_{file_.get_descriptor()};  // A child would keep the lock after the parent's exit.
  std::optional<MarkCopy> copy_;
  bool is_copy_authoritative_;
  bool has_copy_id_ = false;  // `copy_` contains `copy_id_`.
  uint64_t copy_id_;          // Random. It distinguishes `copy_` from one in the shared memory of another container.
  Digest boot_id_hash_;
  std::optional<EpochNumber> epoch_;
  std::optional<EpochNumber> deferred_epoch_;
  std::chrono::steady_clock::time_point next_sync_time_;  // After a disk was too slow for a sync of each update.
  std::atomic<bool> is_dirty_ = false;                    // An update has been synced.

  std::mutex file_mutex_;
  uint64_t synced_copy_id_ = 0;   // Guarded by `file_mutex_`.
  mutable std::mutex mutex_;      // Guards the remaining members, and is not held during I/O.
  std::optional<MarkFlag> flag_;  // Exactly with `copy_`.
  std::optional<Update> unwritten_update_;
  std::string error_;
  std::jthread truncation_thread_;  // Joinable from an invalidation until the next write.
};

}  // namespace clustermap::client

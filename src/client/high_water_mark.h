#pragma once

#include <atomic>
#include <mutex>
#include <optional>

#include "base/ids.h"
#include "client/mark_copy.h"
#include "os/close_on_fork.h"
#include "os/files.h"
#include "records/sha256.h"

namespace clustermap::client {

// Returns a lower bound of the mark in `path`, without locking it; 0 if the file is absent or corrupt.
EpochNumber read_high_water_mark(const std::filesystem::path& path);

// A file with the highest epoch that the application may have seen. It is synced only on the first update and on
// destruction. In between it names the kernel's boot id, and is valid only while that kernel runs. A copy in shared
// memory keeps the updates that the file system loses meanwhile. If that copy is authoritative, the first update makes
// the file refer to it, and later updates do not access the disk.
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
  // The error of the last write to the file, or an empty string. Thread-safe.
  std::string get_error() const;

 private:
  struct Update {
    EpochNumber epoch;
    Digest boot_id_hash;

    bool operator==(const Update&) const = default;
  };

  void load_record(const std::string& contents);
  void update_record(EpochNumber epoch, const Digest& boot_id_hash);
  void write_record(const Update& update) const;

  bool is_new_;
  os::File file_;
  os::CloseOnFork close_on_fork_{file_.get_descriptor()};  // A child would keep the lock after the parent's exit.
  std::optional<MarkCopy> copy_;
  bool is_copy_authoritative_;
  uint64_t copy_id_;  // Random. It distinguishes `copy_` from one in the shared memory of another container.
  Digest boot_id_hash_;
  std::optional<EpochNumber> epoch_;
  std::optional<EpochNumber> deferred_epoch_;
  std::atomic<bool> is_dirty_ = false;  // An update has been synced.

  std::mutex file_mutex_;
  mutable std::mutex mutex_;  // Guards the remaining members, and is not held during I/O.
  std::optional<Update> unwritten_update_;
  std::string error_;
};

}  // namespace clustermap::client

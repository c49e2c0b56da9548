#pragma once

#include <optional>

#include "base/ids.h"
#include "os/close_on_fork.h"
#include "os/descriptors.h"
#include "os/files.h"
#include "records/sha256.h"

namespace clustermap::client {

// Returns a lower bound of the mark in `path`, without locking it; 0 if the file is absent or corrupt.
EpochNumber read_high_water_mark(const std::filesystem::path& path);

// A file with the highest epoch that the application may have seen. It is synced only on the first update and on
// destruction. In between it names the kernel's boot id, and is valid only while that kernel runs. A copy in
// /dev/shm, if that is writable, keeps the updates that the file system loses meanwhile.
// Throws std::system_error for I/O errors.
class HighWaterMark {
 public:
  // Creates and locks `path`. Throws ClientError `cache_locked` if it is already locked.
  HighWaterMark(const std::filesystem::path& path, std::string_view boot_id);
  ~HighWaterMark();

  // 0 if the file is new. nullopt if it is empty or corrupt, or may have lost updates in a machine crash.
  std::optional<EpochNumber> get_epoch() const { return epoch_; }
  // As get_epoch(), but also if the application has since seen later epochs, all of them from the host's agent.
  std::optional<EpochNumber> get_epoch_before_agent() const { return epoch_ ? epoch_ : deferred_epoch_; }
  void set_epoch(EpochNumber epoch);
  // From now on the application sees the epochs of an agent, whose own mark covers them, until set_epoch().
  void defer_to_agent(EpochNumber epoch);

 private:
  void write_record(EpochNumber epoch, const Digest& boot_id_hash) const;
  void update_record(EpochNumber epoch, const Digest& boot_id_hash);

  bool is_new_;
  os::File file_;
  os::CloseOnFork close_on_fork_{file_.get_descriptor()};  // A child would keep the lock after the parent's exit.
  std::filesystem::path copy_path_;
  UniqueDescriptor copy_file_;
  Digest boot_id_hash_;
  std::optional<EpochNumber> epoch_;
  std::optional<EpochNumber> deferred_epoch_;
  bool is_dirty_ = false;
};

}  // namespace clustermap::client

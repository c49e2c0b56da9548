#pragma once

#include "os/files.h"
#include "paxos/types.h"
#include "store/progress_file.h"
#include "store/rocks_tables.h"

namespace clustermap::store {

inline constexpr std::string_view kCountersFileName = "counters.bin";
inline constexpr std::string_view kProgressFileName = "progress.bin";

// Copies a closed store durably. Its table files are immutable, so they become hard links.
void copy_store(const std::filesystem::path& source, const std::filesystem::path& destination);

// The files of one member's store. Methods throw std::system_error, or as RocksTables does.
class DataDirectory {
 public:
  // `progress_file` must be outside `path`, so that restoring `path` does not restore it. The counters file and the
  // epoch file are beside it. Unless `memory_file_prefix` is empty, a file in a tmpfs whose path starts with it holds a
  // copy of the sync position, which survives the rollback of every disk for as long as the kernel runs.
  DataDirectory(std::filesystem::path path, const std::filesystem::path& progress_file,
                std::string memory_file_prefix = {});

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_store_path() const { return path_ / "store"; }

  // Throws std::runtime_error if the store was exported.
  void check_not_retired() const;
  // Throws std::runtime_error if the store is absent, retired or a copy.
  void check_exportable() const;
  // Copies the closed store to `destination`, a directory that does not exist yet, and retires this one. Only then does
  // the copy get a permit, with which one start before `expiry_time_ms` does not count it as lost data.
  // Starts with check_exportable().
  void export_store(const std::filesystem::path& destination, int64_t expiry_time_ms);
  // Makes the closed store the member's only one, whether it is a copy or retired. It still needs a full recovery.
  // Returns false, and changes nothing, if it is neither. Throws std::runtime_error if it is absent.
  bool adopt_store();

  // Opens the store for writing, and consumes the permit of an export. A damaged store is archived and replaced with
  // its readable part or an empty one.
  std::unique_ptr<RocksTables> open_tables();
  // Renames the closed store to `PREFIX-TIME` in this directory and returns that path.
  std::filesystem::path archive_store(std::string_view prefix = kDamagedPrefix) const;
  std::vector<std::string> list_damaged_stores() const;
  // Archives the closed store as damaged if the disk takes writes, but repeatedly fails to read one of its files.
  // Blocks while it reads the whole store. Returns whether it archived the store.
  bool archive_unreadable_store() const;

  // Empty if no sync position is recorded, or if the file is damaged.
  std::string read_recorded_position() const;
  // `stored_position` and `stored_epoch` are the last sync position and the last epoch in the store.
  paxos::DiskVerdict check_store(std::string_view stored_position, EpochNumber stored_epoch) const;
  // Both are durable on return. The store must have synced the value before: a power loss between two concurrent syncs
  // would look like a loss of data, on all members at once.
  void record_progress(std::string_view sync_position);
  // If the epoch file cannot be created, logs a warning and records nothing. The next call tries again.
  void record_epoch(EpochNumber epoch);
  // 0 unless an epoch of the current store is recorded.
  EpochNumber read_recorded_epoch() const;

  std::filesystem::path get_counters_file() const {
    return sync_position_file_.get_path().parent_path() / kCountersFileName;
  }

  // True if the disk takes a write of the size that opening the store needs.
  bool accepts_writes() const;
  // The disk has less free space than that.
  bool is_disk_full() const;

 private:
  static constexpr std::string_view kDamagedPrefix = "damaged";

  void check_store_exists() const;
  // The store is where it was created or adopted, so no other machine has its votes.
  bool is_original() const;
  std::unique_ptr<RocksTables> open_or_salvage_tables() const;
  // Keeps the recorded sync position, or raises it to `min_position`, as that of an unknown store.
  void disown_recorded_position(std::string_view min_position = {});
  // Empty if the store is absent.
  std::string read_store_identity() const;
  const std::string& get_store_identity();
  ProgressFile make_memory_file(std::string_view store_identity) const;
  // Empty after a reboot.
  std::string read_memory_position(std::string_view store_identity) const;

  std::filesystem::path path_;
  ProgressFile sync_position_file_;
  ProgressFile epoch_file_;
  bool has_recorded_location_ = false;
  bool has_written_epoch_ = false;
  bool has_logged_epoch_failure_ = false;
  std::string memory_file_prefix_;  // Cleared after a failed write.
  std::optional<ProgressFile> memory_file_;
  std::string store_identity_;  // Read at the first write.
};

}  // namespace clustermap::store

#pragma once

#include "os/files.h"
#include "os/progress_file.h"
#include "paxos/types.h"
#include "store/progress_recorder.h"
#include "store/rocks_tables.h"

namespace clustermap::store {

// Copies a closed store durably. Its table files are immutable, so they become hard links.
void copy_store(const std::filesystem::path& source, const std::filesystem::path& destination);

// Returns the last write of the journal in `member_directory` if it is all that the closed store lacks, and else null.
// Throws as RocksTables does.
std::shared_ptr<const WriteBatch> find_missing_write(const std::filesystem::path& member_directory,
                                                     const std::filesystem::path& store_path);

// The files of one member's store. Methods throw std::system_error, or as RocksTables does.
class DataDirectory {
 public:
  // The progress is recorded in `member_directory`, so that restoring `path` does not restore it. Unless
  // `memory_file_prefix` is empty, a file in a tmpfs whose path starts with it holds a copy of the sync position, which
  // survives the rollback of every disk for as long as the kernel runs.
  DataDirectory(std::filesystem::path path, std::filesystem::path member_directory,
                std::string memory_file_prefix = {});

  const std::filesystem::path& get_member_directory() const { return member_directory_; }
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

  MemberProgress read_progress() const { return ProgressRecorder(member_directory_).read_progress(); }
  // `stored_position` and `stored_epoch` are the last sync position and the last epoch in the store.
  paxos::DiskVerdict check_store(const MemberProgress& recorded, std::string_view stored_position,
                                 EpochNumber stored_epoch) const;
  // Read at the first call.
  const std::string& get_store_identity();
  // Makes the store the original. Call it after the store has synced a sync position, and before that is recorded.
  void record_location();
  // Call it after `sync_position` has been recorded.
  void write_memory_position(std::string_view sync_position);

  // True if the disk takes a write of the size that opening the store needs.
  bool accepts_writes() const;
  // The disk has less free space than that.
  bool is_disk_full() const;

 private:
  static constexpr std::string_view kDamagedPrefix = "damaged";

  void check_store_exists() const;
  // The store is where it was created or adopted, so no other machine has its votes.
  bool is_original() const;
  // Writes to the closed store what only the journal holds, before the journal stops describing this store.
  void complete_store() const;
  std::unique_ptr<RocksTables> open_or_salvage_tables() const;
  // Keeps the recorded sync position, or raises it to `min_position`, as that of an unknown store.
  void disown_recorded_position(std::string_view min_position = {});
  // Empty if the store is absent.
  std::string read_store_identity() const;
  os::ProgressFile make_memory_file(std::string_view store_identity) const;
  // Empty after a reboot.
  std::string read_memory_position(std::string_view store_identity) const;

  std::filesystem::path path_;
  std::filesystem::path member_directory_;
  bool has_recorded_location_ = false;
  std::string memory_file_prefix_;  // Cleared after a failed write.
  std::optional<os::ProgressFile> memory_file_;
  std::string store_identity_;
};

}  // namespace clustermap::store

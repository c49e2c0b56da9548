#pragma once

#include "os/files.h"
#include "os/progress_file.h"
#include "paxos/types.h"
#include "protocol/store_location.pb.h"
#include "store/progress_recorder.h"
#include "store/rocks_tables.h"
#include "store/store_owner.h"

namespace clustermap::store {

// Copies a closed store durably. Its table files are immutable, so by default they become hard links.
void copy_store(const std::filesystem::path& source, const std::filesystem::path& destination,
                std::filesystem::copy_options table_file_options = std::filesystem::copy_options::create_hard_links);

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
  DataDirectory(std::filesystem::path path, std::filesystem::path member_directory, std::string memory_file_prefix = {},
                StoreOwner owner = {}, std::filesystem::path sysfs = "/sys");

  const std::filesystem::path& get_member_directory() const { return member_directory_; }
  const StoreOwner& get_owner() const { return owner_; }
  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_store_path() const { return path_ / "store"; }

  // Throws std::runtime_error if the store or the journal is that of another member. Writes nothing.
  void check_owner() const;
  // The same, and if the store was exported, or is an export with a damaged file.
  void check_startable() const;
  // Throws std::runtime_error if the store is absent, retired, a copy or another member's.
  void check_exportable() const;
  // Copies the closed store to `path`, a directory that does not exist yet, and retires this one. Only then does the
  // copy get a permit, with which one start before `expiry_time_ms` does not count it as lost data. That start must be
  // at `destination`, an id from prepare_destination(), or without one in `path` itself.
  // Starts with check_exportable().
  void export_store(const std::filesystem::path& path, int64_t expiry_time_ms, const std::string& destination = {});
  // Archives a retired store, and returns the id by which an export can name this directory. Throws
  // std::runtime_error if it has any other store.
  std::string prepare_destination() const;
  // Verifies and syncs the export at `path`, which is on this directory's file system, and makes it the store.
  // Throws std::runtime_error, and changes nothing, unless the export could start here.
  void install_export(const std::filesystem::path& path) const;
  // Makes the closed store the member's only one, whether it is a copy or retired. It still needs a full recovery.
  // Returns false, and changes nothing, if it is neither. Throws std::runtime_error if it is absent or another
  // member's, and CorruptionError if a table file is damaged.
  bool adopt_store();

  // Syncs the store's files, opens it for writing, and consumes the permit of an export. A damaged store is archived
  // and replaced with its readable part or an empty one. Starts with check_startable().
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
  // Throws StoreError if the path no longer leads to the store that open_tables() opened, as after a mount.
  void check_store_present() const;
  // Follows a change of the hardware below the open store, as by a live migration. Call it periodically.
  void update_hardware();
  // Read by open_tables(), or else at the first call.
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
  static constexpr std::string_view kRetiredPrefix = "retired";

  // An export leaves such a journal.
  static bool is_disowned(const MemberJournal& journal);
  std::filesystem::path make_archive_path(std::string_view prefix) const;
  void check_store_exists() const;
  void check_store_owner(const std::filesystem::path& store_path) const;
  void check_not_retired() const;
  bool has_valid_permit(const std::filesystem::path& store_path) const;
  // Archives the files that do not belong to an export which has never been opened.
  void remove_foreign_files() const;
  // Deletes the journal that an exported member has left, unless it is known to be this member's.
  void remove_retired_journal() const;
  // Makes the store the original, on the present hardware.
  void write_location() const;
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
  StoreOwner owner_;
  std::filesystem::path sysfs_;
  pb::StoreHardware hardware_;  // At the last open_tables() or update_hardware().
  bool has_recorded_location_ = false;
  std::string memory_file_prefix_;  // Cleared after a failed write.
  std::optional<os::ProgressFile> memory_file_;
  std::string store_identity_;
};

}  // namespace clustermap::store

#pragma once

#include "os/files.h"
#include "paxos/types.h"
#include "store/rocks_tables.h"

namespace clustermap::store {

inline constexpr std::string_view kCountersFileName = "counters.bin";

// Copies a closed store. Its table files are immutable, so they become hard links.
void copy_store(const std::filesystem::path& source, const std::filesystem::path& destination);

// The files of one member's store. Methods throw std::system_error, or as RocksTables does.
class DataDirectory {
 public:
  // `progress_file` must be outside `path`, so that restoring `path` does not restore it. The counters file is beside
  // it.
  DataDirectory(std::filesystem::path path, std::filesystem::path progress_file)
      : path_(std::move(path)), progress_file_(std::move(progress_file)) {}

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_store_path() const { return path_ / "store"; }

  // Opens the store for writing. A damaged store is archived and replaced with its readable part or an empty one.
  std::unique_ptr<RocksTables> open_tables() const;
  // Renames the closed store to `PREFIX-TIME` in this directory and returns that path.
  std::filesystem::path archive_store(std::string_view prefix = kDamagedPrefix) const;
  std::vector<std::string> list_damaged_stores() const;
  // Archives the closed store as damaged if the disk takes writes, but repeatedly fails to read one of its files.
  // Blocks while it reads the whole store. Returns whether it archived the store.
  bool archive_unreadable_store() const;

  // Empty if no mark is recorded, or if the file is damaged.
  std::string read_recorded_mark() const;
  // `stored_mark` is the last progress mark in the store.
  paxos::DiskVerdict check_store(std::string_view stored_mark) const;
  // The first call is durable on return. Later calls survive a process crash, and leave syncing to the kernel.
  void record_progress(std::string_view mark);

  std::filesystem::path get_counters_file() const { return progress_file_.parent_path() / kCountersFileName; }

  // True if the disk takes a write of the size that opening the store needs.
  bool accepts_writes() const;

 private:
  static constexpr std::string_view kDamagedPrefix = "damaged";

  std::string read_store_identity() const;
  // Empty if the file is absent, unreadable or has a wrong size.
  std::string read_progress_file() const;

  std::filesystem::path path_;
  std::filesystem::path progress_file_;
  std::shared_ptr<os::File> progress_output_;
};

}  // namespace clustermap::store

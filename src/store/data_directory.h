#pragma once

#include "os/files.h"
#include "store/rocks_tables.h"

namespace clustermap::store {

// Copies a closed store. Its table files are immutable, so they become hard links.
void copy_store(const std::filesystem::path& source, const std::filesystem::path& destination);

// The files of one member's store. Methods throw std::system_error, or as RocksTables does.
class DataDirectory {
 public:
  // `progress_file` must be outside `path`, so that restoring `path` does not restore it.
  DataDirectory(std::filesystem::path path, std::filesystem::path progress_file)
      : path_(std::move(path)), progress_file_(std::move(progress_file)) {}

  const std::filesystem::path& get_path() const { return path_; }
  std::filesystem::path get_store_path() const { return path_ / "store"; }

  // Opens the store for writing. A damaged store is archived and replaced with its readable part or an empty one.
  std::unique_ptr<RocksTables> open_tables() const;
  // Renames the closed store to `PREFIX-TIME` in this directory and returns that path.
  std::filesystem::path archive_store(std::string_view prefix = kDamagedPrefix) const;
  std::vector<std::string> list_damaged_stores() const;

  // False if the store, whose last progress mark is `stored_mark`, is a copy or is behind the recorded mark.
  bool is_store_current(std::string_view stored_mark) const;
  // The first call is durable on return. Later calls survive a process crash, and leave syncing to the kernel.
  void record_progress(std::string_view mark);

  // True if the disk takes a write of the size that opening the store needs.
  bool accepts_writes() const;

 private:
  static constexpr std::string_view kDamagedPrefix = "damaged";

  std::string read_store_identity() const;

  std::filesystem::path path_;
  std::filesystem::path progress_file_;
  std::shared_ptr<os::File> progress_output_;
};

}  // namespace clustermap::store

#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "os/descriptors.h"

namespace clustermap::client {

struct MarkCopyOptions {
  std::filesystem::path directory = "/dev/shm";
  // The number of copies that crashed processes of one user may leave. Each takes a page.
  size_t max_unused_count = 1024;
};

// The file in shared memory that holds a copy of a high-water mark. It is named after the mark's path, and also after
// the copy's id if that name is taken, as by a container with the same paths. I/O errors throw no exception.
class MarkCopy {
 public:
  MarkCopy(const std::filesystem::path& mark_path, MarkCopyOptions options);

  // Opens the existing file that may have `copy_id`.
  void open_existing_file(uint64_t copy_id);
  // Leaves an open file to its owner. The next replace_contents() creates one for `copy_id`.
  void select_new_file(uint64_t copy_id);
  // Returns false unless it has filled `contents`.
  bool try_read_contents(std::span<std::byte> contents) const;
  // `contents` must always have the same size. If the write fails, the file is emptied, so that it never holds outdated
  // contents. Creating the file evicts the oldest unused copies above the limit.
  void replace_contents(std::span<const std::byte> contents);
  void remove_file() const;

 private:
  int get_descriptor() const { return file_ ? file_->get() : -1; }
  // With `copy_id` 0, the name has no id.
  void open_file(uint64_t copy_id, int flags);
  void evict_unused_copies() const;

  MarkCopyOptions options_;
  std::string mark_path_;
  uint64_t copy_id_ = 0;
  std::filesystem::path path_;
  std::optional<UniqueDescriptor> file_;  // Has a shared lock, which prevents its eviction.
};

}  // namespace clustermap::client

#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "os/descriptors.h"

namespace clustermap::client {

struct MarkCopyOptions {
  std::filesystem::path directory = "/dev/shm";
  // If true, the copy is expected to outlast a crash, so the updates of the mark on disk are not synced.
  bool is_authoritative = false;
  // The number of copies that crashed processes of one user may leave. Each takes a page.
  size_t max_unused_count = 1024;
};

// False in a container, whose /dev/shm may be deleted at each restart.
bool is_shared_memory_persistent();

// The file in shared memory that holds a copy of a high-water mark. I/O errors throw no exception.
class MarkCopy {
 public:
  MarkCopy(const std::filesystem::path& mark_path, MarkCopyOptions options);

  // Returns false unless it has filled `contents`.
  bool try_read_contents(std::span<std::byte> contents) const;
  // `contents` must always have the same size. Creating the file evicts the oldest unused copies above the limit.
  bool try_write_contents(std::span<const std::byte> contents);
  void remove_file() const;

 private:
  int get_descriptor() const { return file_ ? file_->get() : -1; }
  void open_file(int flags);
  void evict_unused_copies() const;

  MarkCopyOptions options_;
  std::string mark_path_;
  std::filesystem::path path_;
  std::optional<UniqueDescriptor> file_;  // Has a shared lock, which prevents its eviction.
};

}  // namespace clustermap::client

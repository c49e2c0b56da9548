#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

// These functions throw std::system_error with the path in its message.
namespace clustermap::os {

// Owns a file descriptor.
class File {
 public:
  // `flags` and `permissions` are those of open(2).
  File(std::filesystem::path path, int flags, mode_t permissions = 0);
  File(const File&) = delete;
  ~File();

  std::string read_all() const;
  void write_all(std::string_view contents) const;
  void sync_to_disk() const;

  int get_descriptor() const { return descriptor_; }
  // Returns the `result` of a system call, or throws with `action` before the path if it is negative.
  size_t check_result(ssize_t result, const char* action) const;

 private:
  std::filesystem::path path_;
  int descriptor_;
};

std::string read_file(const std::filesystem::path& path);
// The same, also if the process has no free descriptor: a thread with its own descriptor table then reads the file.
std::string read_file_despite_descriptor_limit(const std::filesystem::path& path);
// Makes the creation or renaming of `path` durable.
void sync_parent_directory(const std::filesystem::path& path);
// Replaces `path` atomically and durably.
void write_file(const std::filesystem::path& path, std::string_view contents, mode_t permissions = 0600);
// The same with the contents that `write_contents` writes.
void replace_file(const std::filesystem::path& path, const std::function<void(const File&)>& write_contents,
                  mode_t permissions = 0600);

}  // namespace clustermap::os

#include "os/files.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <future>
#include <optional>
#include <system_error>

#include "os/cancellation_blocker.h"
#include "os/file_size_limit.h"
#include "os/signal_blocker.h"

namespace clustermap::os {

File::File(std::filesystem::path path, int flags, mode_t permissions)
    : path_(std::move(path)), descriptor_(open(path_.c_str(), flags | O_CLOEXEC, permissions)) {
  check_result(descriptor_, "cannot open ");
}

File::~File() { close(descriptor_); }

std::string File::read_all() const {
  std::string contents;
  char buffer[64 << 10];
  while (const size_t size = check_result(read(descriptor_, buffer, sizeof buffer), "cannot read ")) {
    contents.append(buffer, size);
  }
  return contents;
}

void File::write_all(std::string_view contents) const {
  while (!contents.empty()) {
    const ssize_t result = write_within_limit(descriptor_, contents.data(), contents.size());
    contents.remove_prefix(check_result(result, "cannot write "));
  }
}

void File::sync_to_disk() const { check_result(fsync(descriptor_), "cannot sync "); }

size_t File::check_result(ssize_t result, const char* action) const {
  if (result < 0) throw std::system_error(errno, std::generic_category(), action + path_.string());
  return result;
}

std::string read_file(const std::filesystem::path& path) { return File(path, O_RDONLY).read_all(); }

std::string read_file_despite_descriptor_limit(const std::filesystem::path& path) try {
  return read_file(path);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::too_many_files_open) throw;
  const CancellationBlocker cancellation_blocker;
  const SignalBlocker signal_blocker;
  std::optional<std::string> contents = std::async(std::launch::async, [&path]() -> std::optional<std::string> {
                                          // Only this thread's table changes, so the process keeps its descriptors and
                                          // file locks.
                                          if (close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0)
                                            return std::nullopt;
                                          return read_file(path);
                                        }).get();
  if (!contents) throw;
  return *std::move(contents);
}

void sync_parent_directory(const std::filesystem::path& path) {
  File(std::filesystem::absolute(path).parent_path(), O_RDONLY | O_DIRECTORY).sync_to_disk();
}

void write_file(const std::filesystem::path& path, std::string_view contents, mode_t permissions) {
  replace_file(path, [contents](const File& file) { file.write_all(contents); }, permissions);
}

void replace_file(const std::filesystem::path& path, const std::function<void(const File&)>& write_contents,
                  mode_t permissions) {
  const std::string temporary_path = path.string() + ".tmp" + std::to_string(gettid());
  try {
    const File file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC, permissions);
    write_contents(file);
    file.sync_to_disk();
    std::filesystem::rename(temporary_path, path);
  } catch (...) {
    unlink(temporary_path.c_str());
    throw;
  }
  sync_parent_directory(path);
}

}  // namespace clustermap::os

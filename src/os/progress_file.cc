#include "os/progress_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace clustermap::os {

std::shared_ptr<File> ProgressFile::open_file(int flags) const {
  if (lifetime_ == Lifetime::kDurable) return std::make_shared<File>(path_, flags, 0600);
  auto file = std::make_shared<File>(path_, flags | O_NOFOLLOW | O_NONBLOCK, 0600);
  struct stat status{};
  file->check_result(fstat(file->get_descriptor(), &status), "cannot stat ");
  if (status.st_uid != geteuid() || status.st_nlink != 1) {
    throw std::system_error(std::make_error_code(std::errc::permission_denied),
                            path_.string() + " belongs to another user, or has a second link");
  }
  return file;
}

ProgressFile::Contents ProgressFile::read_contents() const try {
  const std::string bytes = open_file(O_RDONLY)->read_all();
  if (bytes.size() != kIdentityBytes + value_bytes_) return {};
  return {bytes.substr(0, kIdentityBytes), bytes.substr(kIdentityBytes)};
} catch (const std::system_error& error) {
  const bool is_lost = error.code() == std::errc::no_such_file_or_directory || error.code() == std::errc::io_error;
  if (!is_lost && lifetime_ == Lifetime::kDurable) throw;
  return {};
}

void ProgressFile::write_contents(std::string_view store_identity, std::string_view value) {
  const bool is_first_write = output_ == nullptr;
  // A write to part of an unreadable sector would fail too.
  if (is_first_write && read_contents().value.empty()) std::filesystem::remove(path_);
  // Overwriting needs no free space, so a full file system outside the store does not stop this member from voting.
  const std::shared_ptr<File> file = is_first_write ? open_file(O_WRONLY | O_CREAT) : output_;
  const std::string bytes = std::string(store_identity).append(value);
  const size_t written_bytes =
      file->check_result(pwrite(file->get_descriptor(), bytes.data(), bytes.size(), 0), "cannot write ");
  if (written_bytes != bytes.size()) {
    throw std::system_error(std::make_error_code(std::errc::no_space_on_device), "cannot write " + path_.string());
  }
  if (lifetime_ == Lifetime::kDurable) {
    file->check_result(fdatasync(file->get_descriptor()), "cannot sync ");
    if (is_first_write) sync_parent_directory(path_);
  }
  output_ = file;
}

}  // namespace clustermap::os

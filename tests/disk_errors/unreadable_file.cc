// For LD_PRELOAD: every read from the start of one file fails with EIO. That file is the one of which the path in
// UNREADABLE_FILE is a hard link, so the error follows a rename, and ends when the link is deleted.
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>

namespace {

bool is_unreadable(int descriptor) {
  const char* path = std::getenv("UNREADABLE_FILE");
  struct stat unreadable{};
  struct stat opened{};
  return path != nullptr && stat(path, &unreadable) == 0 && fstat(descriptor, &opened) == 0 &&
         unreadable.st_dev == opened.st_dev && unreadable.st_ino == opened.st_ino;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (offset > 0 || !is_unreadable(descriptor)) return syscall(SYS_pread64, descriptor, buffer, size, offset);
  errno = EIO;
  return -1;
}

extern "C" ssize_t pread64(int descriptor, void* buffer, size_t size, off64_t offset) {
  return pread(descriptor, buffer, size, offset);
}

extern "C" ssize_t read(int descriptor, void* buffer, size_t size) {
  if (!is_unreadable(descriptor)) return syscall(SYS_read, descriptor, buffer, size);
  errno = EIO;
  return -1;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

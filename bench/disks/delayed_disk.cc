// Usage: delayed_disk MOUNT_POINT CONTROL_FILE SIZE_BYTES
// A FUSE file system with one in-memory file, `disk`, as the backing file of a loop device. Each flush of the device
// takes the microseconds in CONTROL_FILE, a native int64. It serves one request at a time, so flushes never overlap.
#define FUSE_USE_VERSION 31
#include <fcntl.h>
#include <fuse.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <string_view>

namespace {

int disk_descriptor = -1;
int control_descriptor = -1;
off_t disk_bytes = 0;

int to_result(ssize_t result) { return result < 0 ? -errno : static_cast<int>(result); }

int get_attributes(const char* path, struct stat* status, fuse_file_info* /*info*/) {
  const bool is_root = std::string_view(path) == "/";
  if (!is_root && std::string_view(path) != "/disk") return -ENOENT;
  *status = {};
  status->st_mode = is_root ? S_IFDIR | 0700 : S_IFREG | 0600;
  status->st_nlink = 1;
  status->st_size = is_root ? 0 : disk_bytes;
  return 0;
}

int read_range(const char* /*path*/, char* buffer, size_t size, off_t offset, fuse_file_info* /*info*/) {
  return to_result(pread(disk_descriptor, buffer, size, offset));
}

int write_range(const char* /*path*/, const char* buffer, size_t size, off_t offset, fuse_file_info* /*info*/) {
  return to_result(pwrite(disk_descriptor, buffer, size, offset));
}

int flush_disk(const char* /*path*/, int /*is_data_only*/, fuse_file_info* /*info*/) {
  int64_t delay_us = 0;
  if (pread(control_descriptor, &delay_us, sizeof delay_us, 0) != sizeof delay_us) return -EIO;
  return delay_us > 0 ? to_result(usleep(static_cast<useconds_t>(delay_us))) : 0;
}

int zero_range(const char* /*path*/, int /*mode*/, off_t offset, off_t size, fuse_file_info* /*info*/) {
  return to_result(fallocate(disk_descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size));
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 4) {
    std::fputs("Usage: delayed_disk MOUNT_POINT CONTROL_FILE SIZE_BYTES\n", stderr);
    return 2;
  }
  control_descriptor = open(arguments[2], O_RDONLY);
  disk_descriptor = memfd_create("disk", 0);
  disk_bytes = std::strtoll(arguments[3], nullptr, 10);
  if (control_descriptor < 0 || ftruncate(disk_descriptor, disk_bytes) != 0) {
    std::perror("delayed_disk: cannot open CONTROL_FILE or allocate SIZE_BYTES");
    return 1;
  }
  fuse_operations operations{};
  operations.getattr = get_attributes;
  operations.read = read_range;
  operations.write = write_range;
  operations.fsync = flush_disk;
  operations.fallocate = zero_range;
  std::array foreground_option = std::to_array("-f");
  std::array single_thread_option = std::to_array("-s");
  std::array fuse_arguments{arguments[0], foreground_option.data(), single_thread_option.data(), arguments[1]};
  return fuse_main(fuse_arguments.size(), fuse_arguments.data(), &operations, nullptr);
}

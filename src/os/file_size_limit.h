#pragma once

#include <sys/resource.h>
#include <unistd.h>

#include <cerrno>

// A write beyond RLIMIT_FSIZE raises SIGXFSZ, which ends an application that does not handle it.
namespace clustermap::os {

inline bool exceeds_file_size_limit(size_t byte_count) {
  rlimit limit{};
  return getrlimit(RLIMIT_FSIZE, &limit) == 0 && byte_count > limit.rlim_cur;
}

// As pwrite, but fails with EFBIG without the signal.
inline ssize_t write_within_limit(int descriptor, const void* data, size_t size, off_t offset) {
  if (!exceeds_file_size_limit(static_cast<size_t>(offset) + size)) return pwrite(descriptor, data, size, offset);
  errno = EFBIG;
  return -1;
}

// As write, but fails with EFBIG without the signal.
inline ssize_t write_within_limit(int descriptor, const void* data, size_t size) {
  const off_t offset = exceeds_file_size_limit(RLIM_INFINITY) ? lseek(descriptor, 0, SEEK_CUR) : -1;
  if (offset < 0 || !exceeds_file_size_limit(static_cast<size_t>(offset) + 1)) return write(descriptor, data, size);
  errno = EFBIG;
  return -1;
}

}  // namespace clustermap::os

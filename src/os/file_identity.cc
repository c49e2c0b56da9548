#include "os/file_identity.h"

#include <endian.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <system_error>

namespace clustermap::os {
namespace {

std::string encode_identity(const struct statx& status) {
  const std::array<uint64_t, 3> numbers{htobe64(status.stx_ino), htobe64(status.stx_btime.tv_sec),
                                        htobe64(status.stx_btime.tv_nsec)};
  return {reinterpret_cast<const char*>(numbers.data()), sizeof numbers};
}

}  // namespace

std::string read_file_identity(const std::filesystem::path& path) {
  struct statx status{};
  if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status) == 0) return encode_identity(status);
  if (errno == ENOENT) return {};
  throw std::system_error(errno, std::generic_category(), path);
}

std::string read_file_identity(const File& file) {
  struct statx status{};
  file.check_result(statx(file.get_descriptor(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status), "cannot stat ");
  return encode_identity(status);
}

}  // namespace clustermap::os

#include "records/memory_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <utility>

#include "os/system_call.h"

namespace clustermap {
namespace {

constexpr int kSeals = F_SEAL_FUTURE_WRITE | F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL;

}  // namespace

char* map_memory(void* address, size_t byte_count, int protection, int flags, int descriptor, size_t offset) {
  void* result = mmap(address, byte_count, protection, flags | (address == nullptr ? 0 : MAP_FIXED), descriptor,
                      static_cast<off_t>(offset));
  check_system_call(result == MAP_FAILED ? -1 : 0, "mmap");
  return static_cast<char*>(result);
}

UniqueDescriptor create_memory_file(size_t byte_count) {
  UniqueDescriptor file(check_system_call(memfd_create("clustermap", MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create"));
  check_system_call(ftruncate(file.get(), static_cast<off_t>(byte_count)), "ftruncate");
  return file;
}

void seal_memory_file(int descriptor) { check_system_call(fcntl(descriptor, F_ADD_SEALS, kSeals), "F_ADD_SEALS"); }

void check_memory_file(int descriptor, size_t byte_count) {
  // Unlike fstat, lseek needs no system call that takes a path, which a confined worker may not make.
  if ((check_system_call(fcntl(descriptor, F_GET_SEALS), "F_GET_SEALS") & kSeals) != kSeals ||
      std::cmp_not_equal(lseek(descriptor, 0, SEEK_END), byte_count)) {
    throw std::system_error(EINVAL, std::generic_category(), "a memory file is not sealed or has an unexpected size");
  }
}

}  // namespace clustermap

#include "os/boot_id.h"

#include <sys/mman.h>
#include <sys/random.h>
#include <sys/vfs.h>

#include <bit>

#include "os/descriptors.h"
#include "os/files.h"
#include "os/system_call.h"

namespace clustermap::os {

std::string read_boot_id() try {
  return read_file("/proc/sys/kernel/random/boot_id");
} catch (const std::system_error&) {
  // ProcSubset=pid hides that file. Since Linux 5.13, the file system of memory files gets a random id at each boot.
  const UniqueDescriptor file(check_system_call(memfd_create("boot-id", MFD_CLOEXEC), "memfd_create"));
  struct statfs status = {};
  check_system_call(fstatfs(file.get(), &status), "fstatfs");
  auto id = std::bit_cast<uint64_t>(status.f_fsid);
  if (id >> 32 == 0) check_system_call(getrandom(&id, sizeof id, GRND_INSECURE), "getrandom");
  return std::to_string(id);
}

}  // namespace clustermap::os

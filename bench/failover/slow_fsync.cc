// For LD_PRELOAD: delays every fsync and fdatasync by 500 ms while the file named by SLOW_FSYNC_FILE exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>

namespace {

int sync_slowly(long syscall_number, int descriptor) {
  const char* flag_file = std::getenv("SLOW_FSYNC_FILE");
  if (flag_file != nullptr && access(flag_file, F_OK) == 0) usleep(500'000);
  return static_cast<int>(syscall(syscall_number, descriptor));
}

}  // namespace

extern "C" int fsync(int descriptor) { return sync_slowly(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return sync_slowly(SYS_fdatasync, descriptor); }

// For LD_PRELOAD: adds CLOCK_SHIFT_SECONDS to the wall clock that the C++ library reads. It also adds the seconds in
// CLOCK_STEP_FILE, one int64_t that a test may overwrite to step the clock of running processes.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <ctime>

namespace {

const volatile int64_t* map_step_file() {
  const char* path = std::getenv("CLOCK_STEP_FILE");
  if (path == nullptr) return nullptr;
  const int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  void* address = mmap(nullptr, sizeof(int64_t), PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) std::abort();
  close(descriptor);
  return static_cast<const int64_t*>(address);
}

const volatile int64_t* const step_seconds = map_step_file();

}  // namespace

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  // The sandbox permits this system call.
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  const char* shift_seconds = std::getenv("CLOCK_SHIFT_SECONDS");
  if (clock == CLOCK_REALTIME && shift_seconds != nullptr) time->tv_sec += std::atol(shift_seconds);
  if (clock == CLOCK_REALTIME && step_seconds != nullptr) time->tv_sec += *step_seconds;
  return result;
}

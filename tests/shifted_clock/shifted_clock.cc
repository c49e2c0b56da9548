// For LD_PRELOAD: adds CLOCK_SHIFT_SECONDS to the wall clock that the C++ library reads.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  // The sandbox permits this system call.
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  const char* shift_seconds = std::getenv("CLOCK_SHIFT_SECONDS");
  if (clock == CLOCK_REALTIME && shift_seconds != nullptr) time->tv_sec += std::atol(shift_seconds);
  return result;
}

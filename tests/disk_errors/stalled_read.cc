// For LD_PRELOAD: stalls one read of a table file by the main thread. Once the file `armed` exists in
// STALLED_READ_DIRECTORY, the next such read renames it to `stalled`, and blocks until that is deleted.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>

namespace {

void stall_if_armed(int descriptor) {
  const char* variable = std::getenv("STALLED_READ_DIRECTORY");
  if (variable == nullptr || gettid() != getpid()) return;
  const std::filesystem::path directory(variable);
  std::error_code error;
  if (std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error).extension() != ".sst") return;
  std::filesystem::rename(directory / "armed", directory / "stalled", error);
  if (error) return;
  while (std::filesystem::exists(directory / "stalled", error)) usleep(10'000);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  stall_if_armed(descriptor);
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

extern "C" ssize_t pread64(int descriptor, void* buffer, size_t size, off64_t offset) {
  return pread(descriptor, buffer, size, offset);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

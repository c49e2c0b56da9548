#include "os/file_sync.h"

#include <fcntl.h>

#include <atomic>
#include <future>
#include <vector>

#include "os/files.h"
#include "os/signal_blocker.h"

namespace clustermap::os {
namespace {

// Concurrent syncs share the flushes of the device, so many files delay a start little.
constexpr size_t kMaxThreadCount = 32;

}  // namespace

void sync_path(const std::filesystem::path& path) try {
  File(path, O_RDONLY).sync_to_disk();
} catch (const std::system_error& error) {
  using enum std::errc;
  const std::error_code code = error.code();
  if (code != no_such_file_or_directory && code != invalid_argument && code != read_only_file_system) throw;
}

void sync_directory_files(const std::filesystem::path& directory) {
  if (!std::filesystem::exists(directory)) return;
  std::vector<std::filesystem::path> files;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    if (entry.is_regular_file()) files.push_back(entry);
  }
  std::atomic<size_t> next_index = 0;
  const auto sync_remaining_files = [&] {
    for (size_t index = next_index++; index < files.size(); index = next_index++) sync_path(files[index]);
  };
  std::vector<std::future<void>> results(std::min(files.size(), kMaxThreadCount));
  for (const SignalBlocker signal_blocker; std::future<void> & result : results)
    result = std::async(sync_remaining_files);
  for (std::future<void>& result : results) result.get();
  sync_path(directory);
}

}  // namespace clustermap::os

#include "replica/server/free_space_monitor.h"

namespace clustermap::replica {
namespace {

constexpr std::chrono::seconds kMeasurementInterval{1};
// Both directories hold only small files, and may be on small file systems.
constexpr uint64_t kLowMemberDirectoryBytes = 64 << 20;
constexpr uint64_t kLowRunDirectoryBytes = 1 << 20;

std::optional<FreeSpaceMonitor::Shortage> find_shortage(const std::filesystem::path& directory, uint64_t min_bytes) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(directory, error);
  // A file system without a size, such as ramfs, reports no available bytes either.
  if (error || space.capacity == 0 || space.available >= min_bytes) return std::nullopt;
  return FreeSpaceMonitor::Shortage{directory, space.available};
}

}  // namespace

FreeSpaceMonitor::FreeSpaceMonitor(net::EventLoop& loop, const NodeConfig& config)
    : config_(config), timer_(loop), thread_(loop) {
  start_measurement();
}

void FreeSpaceMonitor::start_measurement() {
  thread_.run_task(
      [member_directory = config_.file.parent_path(), run_directory = config_.run_directory] {
        const auto shortage = find_shortage(member_directory, kLowMemberDirectoryBytes);
        return shortage ? shortage : find_shortage(run_directory, kLowRunDirectoryBytes);
      },
      [this](std::optional<Shortage> shortage) {
        shortage_ = std::move(shortage);
        timer_.start_once(kMeasurementInterval, [this] { start_measurement(); });
      });
}

}  // namespace clustermap::replica

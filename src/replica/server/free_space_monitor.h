#pragma once

#include "config/config.h"
#include "net/background_thread.h"

namespace clustermap::replica {

// Watches the file systems of the member's directory and of run/, which may differ from that of the store.
class FreeSpaceMonitor {
 public:
  struct Shortage {
    std::filesystem::path directory;
    uint64_t available_bytes;
  };

  FreeSpaceMonitor(net::EventLoop& loop, const NodeConfig& config);

  // Refreshed once a second.
  const std::optional<Shortage>& get_shortage() const { return shortage_; }

 private:
  void start_measurement();

  const NodeConfig& config_;
  std::optional<Shortage> shortage_;
  net::Timer timer_;
  net::BackgroundThread thread_;  // A file system may stall.
};

}  // namespace clustermap::replica

#pragma once

#include <thread>

#include "config/config.h"
#include "os/descriptors.h"

namespace clustermap::server {

// Syncs the files that other programs write for a node, which a power loss would otherwise leave empty: all of them
// before the node starts, and the configuration and the keys whenever they change. Failures are logged.
class NodeFileSyncer {
 public:
  explicit NodeFileSyncer(const NodeConfig& config);
  ~NodeFileSyncer();

 private:
  void sync_changed_files() const;

  const std::vector<std::filesystem::path> files_;
  UniqueDescriptor notifications_;
  UniqueDescriptor stop_event_;
  std::jthread thread_;
};

}  // namespace clustermap::server

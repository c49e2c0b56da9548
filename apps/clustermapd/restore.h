#pragma once

#include "config/config.h"

namespace clustermap::server {

struct RestoreOptions {
  std::filesystem::path backup_file;  // Empty: the member's own store.
  std::vector<std::filesystem::path> cache_directories;
  std::vector<std::filesystem::path> member_directories;  // Copies of other members' files.
  uint64_t min_epoch = 0;
  bool accepts_damaged_store = false;
  bool accepts_failing_record = false;
  bool prefers_cache = false;  // Even if the cache lacks commands of the source.
};

// Starts a new history on the stopped member `config`. Prints a summary as JSON, and advice on standard error.
void restore_cluster(const NodeConfig& config, const RestoreOptions& options);

}  // namespace clustermap::server

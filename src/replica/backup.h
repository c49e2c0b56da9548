#pragma once

#include "config/config.h"

// These functions throw std::runtime_error with a message for the operator.
namespace clustermap::replica {

struct BackupSummary {
  std::string cluster_id;
  int64_t created_ms = 0;  // Unix time.
  bool is_stale = false;   // The member had no quorum, so acknowledged commands may be missing.
  EpochNumber epoch = 0;
  std::string hash;  // 32 bytes.
  CommandIndex last_command_index = 0;
  size_t record_count = 0;
};

// Copies the records and the history of the running member `config` to `file`, which must not exist. With quorum, the
// backup holds every command that was acknowledged before the call.
BackupSummary save_backup(const NodeConfig& config, const std::filesystem::path& file);

// Reads the whole file, and verifies its checksum and its epoch hash.
BackupSummary inspect_backup(const std::filesystem::path& file);

}  // namespace clustermap::replica

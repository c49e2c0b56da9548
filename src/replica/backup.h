#pragma once

#include "config/config.h"
#include "store/backup_file.h"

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

class AdminConnection;

// The bytes of a backup file, with the records and the history of the running member `config`. With quorum, they hold
// every command that was acknowledged before the construction. Calls block. The replica reads each part on request.
class BackupStream {
 public:
  // Without `verifies_records`, the stream needs memory for only one part, and get_summary() describes no records.
  BackupStream(const NodeConfig& config, bool verifies_records);
  ~BackupStream();

  // Returns an empty string after the last part.
  std::string read_part();
  const pb::BackupHeader& get_header() const { return header_; }
  // Requires that all parts are read.
  BackupSummary get_summary() const;

 private:
  std::unique_ptr<AdminConnection> connection_;
  pb::BackupHeader header_;
  store::BackupEncoder encoder_;
  std::string unread_bytes_;
  store::TransferReceiver receiver_{{}, 1};
  std::optional<store::TransferReceiver::Completion> completion_;
};

// Writes a verified BackupStream to `file`, which must not exist.
BackupSummary save_backup(const NodeConfig& config, const std::filesystem::path& file);

// Reads the whole file, and verifies its checksum and its epoch hash.
BackupSummary inspect_backup(const std::filesystem::path& file);

}  // namespace clustermap::replica

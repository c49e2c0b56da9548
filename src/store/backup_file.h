#pragma once

#include <filesystem>

#include "store/transfer.h"

// A backup file holds the chunks of a transfer to an empty store. Errors are thrown as std::runtime_error.
namespace clustermap::store {

class BackupWriter {
 public:
  // Only the owner may read the file. It appears at `path`, which must not exist, when finish_file() succeeds.
  BackupWriter(std::filesystem::path path, const pb::BackupHeader& header);
  BackupWriter(const BackupWriter&) = delete;
  ~BackupWriter();

  void write_frame(const google::protobuf::MessageLite& message);
  void finish_file();

 private:
  void write_bytes(std::string_view bytes);

  std::filesystem::path path_;
  std::string temporary_path_;
  FILE* stream_ = nullptr;
  Digest checksum_{};
};

struct BackupContents {
  pb::BackupHeader header;
  TransferReceiver::Completion transfer;
};

// `on_row` may receive rows of a file that turns out to be damaged.
BackupContents read_backup(const std::filesystem::path& path, const TransferReceiver::RowHandler& on_row,
                           const ArchivePageHandler& on_archive_page = {});

}  // namespace clustermap::store

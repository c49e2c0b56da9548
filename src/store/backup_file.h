#pragma once

#include <filesystem>

#include "store/transfer.h"

// A backup file holds the chunks of a transfer to an empty store. Errors are thrown as std::runtime_error.
namespace clustermap::store {

// Returns the consecutive parts of one file: first the header, then each chunk.
class BackupEncoder {
 public:
  std::string encode_header(const pb::BackupHeader& header);
  std::string encode_frame(const google::protobuf::MessageLite& message);

 private:
  Digest checksum_{};
};

class BackupWriter {
 public:
  // Only the owner may read the file. It appears at `path`, which must not exist, when finish_file() succeeds.
  explicit BackupWriter(std::filesystem::path path);
  BackupWriter(const BackupWriter&) = delete;
  ~BackupWriter();

  void write_bytes(std::string_view bytes);
  void finish_file();

 private:
  std::filesystem::path path_;
  std::string temporary_path_;
  FILE* stream_ = nullptr;
};

struct BackupContents {
  pb::BackupHeader header;
  TransferReceiver::Completion transfer;
};

// `on_row` may receive rows of a file that turns out to be damaged.
BackupContents read_backup(const std::filesystem::path& path, const TransferReceiver::RowHandler& on_row,
                           const ArchivePageHandler& on_archive_page = {});

}  // namespace clustermap::store

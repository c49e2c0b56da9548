#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

namespace rocksdb {
class FileSystem;
}  // namespace rocksdb

// While writes are small, RocksDB's write-ahead log is filled with zeros in advance, so that an fsync writes no
// metadata. A power loss can then leave any of the unsynced sectors zero, where it would otherwise shorten the file.
// See journal/commit-packets-and-syncs.md.
namespace clustermap::store {

// Returns the offset of the first record of `log` that fails its checksum and lacks a sector, or else the log's size.
size_t find_torn_record(std::string_view log);

struct LogCorrection {
  size_t byte_count = 0;
  size_t end_offset = 0;  // Of the last write with a corrected byte. A write can span several records.
};

// Corrects each record in which the checksum locates one wrong byte, up to the first with other damage.
LogCorrection correct_byte_errors(std::string& log);

// A file system that writes such logs, and reads the newest one only up to its first torn record.
std::shared_ptr<rocksdb::FileSystem> create_zero_filling_file_system();

}  // namespace clustermap::store

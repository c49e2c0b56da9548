#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <string_view>

namespace rocksdb {
class FileSystem;
}  // namespace rocksdb

// While writes are small or infrequent, RocksDB's write-ahead log is filled with zeros in advance, so that an fsync
// writes no metadata. A power loss can then leave any of the unsynced sectors zero, where it would otherwise shorten
// the file. See journal/commit-packets-and-syncs.md.
namespace clustermap::store {

// Returns the offset of the first record of `log` that fails its checksum and lacks a sector, or else the log's size.
size_t find_torn_record(std::string_view log);

// A file system that writes such logs, and reads the newest one only up to its first torn record.
std::shared_ptr<rocksdb::FileSystem> create_zero_filling_file_system();

}  // namespace clustermap::store

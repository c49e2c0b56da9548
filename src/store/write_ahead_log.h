#pragma once

#include <cstddef>
#include <memory>
#include <string_view>

namespace rocksdb {
class Env;
}  // namespace rocksdb

// While writes are small, RocksDB's write-ahead log is filled with zeros in advance, so that an fsync writes no
// metadata. A power loss can then leave any of the unsynced sectors zero, where it would otherwise shorten the file.
// See journal/commit-packets-and-syncs.md.
namespace clustermap::store {

// Returns the offset of the first record of `log` that fails its checksum and lacks a sector, or else the log's size.
size_t find_torn_record(std::string_view log);

// An environment that writes such logs, and reads the newest one only up to its first torn record.
std::unique_ptr<rocksdb::Env> create_zero_filling_environment();

}  // namespace clustermap::store

#pragma once

#include <memory>

namespace rocksdb {
class FileSystem;
}  // namespace rocksdb

namespace clustermap::store {

// RocksDB parses the properties of a table file before it verifies their checksum, and Debian's build aborts on some
// damage there. The returned file system reports such a file as corrupt when it is opened.
std::shared_ptr<rocksdb::FileSystem> add_table_file_check(const std::shared_ptr<rocksdb::FileSystem>& base);

}  // namespace clustermap::store

#pragma once

#include <filesystem>
#include <memory>

namespace rocksdb {
class FileSystem;
}  // namespace rocksdb

// RocksDB takes a shortened MANIFEST, or one with a wrong record length, for a torn write. It then forgets the newest
// files of some tables and keeps the others. The file SYNCED_MANIFEST shows which part cannot be torn.
namespace clustermap::store {

// A file system that updates SYNCED_MANIFEST after each sync of a MANIFEST.
std::shared_ptr<rocksdb::FileSystem> add_manifest_recording(const std::shared_ptr<rocksdb::FileSystem>& base);

// Throws CorruptionError if the current MANIFEST in `directory` lacks bytes that were synced, or StoreError.
void check_manifest(const std::filesystem::path& directory);

}  // namespace clustermap::store

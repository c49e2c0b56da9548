#pragma once

#include <filesystem>
#include <span>

#include "store/database.h"

namespace clustermap::store {

// The tables as column families of one RocksDB. All methods block, are thread-safe and throw StoreError.
class RocksTables {
 public:
  enum class Mode : uint8_t {
    kReadWrite,  // Creates the database if `directory` does not exist.
    kReadOnly,
    kSalvage,   // As kReadWrite, but drops the write-ahead log from its first damaged record on.
    kInMemory,  // An empty database that uses no file.
  };

  // Throws std::runtime_error if the database has another format version.
  RocksTables(const std::filesystem::path& directory, Mode mode);
  ~RocksTables();

  // Whether the database in `directory` has a readable MANIFEST that names only some of the tables.
  static bool lacks_tables(const std::filesystem::path& directory);

  std::optional<std::string> find_row(Table table, std::string_view key, ReadMode mode = ReadMode::kBlocking) const;
  void scan_rows(Table table, std::string_view first_key, Direction direction, const RowVisitor& visitor) const;
  // Writes each batch atomically, and without fsync unless it has `records`. Skips Mutation::Kind::kDiscardRange.
  void write_batches(std::span<const std::shared_ptr<const WriteBatch>> batches);
  void sync_writes();
  // Deletes the files whose keys are all in the range of `mutation`.
  void discard_range(const Mutation& mutation);
  // As WriteBatch::first_retained_block.
  void set_first_retained_block(uint64_t block_number);
  // Writes the rows that only the write-ahead log holds to table files.
  void flush_memtables();
  std::vector<std::filesystem::path> list_table_files() const;
  // Verifies the checksum of every block, without the block cache. Ignores a file that is no longer in use.
  void verify_table_file(const std::filesystem::path& path) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace clustermap::store

#include "store/table_ingestion.h"

#include <absl/cleanup/cleanup.h>
#include <rocksdb/sst_file_writer.h>

#include <filesystem>
#include <map>

namespace clustermap::store {
namespace {

std::string make_file_path(const std::string& directory, size_t table_index) {
  return directory + "/ingestion-" + std::to_string(table_index);
}

// The file of one table. It is created with its first row, because RocksDB refuses an empty one.
class TableWriter {
 public:
  TableWriter(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* handle, std::string path)
      : handle_(handle),
        path_(std::move(path)),
        writer_(rocksdb::EnvOptions(database.GetDBOptions()), database.GetOptions(handle), handle) {}

  // The keys must ascend. Returns false once a write has failed.
  bool add_row(std::string_view key, std::optional<std::string_view> value) {
    if (!std::exchange(has_rows_, true)) status_ = writer_.Open(path_);
    if (status_.ok()) status_ = value ? writer_.Put(key, *value) : writer_.Delete(key);
    return status_.ok();
  }

  // Syncs the file, and appends it to `files` unless it has no row.
  rocksdb::Status finish_file(std::vector<rocksdb::IngestExternalFileArg>& files) {
    if (!has_rows_ || !status_.ok()) return status_;
    rocksdb::IngestExternalFileArg& file = files.emplace_back();
    file.column_family = handle_;
    file.external_files = {path_};
    file.options.move_files = true;
    file.options.write_global_seqno = false;  // It would invalidate the checksum that add_table_file_check() verifies.
    return writer_.Finish();
  }

 private:
  rocksdb::ColumnFamilyHandle* handle_;
  std::string path_;
  rocksdb::SstFileWriter writer_;
  bool has_rows_ = false;
  rocksdb::Status status_;
};

// Adds the rows that turn the stored records into `records`.
rocksdb::Status add_record_changes(rocksdb::DB& database, rocksdb::ColumnFamilyHandle* handle, const RecordSet& records,
                                   TableWriter& writer) {
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  options.ignore_range_deletions = true;  // As in RocksTables::scan_rows().
  const std::unique_ptr<rocksdb::Iterator> row(database.NewIterator(options, handle));
  row->SeekToFirst();
  records.scan_records({}, {}, [&](std::string_view key, std::string_view value) {
    for (; row->Valid() && row->key().ToStringView() < key; row->Next())
      writer.add_row(row->key().ToStringView(), std::nullopt);
    const bool has_key = row->Valid() && row->key().ToStringView() == key;
    const bool is_unchanged = has_key && row->value().ToStringView() == value;
    if (has_key) row->Next();
    return is_unchanged || writer.add_row(key, value);
  });
  while (row->Valid() && writer.add_row(row->key().ToStringView(), std::nullopt)) row->Next();
  return row->status();
}

void add_mutations(const WriteBatch& batch, Table table, TableWriter& writer) {
  std::map<std::string_view, std::optional<std::string_view>> rows;
  for (const Mutation& mutation : batch.mutations) {
    if (mutation.table != table) continue;
    if (mutation.kind == Mutation::Kind::kPut) rows[mutation.key] = mutation.value;
    if (mutation.kind == Mutation::Kind::kDelete) rows[mutation.key] = std::nullopt;
  }
  for (const auto& [key, value] : rows) writer.add_row(key, value);
}

}  // namespace

rocksdb::Status ingest_batch(rocksdb::DB& database, std::span<rocksdb::ColumnFamilyHandle* const> handles,
                             const WriteBatch& batch) {
  const absl::Cleanup remover = [&] { remove_ingestion_files(database.GetName()); };
  std::vector<rocksdb::IngestExternalFileArg> files;
  for (size_t index = 0; index < kTableCount; ++index) {
    TableWriter writer(database, handles[index], make_file_path(database.GetName(), index));
    rocksdb::Status status;
    if (static_cast<Table>(index) == Table::kRecords) {
      status = add_record_changes(database, handles[index], *batch.records, writer);
    } else {
      add_mutations(batch, static_cast<Table>(index), writer);
    }
    if (status.ok()) status = writer.finish_file(files);
    if (!status.ok()) return status;
  }
  return files.empty() ? rocksdb::Status() : database.IngestExternalFiles(files);
}

// Such a file may be a second link to a table file, so it must not be overwritten.
void remove_ingestion_files(const std::string& directory) {
  std::error_code ignored_error;  // The next write to the directory reports it.
  for (size_t index = 0; index < kTableCount; ++index)
    std::filesystem::remove(make_file_path(directory, index), ignored_error);
}

}  // namespace clustermap::store

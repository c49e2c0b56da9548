#include "store/rocks_tables.h"

#include <fcntl.h>
#include <rocksdb/compaction_filter.h>
#include <rocksdb/convenience.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/perf_level.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <mutex>

#include "os/files.h"
#include "store/manifest_check.h"
#include "store/table_file_check.h"
#include "store/table_ingestion.h"
#include "store/write_ahead_log.h"

namespace clustermap::store {
namespace {

constexpr std::array<const char*, kTableCount> kTableNames = {
    "default", "log", "records", "commands", "results", "epochs", "reproducers", "requests", "audit_index"};
// A restart replays at most this much of the write-ahead log.
constexpr size_t kMaxWalBytes = 32 << 20;
constexpr size_t kBlockCacheBytes = 16 << 20;

// RocksDB reaches its directory through a descriptor. If a disk is mounted over that directory, it would otherwise
// create and delete files in the store on that disk.
constexpr std::string_view kDescriptorPrefix = "/proc/self/fd/";

std::string resolve_descriptor_path(std::string message) {
  const size_t start = message.find(kDescriptorPrefix);
  if (start == std::string::npos) return message;
  const size_t size = message.find_first_not_of("0123456789", start + kDescriptorPrefix.size()) - start;
  std::error_code error;
  const std::filesystem::path target = std::filesystem::read_symlink(message.substr(start, size), error);
  return error ? message : message.replace(start, size, target.string());
}

void check_status(const rocksdb::Status& status) {
  if (status.ok()) return;
  const std::string message = resolve_descriptor_path(status.ToString());
  if (status.IsCorruption() || status.IsPathNotFound()) throw CorruptionError(message);
  throw StoreError(message);
}

// Drops the index rows of trimmed result blocks during compaction, so trimming costs no write per row.
class TrimmedBlockFilter final : public rocksdb::CompactionFilter {
 public:
  bool Filter(int /*level*/, const rocksdb::Slice& /*key*/, const rocksdb::Slice& value, std::string* /*new_value*/,
              bool* /*value_changed*/) const override {
    return value.size() >= kNumberBytes && decode_number(value.ToStringView()) < first_retained_block;
  }
  const char* Name() const override { return "TrimmedBlockFilter"; }

  std::atomic<uint64_t> first_retained_block = 0;
};

class ExpiredResultFilter final : public rocksdb::CompactionFilter {
 public:
  bool Filter(int /*level*/, const rocksdb::Slice& key, const rocksdb::Slice& value, std::string* /*new_value*/,
              bool* /*value_changed*/) const override {
    const std::lock_guard lock(mutex_);
    return key.starts_with(kArchiveKeyPrefix) && value.ToStringView() < first_day_;
  }
  const char* Name() const override { return "ExpiredResultFilter"; }

  void set_first_day(const std::string& day) {
    const std::lock_guard lock(mutex_);
    first_day_ = day;
  }

 private:
  mutable std::mutex mutex_;
  std::string first_day_;
};

// SyncWAL() records a closed log in the MANIFEST without excluding flushes. If one deletes that log first and the
// MANIFEST is replaced in between, RocksDB 7.8 reports "Missing WAL" at the next start. A flush syncs the closed logs
// before it begins, so it has to wait only for the sync that is in progress then.
class FlushGate final : public rocksdb::EventListener {
 public:
  rocksdb::Status sync_log(rocksdb::DB& database) {
    const std::lock_guard lock(mutex_);
    ++sync_phase_;
    rocksdb::Status status = database.SyncWAL();
    ++sync_phase_;
    sync_phase_.notify_all();
    return status;
  }

  void OnFlushBegin(rocksdb::DB* /*database*/, const rocksdb::FlushJobInfo& /*flush*/) override {
    if (const uint32_t phase = sync_phase_; phase % 2 == 1) sync_phase_.wait(phase);
  }

 private:
  std::mutex mutex_;
  std::atomic<uint32_t> sync_phase_ = 0;  // Odd during a sync. Successive syncs could starve a waiter for mutex_.
};

// Replaces RocksDB's own log file, which cannot be written on a full disk.
class ErrorLogger final : public rocksdb::Logger {
 public:
  ErrorLogger() : Logger(rocksdb::ERROR_LEVEL) {}

  using Logger::Logv;
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 512> text{};
    std::vsnprintf(text.data(), text.size(), format, arguments);
    spdlog::error("rocksdb_error message={}", resolve_descriptor_path(text.data()));
  }
};

rocksdb::DBOptions make_database_options(RocksTables::Mode mode, rocksdb::Env& environment) {
  rocksdb::DBOptions options;
  options.env = &environment;
  options.create_if_missing = true;
  options.create_missing_column_families = true;
  options.info_log = std::make_shared<ErrorLogger>();
  // The default mode silently drops everything after a damaged record.
  options.wal_recovery_mode = mode == RocksTables::Mode::kSalvage
                                  ? rocksdb::WALRecoveryMode::kPointInTimeRecovery
                                  : rocksdb::WALRecoveryMode::kTolerateCorruptedTailRecords;
  // Otherwise an older write-ahead log that is missing or truncated would leave a gap before the later ones.
  options.track_and_verify_wals_in_manifest = true;
  options.max_total_wal_size = kMaxWalBytes;
  options.max_bgerror_resume_count = 0;
  options.max_open_files = 2048;
  options.max_file_opening_threads = 2;
  options.max_background_jobs = 4;
  options.max_manifest_file_size = 4 << 20;
  options.skip_stats_update_on_db_open = true;
  options.allow_concurrent_memtable_write = false;
  options.avoid_unnecessary_blocking_io = true;
  options.bytes_per_sync = 1 << 20;
  options.stats_dump_period_sec = 0;
  options.stats_persist_period_sec = 0;
  return options;
}

rocksdb::ColumnFamilyOptions make_table_options(Table table, const std::shared_ptr<rocksdb::Cache>& block_cache,
                                                const TrimmedBlockFilter& filter) {
  rocksdb::ColumnFamilyOptions options;
  rocksdb::BlockBasedTableOptions file_options;
  file_options.block_cache = block_cache;
  // The defaults of RocksDB 7.8, on which add_table_file_check() relies.
  file_options.format_version = 5;
  file_options.checksum = rocksdb::kXXH3;
  options.write_buffer_size = kMaxWalBytes;
  options.max_write_buffer_number = 4;
  options.compression = rocksdb::kLZ4Compression;
  options.target_file_size_base = 16 << 20;
  // discard_range() cannot delete files of level 0.
  options.level0_file_num_compaction_trigger = 2;
  if (table == Table::kRequests || table == Table::kAuditIndex) options.compaction_filter = &filter;
  if (table == Table::kRecords || options.compaction_filter != nullptr) {
    options.compaction_style = rocksdb::kCompactionStyleUniversal;
    options.compaction_options_universal.max_size_amplification_percent = 100;
    options.level0_file_num_compaction_trigger = 6;
  }
  if (table == Table::kState) {
    // The archive grows without limit, so its indexes and filters are paged through the block cache.
    file_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
    file_options.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
    file_options.partition_filters = true;
    options.target_file_size_multiplier = 2;
  }
  if (table == Table::kRequests) file_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(14));
  if (file_options.filter_policy) {
    // Almost every lookup is for a new request id.
    options.memtable_whole_key_filtering = true;
    options.memtable_prefix_bloom_size_ratio = 0.01;
  }
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(file_options));
  return options;
}

void prepare_directory(const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory);
  // RocksDB would create a new database and delete the files of the old one.
  if (!std::filesystem::exists(directory / "CURRENT")) {
    for (const auto& file : std::filesystem::directory_iterator(directory)) {
      if (file.path().extension() == ".sst") throw CorruptionError((directory / "CURRENT").string() + " is missing");
    }
  }
  check_manifest(directory);
}

}  // namespace

struct RocksTables::State {
  rocksdb::ColumnFamilyHandle* get_handle(Table table) const { return handles[static_cast<size_t>(table)].get(); }

  std::optional<os::File> directory;
  TrimmedBlockFilter filter;
  ExpiredResultFilter archive_filter;
  std::shared_ptr<FlushGate> flush_gate = std::make_shared<FlushGate>();
  std::unique_ptr<rocksdb::Env> environment =
      rocksdb::NewCompositeEnv(add_manifest_recording(add_table_file_check(create_zero_filling_file_system())));
  std::unique_ptr<rocksdb::DB> database;
  std::vector<std::unique_ptr<rocksdb::ColumnFamilyHandle>> handles;
};

RocksTables::RocksTables(const std::filesystem::path& directory, Mode mode) : state_(std::make_unique<State>()) {
  std::string path = directory;
  if (mode == Mode::kInMemory) {
    state_->environment.reset(rocksdb::NewMemEnv(rocksdb::Env::Default()));
  } else {
    prepare_directory(directory);
    path = fmt::format("{}{}", kDescriptorPrefix,
                       state_->directory.emplace(directory, O_RDONLY | O_DIRECTORY).get_descriptor());
  }
  const auto block_cache = rocksdb::NewLRUCache(kBlockCacheBytes);
  std::vector<rocksdb::ColumnFamilyDescriptor> descriptors;
  descriptors.reserve(kTableCount);
  for (const char* name : kTableNames) {
    descriptors.emplace_back(name,
                             make_table_options(static_cast<Table>(descriptors.size()), block_cache, state_->filter));
  }
  descriptors[static_cast<size_t>(Table::kState)].options.compaction_filter = &state_->archive_filter;
  rocksdb::DBOptions options = make_database_options(mode, *state_->environment);
  options.listeners.push_back(state_->flush_gate);
  std::vector<rocksdb::ColumnFamilyHandle*> handles;
  rocksdb::DB* database = nullptr;
  check_status(mode == Mode::kReadOnly ? rocksdb::DB::OpenForReadOnly(options, path, descriptors, &handles, &database)
                                       : rocksdb::DB::Open(options, path, descriptors, &handles, &database));
  state_->database.reset(database);
  for (rocksdb::ColumnFamilyHandle* handle : handles) state_->handles.emplace_back(handle);
  if (mode == Mode::kReadWrite || mode == Mode::kSalvage) remove_ingestion_files(directory);

  const auto version = find_row(Table::kState, kFormatVersionKey);
  constexpr std::array kReadableVersions{kFormatVersion, kGapFormatVersion, kNeedsRollbackFormatVersion,
                                         kGenerationFormatVersion, kRecordFormat6Version};
  if (version && std::ranges::count(kReadableVersions, decode_number(*version)) == 0) {
    throw std::runtime_error(fmt::format("{} has store format version {}, which a later release has written",
                                         directory.string(), decode_number(*version)));
  }
  if (!version && mode != Mode::kReadOnly)
    check_status(database->Put({}, kFormatVersionKey, encode_number(kFormatVersion)));
}

RocksTables::~RocksTables() = default;

bool RocksTables::lacks_tables(const std::filesystem::path& directory) {
  std::vector<std::string> names;
  return rocksdb::DB::ListColumnFamilies({}, directory, &names).ok() && names.size() < kTableCount;
}

std::optional<std::string> RocksTables::find_row(Table table, std::string_view key, ReadMode mode) const {
  rocksdb::ReadOptions options;
  if (mode == ReadMode::kCacheOnly) options.read_tier = rocksdb::kBlockCacheTier;
  std::string value;
  const rocksdb::Status status = state_->database->Get(options, state_->get_handle(table), key, &value);
  // If a table file is not open, RocksDB returns an empty value instead of Incomplete.
  if (mode == ReadMode::kCacheOnly && (status.IsIncomplete() || (status.ok() && value.empty()))) throw CacheMiss();
  if (status.IsNotFound()) return std::nullopt;
  check_status(status);
  return value;
}

void RocksTables::scan_rows(Table table, std::string_view first_key, Direction direction,
                            const RowVisitor& visitor) const {
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  // The store has none. With them, RocksDB 7.8 ends a scan without an error if the first block of a file is damaged.
  options.ignore_range_deletions = true;
  const std::unique_ptr<rocksdb::Iterator> row(state_->database->NewIterator(options, state_->get_handle(table)));
  const bool is_ascending = direction == Direction::kAscending;
  is_ascending ? row->Seek(first_key) : row->SeekForPrev(first_key);
  while (row->Valid() && visitor(row->key().ToStringView(), row->value().ToStringView())) {
    is_ascending ? row->Next() : row->Prev();
  }
  check_status(row->status());
}

void RocksTables::write_batches(std::span<const std::shared_ptr<const WriteBatch>> batches) {
  // The default level counts every key comparison in thread-local storage.
  rocksdb::SetPerfLevel(rocksdb::PerfLevel::kDisable);
  rocksdb::WriteBatch combined;
  const auto write_combined = [&] {
    if (combined.Count() > 0) check_status(state_->database->Write({}, &combined));
    combined.Clear();
  };
  for (const auto& batch : batches) {
    if (!batch->first_archived_day.empty()) state_->archive_filter.set_first_day(batch->first_archived_day);
    if (batch->records) {
      write_combined();
      sync_writes();
      std::array<rocksdb::ColumnFamilyHandle*, kTableCount> handles{};
      std::ranges::transform(state_->handles, handles.begin(), [](const auto& handle) { return handle.get(); });
      check_status(ingest_batch(*state_->database, handles, *batch));
      continue;
    }
    for (const auto& [kind, table, key, value] : batch->mutations) {
      if (kind == Mutation::Kind::kPut) check_status(combined.Put(state_->get_handle(table), key, value));
      if (kind == Mutation::Kind::kDelete) check_status(combined.Delete(state_->get_handle(table), key));
    }
  }
  write_combined();
}

void RocksTables::sync_writes() { check_status(state_->flush_gate->sync_log(*state_->database)); }

void RocksTables::discard_range(const Mutation& mutation) {
  const rocksdb::Slice begin(mutation.key);
  const rocksdb::Slice end(mutation.value);
  check_status(rocksdb::DeleteFilesInRange(state_->database.get(), state_->get_handle(mutation.table), &begin, &end,
                                           /*include_end=*/false));
}

void RocksTables::set_first_retained_block(uint64_t block_number) {
  state_->filter.first_retained_block = block_number;
}

void RocksTables::flush_memtables() {
  for (const auto& handle : state_->handles) check_status(state_->database->Flush({}, handle.get()));
}

std::vector<std::filesystem::path> RocksTables::list_table_files() const {
  std::vector<rocksdb::LiveFileMetaData> files;
  state_->database->GetLiveFilesMetaData(&files);
  std::vector<std::filesystem::path> paths;
  paths.reserve(files.size());
  for (const auto& file : files) paths.push_back(std::filesystem::path(file.directory) / file.relative_filename);
  return paths;
}

void RocksTables::verify_table_file(const std::filesystem::path& path) const {
  rocksdb::Options options;
  options.env = state_->environment.get();
  rocksdb::SstFileReader reader(options);
  rocksdb::Status status = reader.Open(path);
  if (status.ok()) status = reader.VerifyChecksum();
  if (!status.ok() && std::ranges::count(list_table_files(), path) > 0) check_status(status);
}

}  // namespace clustermap::store

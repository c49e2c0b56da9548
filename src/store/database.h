#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "base/member_progress.h"
#include "records/record_set.h"

// The only interface through which a replica reaches its disk. database.cc describes the rows.
namespace clustermap::store {

// Covers the rows, the transfer stream and the backup file.
inline constexpr uint32_t kFormatVersion = 1;
// Replaces it in a store whose history has gaps, which release 0.4 must not take for trimmed rows.
inline constexpr uint32_t kGapFormatVersion = 1001;
// Releases 0.3 to 0.5 wrote this into a store that release 0.2 had to refuse.
inline constexpr uint32_t kNeedsRollbackFormatVersion = 1002;
// Replaces it in a store whose map has a generation, so that release 0.5 refuses the store after the finalization.
inline constexpr uint32_t kGenerationFormatVersion = 1003;
// Replaces that while the records have format 6, so that release 0.6 refuses the store after the finalization of 0.7.
inline constexpr uint32_t kRecordFormat6Version = 1004;
inline constexpr const char* kFormatVersionKey = "format_version";
// Starts the keys of the ResultArchive. They are in Table::kState, because release 0.4 opens no store with another
// table.
inline constexpr std::string_view kArchiveKeyPrefix = "~";
inline constexpr size_t kArchiveDayBytes = 2;

enum class Table : uint8_t {
  kState,
  kLog,
  kRecords,
  kCommands,
  kResults,
  kEpochs,
  kReproducers,
  kRequests,
  kAuditIndex
};
inline constexpr size_t kTableCount = 9;

struct Mutation {
  enum class Kind : uint8_t {
    kPut,
    kDelete,
    kDiscardRange,  // The keys in [key, value) are never read again; the database deletes them when that is cheap.
  };
  Kind kind;
  Table table;
  std::string key;
  std::string value;
};

enum class Sync : uint8_t {
  kNone,
  kDeferred,  // May wait briefly to share the fsync of a later batch.
  kImmediate,
};

// An atomic write. A crash loses only a suffix of the batches that are not synced.
struct WriteBatch {
  uint64_t sequence = 0;  // Consecutive from 1 in each process.
  Sync sync = Sync::kNone;
  std::deque<Mutation> mutations;
  // If present, the only rows of kRecords after this batch, whatever its mutations are.
  std::optional<RecordSet> records;
  // Once this batch is durable, the database may delete each row of kRequests and kAuditIndex whose value starts with a
  // number below this one.
  uint64_t first_retained_block = 0;
  // Unless empty: the database may delete each row of the archive whose value starts with lower bytes.
  std::string first_archived_day;
  // Unless empty: once this batch is durable, record these bytes outside the database. They increase bytewise.
  std::string sync_position;
  // Unless its epoch is 0: to record outside the database.
  GenerationCounters counters;
};

struct WriteProgress {
  uint64_t written_sequence = 0;  // Reads see this batch and all earlier ones.
  uint64_t synced_sequence = 0;
};

class StoreError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class CorruptionError : public StoreError {
 public:
  using StoreError::StoreError;
};

enum class ReadMode : uint8_t {
  kBlocking,
  kCacheOnly,  // Throws CacheMiss instead of reading the disk.
};
struct CacheMiss : std::exception {};

enum class Direction : uint8_t { kAscending, kDescending };
// Returns false to end the scan.
using RowVisitor = std::function<bool(std::string_view key, std::string_view value)>;

// Sorted key-value tables with synchronous reads, which throw StoreError, and asynchronous writes.
class Database {
 public:
  virtual ~Database() = default;
  virtual std::optional<std::string> find_row(Table table, std::string_view key) const = 0;
  // As find_row(), in ReadMode::kCacheOnly.
  virtual std::optional<std::string> find_cached_row(Table table, std::string_view key) const {
    return find_row(table, key);
  }
  // Starts at `first_key` or, if it is absent, at the next key in `direction`.
  virtual void scan_rows(Table table, std::string_view first_key, Direction direction,
                         const RowVisitor& visitor) const = 0;
  // The implementation reports a WriteProgress to its owner later.
  virtual void start_write(std::shared_ptr<const WriteBatch> batch) = 0;
};

// Numbers in keys and values are big-endian, so key order is numeric order.
inline constexpr size_t kNumberBytes = 8;
std::string encode_number(uint64_t number);
// Reads the first kNumberBytes of `bytes`. Throws CorruptionError if there are fewer.
uint64_t decode_number(std::string_view bytes);

}  // namespace clustermap::store

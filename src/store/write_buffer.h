#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <google/protobuf/message_lite.h>

#include <array>
#include <deque>

#include "store/database.h"

namespace clustermap::store {

// Collects mutations into atomic batches, and lets reads see rows that the database has not written yet.
// That covers the history tables and the archive; the other rows are read only at startup.
class WriteBuffer {
 public:
  struct Snapshot {
    Database& database;
    std::deque<std::shared_ptr<const WriteBatch>> batches;
  };

  explicit WriteBuffer(Database& database) : database_(database) {}
  // A buffer only for reading, which another thread may construct and use.
  explicit WriteBuffer(Snapshot snapshot);

  Snapshot take_snapshot() const;

  void put_row(Table table, std::string key, std::string value);
  void add_mutation(Mutation mutation);
  // Replaces all rows of Table::kRecords without a copy of each. The batch then costs several syncs.
  void replace_records(RecordSet records) { open_batch_.records = std::move(records); }
  void request_sync(Sync sync) { open_batch_.sync = std::max(open_batch_.sync, sync); }
  void set_first_retained_block(uint64_t block_number) { open_batch_.first_retained_block = block_number; }
  void set_first_archived_day(std::string day) { open_batch_.first_archived_day = std::move(day); }
  void set_sync_position(std::string sync_position) { open_batch_.sync_position = std::move(sync_position); }
  void set_counters(const GenerationCounters& counters) { open_batch_.counters = counters; }
  // The sequence number of the batch that collects mutations now.
  uint64_t get_open_sequence() const { return open_batch_.sequence; }
  // Passes the open batch to the database, unless it is empty and needs no sync.
  void submit_batch();
  void release_batches(uint64_t written_sequence);
  size_t get_unwritten_bytes() const { return unwritten_bytes_; }

  std::optional<std::string> find_row(Table table, std::string_view key, ReadMode mode = ReadMode::kBlocking) const;
  // Returns the first key of kAuditIndex at or after `key` in `direction`.
  std::optional<std::string> seek_audit_key(std::string_view key, Direction direction) const;
  void scan_archive_rows(std::string_view first_key, const RowVisitor& visitor) const;
  const Database& get_database() const { return database_; }

 private:
  using RowName = std::pair<Table, std::string_view>;

  void index_mutation(const Mutation& added);

  Database& database_;
  WriteBatch open_batch_{.sequence = 1};
  std::deque<std::shared_ptr<const WriteBatch>> submitted_batches_;
  // Points into the batches.
  absl::flat_hash_map<RowName, const Mutation*> unwritten_rows_;
  absl::btree_multiset<std::string, std::less<>> unwritten_audit_keys_;
  size_t unwritten_bytes_ = 0;
};

// Throws CorruptionError unless `bytes` is a valid encoding.
void parse_row(std::string_view bytes, google::protobuf::MessageLite& message);

template <typename Message>
Message parse_row(std::string_view bytes) {
  Message message;
  parse_row(bytes, message);
  return message;
}

}  // namespace clustermap::store

#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "store/data_directory.h"
#include "store/request_filter.h"
#include "store/scrubber.h"

namespace clustermap::store {

// The Database of a real member. One thread writes and syncs: all batches that arrive during one fsync share the next.
// Another deletes trimmed files and runs the Scrubber.
class DiskDatabase final : public Database {
 public:
  // Called from the database's threads.
  struct Handlers {
    std::function<void(WriteProgress)> on_progress;
    // At most once; no later batch is written. Also if the store could be opened only for reading.
    std::function<void(std::exception_ptr)> on_failure;
    // After a failure, when a new DiskDatabase would be able to write.
    std::function<void()> on_writable = [] {};
  };
  struct Statistics {
    uint64_t sync_count = 0;
    std::chrono::duration<double> sync_time{};
    // These are refreshed once a second.
    uint64_t size_bytes = 0;
    std::optional<uint64_t> available_bytes;
    std::vector<std::string> damaged_stores;
  };

  DiskDatabase(DataDirectory directory, Handlers handlers);
  // Drops the batches that are not written yet.
  ~DiskDatabase() override;

  // Describes the store as it was opened.
  paxos::DiskVerdict check_store() const;
  Statistics get_statistics() const;

  std::optional<std::string> find_row(Table table, std::string_view key) const override {
    return find_filtered_row(table, key, ReadMode::kBlocking);
  }
  std::optional<std::string> find_cached_row(Table table, std::string_view key) const override {
    return find_filtered_row(table, key, ReadMode::kCacheOnly);
  }
  void scan_rows(Table table, std::string_view first_key, Direction direction,
                 const RowVisitor& visitor) const override {
    tables_->scan_rows(table, first_key, direction, visitor);
  }
  void start_write(std::shared_ptr<const WriteBatch> batch) override;

 private:
  using Clock = std::chrono::steady_clock;
  using Batches = std::vector<std::shared_ptr<const WriteBatch>>;
  using Discards = std::map<Table, Mutation>;
  // What becomes due at the next fsync.
  struct UnsyncedWork {
    std::optional<Clock::time_point> sync_deadline;
    ProgressUpdate progress;
    uint64_t first_retained_block = 0;
    Discards discards;
  };

  // Returns the failure if the store could be opened only for reading.
  std::exception_ptr open_tables();
  // Writes what only the journal holds, after a power loss between the two syncs.
  void replay_missing_write();
  void run_until_failure(const std::function<void()>& work);
  void report_failure(const std::exception_ptr& failure);
  void track_progress(const WriteBatch& batch, UnsyncedWork& unsynced);
  std::optional<std::string> find_filtered_row(Table table, std::string_view key, ReadMode mode) const {
    if (table == Table::kRequests && !request_filter_.may_contain_key(key)) return std::nullopt;
    return tables_->find_row(table, key, mode);
  }
  void run_writer();
  // Waits for a batch or for `deadline`. Returns nullopt when this object is being destroyed.
  std::optional<Batches> take_batches(std::optional<Clock::time_point> deadline);
  void write_batches(Batches batches, bool precedes_sync);
  void sync_writes(UnsyncedWork work);
  void run_maintenance();
  void measure_directory();

  DataDirectory directory_;
  Handlers handlers_;
  std::unique_ptr<RocksTables> tables_;
  RequestFilter request_filter_;
  paxos::DiskVerdict verdict_ = paxos::DiskVerdict::kUnverified;
  // Only the writer thread uses these after the construction.
  std::optional<ProgressRecorder> recorder_;
  std::string stored_position_;
  EpochNumber stored_epoch_ = 0;

  mutable std::mutex mutex_;
  std::condition_variable writer_condition_;
  std::condition_variable stop_condition_;
  Batches queued_batches_;
  Discards due_discards_;
  Statistics statistics_;
  bool has_failed_ = false;
  bool is_stopping_ = false;

  Scrubber scrubber_{directory_.get_store_path()};

  std::jthread writer_thread_;
  std::jthread maintenance_thread_;
};

}  // namespace clustermap::store

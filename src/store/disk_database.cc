#include "store/disk_database.h"

#include <utility>

#include "store/log_store.h"
#include "store/state_store.h"

namespace clustermap::store {
namespace {

using namespace std::chrono_literals;

constexpr auto kMaxSyncDeferral = 10ms;
constexpr auto kMaintenanceInterval = 1s;
constexpr size_t kFilteredKeysPerInterval = 250'000;
// Progress without an fsync only frees memory, so it is reported after this many bytes.
constexpr size_t kMaxUnreportedBytes = 256 << 10;

}  // namespace

DiskDatabase::DiskDatabase(DataDirectory directory, Handlers handlers)
    : directory_(std::move(directory)), handlers_(std::move(handlers)) {
  std::exception_ptr failure;
  try {
    failure = open_tables();
    stored_position_ = read_sync_position(*this);
    stored_epoch_ = read_stored_epoch(*this);
    verdict_ = directory_.check_store(stored_position_, stored_epoch_);
  } catch (const std::runtime_error&) {
    if (tables_ || !directory_.is_disk_full()) throw;
    // A store that could not be created has nothing to read. The member reports the failure until there is space.
    tables_ = std::make_unique<RocksTables>(directory_.get_store_path(), RocksTables::Mode::kInMemory);
    failure = std::make_exception_ptr(StoreError(directory_.get_path().string() + " has no space to open a store"));
  }
  if (failure) {
    report_failure(failure);
  } else {
    writer_thread_ = std::jthread([this] { run_until_failure([this] { run_writer(); }); });
  }
  maintenance_thread_ = std::jthread([this] { run_maintenance(); });
}

std::exception_ptr DiskDatabase::open_tables() try {
  tables_ = directory_.open_tables();
  return nullptr;
} catch (const StoreError&) {
  tables_ = std::make_unique<RocksTables>(directory_.get_store_path(), RocksTables::Mode::kReadOnly);
  return std::current_exception();
}

DiskDatabase::~DiskDatabase() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  writer_condition_.notify_one();
  stop_condition_.notify_one();
}

paxos::DiskVerdict DiskDatabase::check_store() const { return verdict_; }

DiskDatabase::Statistics DiskDatabase::get_statistics() const {
  const std::lock_guard lock(mutex_);
  return statistics_;
}

void DiskDatabase::start_write(std::shared_ptr<const WriteBatch> batch) {
  if (const std::lock_guard lock(mutex_); !has_failed_) queued_batches_.push_back(std::move(batch));
  writer_condition_.notify_one();
}

void DiskDatabase::run_until_failure(const std::function<void()>& work) {
  try {
    work();
  } catch (const std::runtime_error&) {
    report_failure(std::current_exception());
  }
}

void DiskDatabase::report_failure(const std::exception_ptr& failure) {
  if (const std::lock_guard lock(mutex_); std::exchange(has_failed_, true)) return;
  handlers_.on_failure(failure);
}

void DiskDatabase::track_progress(const WriteBatch& batch, UnsyncedWork& unsynced) {
  if (batch.counters.epoch > stored_epoch_) unsynced.epoch = stored_epoch_ = batch.counters.epoch;
  if (batch.sync_position.empty()) return;
  unsynced.sync_position = batch.sync_position;
  // A store that has a new sync position also has every earlier epoch.
  if (std::exchange(stored_position_, batch.sync_position) != batch.sync_position) unsynced.epoch = 0;
}

void DiskDatabase::run_writer() {
  // After a crash of the process, the store may hold an epoch that no sync has recorded. This also creates the file.
  if (stored_epoch_ >= directory_.read_recorded_epoch()) directory_.record_epoch(stored_epoch_);
  WriteProgress progress;
  UnsyncedWork unsynced;
  GenerationCounters counters;
  size_t unreported_bytes = 0;
  const auto record_batch = [&](const WriteBatch& batch) {
    progress.written_sequence = batch.sequence;
    unsynced.first_retained_block = batch.first_retained_block;
    track_progress(batch, unsynced);
    if (batch.counters.epoch > 0) counters = batch.counters;
    if (batch.sync == Sync::kImmediate) unsynced.sync_deadline = Clock::time_point();
    if (batch.sync == Sync::kDeferred && !unsynced.sync_deadline)
      unsynced.sync_deadline = Clock::now() + kMaxSyncDeferral;
    for (const Mutation& mutation : batch.mutations) {
      unreported_bytes += mutation.key.size() + mutation.value.size();
      if (mutation.kind == Mutation::Kind::kDiscardRange) unsynced.discards[mutation.table] = mutation;
    }
  };
  while (const auto batches = take_batches(unsynced.sync_deadline)) {
    tables_->write_batches(*batches);
    request_filter_.add_keys(*batches);
    for (const auto& batch : *batches) record_batch(*batch);
    counters_file_.raise_counters(counters);
    if (unsynced.sync_deadline && Clock::now() >= *unsynced.sync_deadline) {
      sync_writes(std::exchange(unsynced, {}));
      progress.synced_sequence = progress.written_sequence;
    } else if (unreported_bytes < kMaxUnreportedBytes) {
      continue;
    }
    unreported_bytes = 0;
    handlers_.on_progress(progress);
  }
}

std::optional<DiskDatabase::Batches> DiskDatabase::take_batches(std::optional<Clock::time_point> deadline) {
  std::unique_lock lock(mutex_);
  const auto has_work = [this] { return is_stopping_ || !queued_batches_.empty(); };
  if (deadline) {
    writer_condition_.wait_until(lock, *deadline, has_work);
  } else {
    writer_condition_.wait(lock, has_work);
  }
  if (is_stopping_) return std::nullopt;
  return std::exchange(queued_batches_, {});
}

void DiskDatabase::sync_writes(UnsyncedWork work) {
  const Clock::time_point start_time = Clock::now();
  tables_->sync_writes();
  if (!work.sync_position.empty()) directory_.record_progress(work.sync_position);
  if (work.epoch > 0) directory_.record_epoch(work.epoch);
  tables_->set_first_retained_block(work.first_retained_block);
  const std::lock_guard lock(mutex_);
  for (auto& [table, mutation] : work.discards) due_discards_[table] = std::move(mutation);
  ++statistics_.sync_count;
  statistics_.sync_time += Clock::now() - start_time;
}

void DiskDatabase::run_maintenance() {
  while (true) {
    measure_directory();
    std::unique_lock lock(mutex_);
    if (stop_condition_.wait_for(lock, kMaintenanceInterval, [this] { return is_stopping_; })) return;
    const bool has_failed = has_failed_;
    const Discards discards = std::exchange(due_discards_, {});
    lock.unlock();
    if (!has_failed) {
      run_until_failure([&] {
        for (const auto& [table, mutation] : discards) tables_->discard_range(mutation);
        request_filter_.continue_rebuild(*tables_, kFilteredKeysPerInterval);
        scrubber_.continue_scrub(*tables_, Clock::now());
      });
    } else if (directory_.accepts_writes()) {
      return handlers_.on_writable();
    }
  }
}

void DiskDatabase::measure_directory() {
  std::error_code error;
  uint64_t size_bytes = 0;
  for (const auto& file : std::filesystem::directory_iterator(directory_.get_store_path(), error)) {
    const uint64_t file_size = file.file_size(error);
    if (!error) size_bytes += file_size;
  }
  const uint64_t available_bytes = std::filesystem::space(directory_.get_path(), error).available;
  std::vector<std::string> damaged_stores = directory_.list_damaged_stores();
  const std::lock_guard lock(mutex_);
  statistics_.size_bytes = size_bytes;
  statistics_.available_bytes = error ? std::nullopt : std::optional(available_bytes);
  statistics_.damaged_stores = std::move(damaged_stores);
}

}  // namespace clustermap::store

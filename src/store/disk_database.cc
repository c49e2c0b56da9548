#include "store/disk_database.h"

#include <spdlog/spdlog.h>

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
    verdict_ = directory_.check_store(recorder_->read_progress(), stored_position_, stored_epoch_);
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
  recorder_.emplace(directory_.get_member_directory());
  replay_missing_write();
  recorder_->bind_store(directory_.get_owner(), *this);
  return nullptr;
} catch (const StoreError&) {
  tables_.reset();
  tables_ = std::make_unique<RocksTables>(directory_.get_store_path(), RocksTables::Mode::kReadOnly);
  recorder_.emplace(directory_.get_member_directory());
  return std::current_exception();
}

void DiskDatabase::replay_missing_write() {
  const MemberJournal* journal = recorder_->find_journal();
  const std::shared_ptr<const WriteBatch> batch = journal != nullptr ? journal->find_missing_write(*this) : nullptr;
  if (!batch) return;
  tables_->write_batches({&batch, 1});
  tables_->sync_writes();
  spdlog::info("journal_replayed mutation_count={}", batch->mutations.size());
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
  ProgressUpdate& update = unsynced.progress;
  if (batch.counters.epoch > 0) update.counters = batch.counters;
  if (batch.counters.epoch > stored_epoch_) update.epoch = stored_epoch_ = batch.counters.epoch;
  if (batch.sync_position.empty()) return;
  update.sync_position = batch.sync_position;
  // A store that has a new sync position also has every earlier epoch. Release 0.5's files need a sync for each.
  const bool is_new_position = std::exchange(stored_position_, batch.sync_position) != batch.sync_position;
  if (is_new_position && recorder_->find_journal() == nullptr) update.epoch.reset();
}

void DiskDatabase::run_writer() {
  // After a crash of the process, the store may hold an epoch that no sync has recorded.
  const std::string& identity = directory_.get_store_identity();
  if (const MemberProgress recorded = recorder_->read_progress();
      recorded.epoch_identity != identity || recorded.epoch <= stored_epoch_) {
    recorder_->record_progress({.store_identity = identity, .epoch = stored_epoch_});
  }
  WriteProgress progress;
  UnsyncedWork unsynced;
  size_t unreported_bytes = 0;
  const auto record_batch = [&](const WriteBatch& batch) {
    progress.written_sequence = batch.sequence;
    unsynced.first_retained_block = batch.first_retained_block;
    track_progress(batch, unsynced);
    if (batch.sync == Sync::kImmediate) unsynced.sync_deadline = Clock::time_point();
    if (batch.sync == Sync::kDeferred && !unsynced.sync_deadline)
      unsynced.sync_deadline = Clock::now() + kMaxSyncDeferral;
    for (const Mutation& mutation : batch.mutations) {
      unreported_bytes += mutation.key.size() + mutation.value.size();
      if (mutation.kind == Mutation::Kind::kDiscardRange) unsynced.discards[mutation.table] = mutation;
    }
  };
  while (auto batches = take_batches(unsynced.sync_deadline)) {
    for (const auto& batch : *batches) record_batch(*batch);
    const bool is_sync_due = unsynced.sync_deadline && Clock::now() >= *unsynced.sync_deadline;
    write_batches(std::move(*batches), is_sync_due);
    if (is_sync_due) {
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

void DiskDatabase::write_batches(Batches batches, bool precedes_sync) {
  if (MemberJournal* journal = recorder_->find_journal()) {
    if (precedes_sync) batches.push_back(journal->make_sequence_batch());
    journal->add_batches(batches);
  }
  tables_->write_batches(batches);
  request_filter_.add_keys(batches);
}

void DiskDatabase::sync_writes(UnsyncedWork work) {
  const Clock::time_point start_time = Clock::now();
  ProgressUpdate& update = work.progress;
  update.store_identity = directory_.get_store_identity();
  const auto sync_store = [&] {
    tables_->sync_writes();
    if (!update.sync_position.empty()) directory_.record_location();
  };
  if (MemberJournal* journal = recorder_->find_journal()) {
    journal->sync_with_store(update, directory_.get_store_path(), sync_store);
  } else {
    sync_store();
    recorder_->record_progress(update);
    const auto format_version = find_row(Table::kState, kFormatVersionKey);
    if (format_version && decode_number(*format_version) >= kGenerationFormatVersion) recorder_->switch_to_journal();
  }
  if (!update.sync_position.empty()) directory_.write_memory_position(update.sync_position);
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
        directory_.check_store_present();
        directory_.update_hardware();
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

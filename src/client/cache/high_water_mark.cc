#include "client/cache/high_water_mark.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cstddef>
#include <random>
#include <system_error>

#include "clustermap/error.h"
#include "os/file_size_limit.h"
#include "os/signal_blocker.h"

namespace clustermap::client {
namespace {

// Replaces the boot id in a record that was synced after its last update.
constexpr Digest kCleanShutdown{};
// Replaces it in a record whose epoch is only a lower bound.
constexpr Digest kDeferredToAgent{'a'};
constexpr auto kSyncPause = std::chrono::seconds(10);
// A running thread has entered its system call after this time.
constexpr auto kTruncationTimeout = std::chrono::milliseconds(20);
constexpr auto kTruncationPollInterval = std::chrono::microseconds(200);

enum class TruncationProgress : uint8_t { kPending, kStarted, kFinished };

struct Record {
  EpochNumber epoch = 0;
  Digest boot_id_hash{};
  Digest checksum{};
};

// Releases up to 0.4 read and write only `record`.
struct MarkContents {
  Record record;
  uint64_t copy_id = 0;  // Nonzero if later updates were not synced.
  Digest writer_boot_id_hash{};
};

struct CopyContents {
  Record record;
  uint64_t copy_id = 0;
};

Digest compute_checksum(const Record& record) {
  return compute_sha256({std::string_view(reinterpret_cast<const char*>(&record), offsetof(Record, checksum))});
}

MarkContents decode_contents(const std::string& bytes) {
  MarkContents contents;
  bytes.copy(reinterpret_cast<char*>(&contents), sizeof(contents));
  return contents;
}

bool is_valid(const Record& record) { return record.checksum == compute_checksum(record); }

Record make_record(EpochNumber epoch, const Digest& boot_id_hash) {
  Record record{.epoch = epoch, .boot_id_hash = boot_id_hash};
  record.checksum = compute_checksum(record);
  return record;
}

uint64_t generate_copy_id() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

// A file system that was mounted again has lost the unsynced updates of `record`, which `copy` still has.
Record select_latest_record(const Record& record, const Record& copy) {
  const bool is_later = copy.boot_id_hash == kDeferredToAgent ? copy.epoch >= record.epoch : copy.epoch > record.epoch;
  return is_later ? copy : record;
}

}  // namespace

EpochNumber read_high_water_mark(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return 0;
  const Record record = decode_contents(os::read_file(path)).record;
  return is_valid(record) ? record.epoch : EpochNumber{};
}

HighWaterMark::HighWaterMark(const std::filesystem::path& path, std::string_view boot_id,
                             const std::optional<MarkCopyOptions>& copy_options)
    : is_new_(!std::filesystem::exists(path)),
      file_(path, O_WRONLY | O_CREAT, 0600),
      is_copy_authoritative_(copy_options && copy_options->is_authoritative),
      copy_id_(generate_copy_id()),
      boot_id_hash_(compute_sha256({boot_id})) {
  const int lock_result = flock(file_.get_descriptor(), LOCK_EX | LOCK_NB);
  if (lock_result != 0 && errno == EWOULDBLOCK) {
    throw ClientError("cache_locked", "another client uses cache_directory " + path.parent_path().string());
  }
  file_.check_result(lock_result, "cannot lock ");
  if (copy_options) {
    copy_.emplace(path, *copy_options);
    flag_.emplace(path);
  }
  const std::string contents = os::read_file(path);
  load_record(contents);
  try {
    if (!is_new_ || !contents.empty()) return;
    set_epoch(0);
    os::sync_parent_directory(path);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next update reports it.
  }
}

HighWaterMark::~HighWaterMark() {
  if (!epoch_ && !deferred_epoch_) return;
  try {
    if (truncation_thread_.joinable()) truncation_thread_.join();
    write_record(epoch_ ? Update{*epoch_, kCleanShutdown} : Update{*deferred_epoch_, kDeferredToAgent});
    file_.sync_to_disk();
    if (flag_) flag_->set_value(MarkFlag::Value::kCurrent);
    if (copy_) copy_->remove_file();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next start treats this as a crash.
  }
}

void HighWaterMark::load_record(const std::string& contents) {
  auto [record, copy_id, writer_boot_id_hash] = decode_contents(contents);
  if (!is_valid(record)) return;
  CopyContents copy;
  const bool has_copy =
      copy_ && copy_->try_read_contents(as_writable_bytes(std::span(&copy, 1))) && is_valid(copy.record);
  has_copy_id_ = has_copy && copy.copy_id == copy_id;
  if (has_copy_id_) copy_id_ = copy_id;
  // A deferral outlasts a reboot: an agent that was confirmed after it has every epoch from before it.
  if (!has_copy_id_ && flag_ && record.boot_id_hash != kCleanShutdown && writer_boot_id_hash == boot_id_hash_) {
    if (flag_->get_value() == MarkFlag::Value::kOutdated) return;
    const bool is_unsynced = copy_id != 0;
    // fsync() reports a failed writeback, after which the page cache may have dropped an update.
    if (is_unsynced && (flag_->get_value() != MarkFlag::Value::kCurrent || fsync(file_.get_descriptor()) != 0)) return;
  }
  if (has_copy) record = select_latest_record(record, copy.record);
  if (record.boot_id_hash == kCleanShutdown || record.boot_id_hash == boot_id_hash_) epoch_ = record.epoch;
  if (record.boot_id_hash == kDeferredToAgent) deferred_epoch_ = record.epoch;
}

void HighWaterMark::set_epoch(EpochNumber epoch) {
  epoch_ = epoch;
  update_record(epoch, boot_id_hash_);
}

void HighWaterMark::defer_to_agent(EpochNumber epoch) {
  epoch_.reset();
  deferred_epoch_ = epoch;
  update_record(epoch, kDeferredToAgent);
}

void HighWaterMark::update_record(EpochNumber epoch, const Digest& boot_id_hash) {
  const CopyContents copy{make_record(epoch, boot_id_hash), copy_id_};
  const bool is_copied = copy_ && copy_->try_write_contents(as_bytes(std::span(&copy, 1)));
  // The file must not refer to a copy that lacks an update.
  const bool is_copy_outdated = std::exchange(has_copy_id_, is_copied) && !is_copied;
  if (is_copy_outdated) copy_id_ = generate_copy_id();
  const bool omits_syncs = (is_copied && is_copy_authoritative_) || std::chrono::steady_clock::now() < next_sync_time_;
  {
    const std::lock_guard lock(mutex_);
    unwritten_update_ = {epoch, boot_id_hash, omits_syncs ? copy_id_ : 0};
  }
  if (!copy_ || !is_dirty_ || is_copy_outdated) flush_update();
}

void HighWaterMark::flush_update() {
  const std::lock_guard file_lock(file_mutex_);
  std::unique_lock lock(mutex_);
  const std::optional<Update> update = unwritten_update_;
  if (!update) return;
  std::jthread truncation_thread = std::move(truncation_thread_);
  lock.unlock();
  if (truncation_thread.joinable()) truncation_thread.join();
  std::string error;
  try {
    write_record(*update);
    if (!is_dirty_ || (copy_ && (update->copy_id == 0 || update->copy_id != synced_copy_id_))) {
      synced_copy_id_ = 0;
      file_.sync_to_disk();
      synced_copy_id_ = update->copy_id;
      is_dirty_ = true;
    }
  } catch (const std::system_error& exception) {
    // The previous record must not remain valid.
    const bool is_invalidated = try_truncate_file();
    error = std::string(exception.what()) + (is_invalidated ? "" : "; cannot invalidate it either");
  }
  lock.lock();
  if (error.empty() && unwritten_update_ == update && !truncation_thread_.joinable()) {
    unwritten_update_.reset();
    if (flag_) flag_->set_value(MarkFlag::Value::kCurrent);
  }
  error_ = std::move(error);
}

// The truncation is for a process that does not see the flag, such as one of release 0.4. Unlike a blocked write, it is
// completed even after SIGKILL, and before the file's lock is released.
bool HighWaterMark::try_invalidate_outdated_file() try {
  std::unique_lock lock(mutex_);
  if (!flag_ || !unwritten_update_ || truncation_thread_.joinable()) return false;
  flag_->set_value(MarkFlag::Value::kOutdated);
  next_sync_time_ = std::chrono::steady_clock::now() + kSyncPause;
  const auto progress = std::make_shared<std::atomic<TruncationProgress>>();
  const os::SignalBlocker blocker;
  truncation_thread_ = std::jthread([this, progress] {
    *progress = TruncationProgress::kStarted;
    try_truncate_file();
    *progress = TruncationProgress::kFinished;
  });
  lock.unlock();
  for (std::chrono::microseconds duration{};
       *progress != TruncationProgress::kFinished && duration < kTruncationTimeout;) {
    if (*progress == TruncationProgress::kStarted) duration += kTruncationPollInterval;
    std::this_thread::sleep_for(kTruncationPollInterval);
  }
  return true;
} catch (const std::system_error&) {
  flush_update();
  return false;
}

bool HighWaterMark::try_truncate_file() const {
  const bool can_truncate = !os::exceeds_file_size_limit(1) || lseek(file_.get_descriptor(), 0, SEEK_END) > 0;
  return can_truncate && ftruncate(file_.get_descriptor(), 1) == 0;
}

std::string HighWaterMark::get_error() const {
  const std::lock_guard lock(mutex_);
  return error_;
}

void HighWaterMark::write_record(const Update& update) const {
  const MarkContents contents{make_record(update.epoch, update.boot_id_hash), update.copy_id, boot_id_hash_};
  file_.check_result(os::write_within_limit(file_.get_descriptor(), &contents, sizeof(contents), 0), "cannot write ");
}

}  // namespace clustermap::client

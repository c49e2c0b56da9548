#include "client/high_water_mark.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <bit>
#include <cstddef>
#include <random>
#include <system_error>

#include "clustermap/error.h"
#include "os/file_size_limit.h"

namespace clustermap::client {
namespace {

// Replaces the boot id in a record that was synced after its last update.
constexpr Digest kCleanShutdown{};
// Replaces it in a record whose epoch is only a lower bound.
constexpr Digest kDeferredToAgent{'a'};

struct Record {
  EpochNumber epoch = 0;
  Digest boot_id_hash{};
  Digest checksum{};
};

// Replaces the boot id in a record whose later updates are only in the authoritative copy.
struct CopyReference {
  enum class Tag : uint64_t { kDirect = 'c', kDeferred = 'd' };  // NOLINT(performance-enum-size): it is stored.

  Tag tag;
  std::array<uint64_t, 2> boot_id_hash_part;
  uint64_t copy_id;
};

struct CopyContents {
  Record record;
  uint64_t copy_id = 0;
};

Digest compute_checksum(const Record& record) {
  return compute_sha256({std::string_view(reinterpret_cast<const char*>(&record), offsetof(Record, checksum))});
}

Record decode_record(const std::string& contents) {
  Record record;
  contents.copy(reinterpret_cast<char*>(&record), sizeof(record));
  return record;
}

bool is_valid(const Record& record) { return record.checksum == compute_checksum(record); }

Record make_record(EpochNumber epoch, const Digest& boot_id_hash) {
  Record record{.epoch = epoch, .boot_id_hash = boot_id_hash};
  record.checksum = compute_checksum(record);
  return record;
}

uint64_t generate_copy_id() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>()(device);
}

// A file system that was mounted again has lost the unsynced updates of `record`, which `copy` still has.
Record select_latest_record(const Record& record, const Record& copy) {
  const bool is_later = copy.boot_id_hash == kDeferredToAgent ? copy.epoch >= record.epoch : copy.epoch > record.epoch;
  return is_later ? copy : record;
}

}  // namespace

EpochNumber read_high_water_mark(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return 0;
  const Record record = decode_record(os::read_file(path));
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
  if (copy_options) copy_.emplace(path, *copy_options);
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
    write_record(epoch_ ? Update{*epoch_, kCleanShutdown} : Update{*deferred_epoch_, kDeferredToAgent});
    file_.sync_to_disk();
    if (copy_) copy_->remove_file();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next start treats this as a crash.
  }
}

void HighWaterMark::load_record(const std::string& contents) {
  Record record = decode_record(contents);
  if (!is_valid(record)) return;
  CopyContents copy;
  const bool has_copy =
      copy_ && copy_->try_read_contents(as_writable_bytes(std::span(&copy, 1))) && is_valid(copy.record);
  const auto reference = std::bit_cast<CopyReference>(record.boot_id_hash);
  if (reference.tag != CopyReference::Tag::kDirect && reference.tag != CopyReference::Tag::kDeferred) {
    if (copy_ && !has_copy && record.boot_id_hash != kCleanShutdown && copy_->may_be_evicted()) return;
    if (has_copy) record = select_latest_record(record, copy.record);
  } else if (reference.boot_id_hash_part != std::bit_cast<CopyReference>(boot_id_hash_).boot_id_hash_part) {
    // An agent that was confirmed after the reboot has every epoch from before it.
    if (reference.tag == CopyReference::Tag::kDeferred) record.boot_id_hash = kDeferredToAgent;
  } else if (has_copy && copy.copy_id == reference.copy_id) {
    record = copy.record;
    copy_id_ = copy.copy_id;
  }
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
  // The replacement of a reference must be synced.
  if (!is_copied && std::exchange(is_copy_authoritative_, false)) is_dirty_ = false;
  auto reference = std::bit_cast<CopyReference>(boot_id_hash_);
  reference.tag = boot_id_hash == kDeferredToAgent ? CopyReference::Tag::kDeferred : CopyReference::Tag::kDirect;
  reference.copy_id = copy_id_;
  {
    const std::lock_guard lock(mutex_);
    unwritten_update_ = {epoch, is_copy_authoritative_ ? std::bit_cast<Digest>(reference) : boot_id_hash};
  }
  if (!is_copy_authoritative_ || !is_dirty_) flush_update();
}

void HighWaterMark::flush_update() {
  const std::lock_guard file_lock(file_mutex_);
  std::unique_lock lock(mutex_);
  const std::optional<Update> update = unwritten_update_;
  if (!update) return;
  lock.unlock();
  std::string error;
  try {
    write_record(*update);
    if (!is_dirty_) {
      file_.sync_to_disk();
      is_dirty_ = true;
    }
  } catch (const std::system_error& exception) {
    // The previous record must not remain valid.
    const bool can_truncate = !os::exceeds_file_size_limit(1) || lseek(file_.get_descriptor(), 0, SEEK_END) > 0;
    const bool is_invalidated = can_truncate && ftruncate(file_.get_descriptor(), 1) == 0;
    error = std::string(exception.what()) + (is_invalidated ? "" : "; cannot invalidate it either");
  }
  lock.lock();
  if (error.empty() && unwritten_update_ == update) unwritten_update_.reset();
  error_ = std::move(error);
}

std::string HighWaterMark::get_error() const {
  const std::lock_guard lock(mutex_);
  return error_;
}

void HighWaterMark::write_record(const Update& update) const {
  const Record record = make_record(update.epoch, update.boot_id_hash);
  file_.check_result(os::write_within_limit(file_.get_descriptor(), &record, sizeof(record), 0), "cannot write ");
}

}  // namespace clustermap::client

#include "client/high_water_mark.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cstddef>
#include <system_error>

#include "clustermap/error.h"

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

Digest compute_checksum(const Record& record) {
  return compute_sha256({std::string_view(reinterpret_cast<const char*>(&record), offsetof(Record, checksum))});
}

Record decode_record(const std::string& contents) {
  Record record;
  contents.copy(reinterpret_cast<char*>(&record), sizeof(record));
  return record;
}

}  // namespace

EpochNumber read_high_water_mark(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return 0;
  const Record record = decode_record(os::read_file(path));
  return record.checksum == compute_checksum(record) ? record.epoch : EpochNumber{};
}

HighWaterMark::HighWaterMark(const std::filesystem::path& path, std::string_view boot_id)
    : is_new_(!std::filesystem::exists(path)),
      file_(path, O_WRONLY | O_CREAT, 0600),
      boot_id_hash_(compute_sha256({boot_id})) {
  const int lock_result = flock(file_.get_descriptor(), LOCK_EX | LOCK_NB);
  if (lock_result != 0 && errno == EWOULDBLOCK) {
    throw ClientError("cache_locked", "another client uses cache_directory " + path.parent_path().string());
  }
  file_.check_result(lock_result, "cannot lock ");
  const std::string contents = os::read_file(path);
  const Record record = decode_record(contents);
  const bool is_current = record.boot_id_hash == kCleanShutdown || record.boot_id_hash == boot_id_hash_;
  if (is_current && record.checksum == compute_checksum(record)) epoch_ = record.epoch;
  if (record.boot_id_hash == kDeferredToAgent && record.checksum == compute_checksum(record)) {
    deferred_epoch_ = record.epoch;
  }
  try {
    if (is_new_ && contents.empty()) set_epoch(0);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next update reports it.
  }
}

HighWaterMark::~HighWaterMark() {
  if (!is_dirty_ || !epoch_) return;
  try {
    write_record(*epoch_, kCleanShutdown);
    file_.sync_to_disk();
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next start treats this as a crash.
  }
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
  try {
    write_record(epoch, boot_id_hash);
    if (!is_dirty_) file_.sync_to_disk();
    is_dirty_ = true;
  } catch (const std::system_error&) {
    // The previous record must not remain valid.
    file_.check_result(ftruncate(file_.get_descriptor(), 1), "cannot invalidate ");
    throw;
  }
}

void HighWaterMark::write_record(EpochNumber epoch, const Digest& boot_id_hash) const {
  Record record{.epoch = epoch, .boot_id_hash = boot_id_hash};
  record.checksum = compute_checksum(record);
  file_.check_result(pwrite(file_.get_descriptor(), &record, sizeof(record), 0), "cannot write ");
}

}  // namespace clustermap::client

#include "client/high_water_mark.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstddef>
#include <system_error>
#include <tuple>

#include "base/encoding.h"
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

bool is_valid(const Record& record) { return record.checksum == compute_checksum(record); }

std::filesystem::path make_copy_path(const std::filesystem::path& path) {
  const Digest digest = compute_sha256({std::filesystem::canonical(path).native()});
  return "/dev/shm/clustermap-mark-" + encode_hex(to_view(digest).substr(0, 16));
}

// Returns no descriptor if the directory is unusable, or another user owns the file.
UniqueDescriptor open_copy(const std::filesystem::path& path) {
  UniqueDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  struct stat status{};
  const bool is_own = fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) && status.st_uid == geteuid();
  return is_own ? std::move(file) : UniqueDescriptor();
}

// A file system that was mounted again has lost the unsynced updates of `record`, which the copy still has.
Record select_latest_record(const Record& record, const UniqueDescriptor& copy_file) {
  Record copy;
  if (!is_valid(record) || pread(copy_file.get(), &copy, sizeof(copy), 0) < 0 || !is_valid(copy)) return record;
  const bool is_later = copy.boot_id_hash == kDeferredToAgent ? copy.epoch >= record.epoch : copy.epoch > record.epoch;
  return is_later ? copy : record;
}

}  // namespace

EpochNumber read_high_water_mark(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return 0;
  const Record record = decode_record(os::read_file(path));
  return is_valid(record) ? record.epoch : EpochNumber{};
}

HighWaterMark::HighWaterMark(const std::filesystem::path& path, std::string_view boot_id)
    : is_new_(!std::filesystem::exists(path)),
      file_(path, O_WRONLY | O_CREAT, 0600),
      copy_path_(make_copy_path(path)),
      copy_file_(open_copy(copy_path_)),
      boot_id_hash_(compute_sha256({boot_id})) {
  const int lock_result = flock(file_.get_descriptor(), LOCK_EX | LOCK_NB);
  if (lock_result != 0 && errno == EWOULDBLOCK) {
    throw ClientError("cache_locked", "another client uses cache_directory " + path.parent_path().string());
  }
  file_.check_result(lock_result, "cannot lock ");
  const std::string contents = os::read_file(path);
  const Record record = select_latest_record(decode_record(contents), copy_file_);
  const bool is_current = record.boot_id_hash == kCleanShutdown || record.boot_id_hash == boot_id_hash_;
  if (is_current && is_valid(record)) epoch_ = record.epoch;
  if (record.boot_id_hash == kDeferredToAgent && is_valid(record)) {
    deferred_epoch_ = record.epoch;
  }
  try {
    if (!is_new_ || !contents.empty()) return;
    set_epoch(0);
    os::sync_parent_directory(path);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the next update reports it.
  }
}

HighWaterMark::~HighWaterMark() {
  if (!is_dirty_ && !epoch_) return;
  try {
    if (epoch_) write_record(*epoch_, kCleanShutdown);
    file_.sync_to_disk();
    unlink(copy_path_.c_str());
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
  std::ignore = pwrite(copy_file_.get(), &record, sizeof(record), 0);
  file_.check_result(pwrite(file_.get_descriptor(), &record, sizeof(record), 0), "cannot write ");
}

}  // namespace clustermap::client

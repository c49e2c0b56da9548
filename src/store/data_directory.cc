#include "store/data_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <thread>

#include "base/encoding.h"
#include "net/event_loop.h"
#include "os/file_sync.h"
#include "store/blocking_database.h"
#include "store/log_store.h"
#include "store/store_export.h"
#include "store/store_hardware.h"
#include "store/store_location.h"

namespace clustermap::store {
namespace {

namespace fs = std::filesystem;

constexpr size_t kProbeBytes = 32 << 20;
constexpr size_t kReadBlockBytes = 1 << 20;
constexpr int kReadAttemptCount = 4;
constexpr std::chrono::seconds kReadRetryDelay{1};

// True if one block of `path` fails with EIO in every attempt.
bool has_unreadable_block(const fs::path& path) {
  const os::File file(path, O_RDONLY);
  std::string block(kReadBlockBytes, '\0');
  off_t offset = 0;
  for (int failure_count = 0; failure_count < kReadAttemptCount;) {
    if (failure_count > 0) std::this_thread::sleep_for(kReadRetryDelay);
    const ssize_t size = pread(file.get_descriptor(), block.data(), block.size(), offset);
    if (size < 0 && errno == EIO) {
      ++failure_count;
      continue;
    }
    if (file.check_result(size, "cannot read ") == 0) return false;
    offset += size;
    failure_count = 0;
  }
  return true;
}

// Returns 0 for a store that has no vote or cannot be read.
MemberId read_stored_member_id(const fs::path& store_path) try {
  return fs::exists(store_path / "CURRENT") ? read_member_id(BlockingDatabase(store_path, RocksTables::Mode::kReadOnly))
                                            : 0;
} catch (const StoreError&) {
  return 0;
}

std::string describe_owner(const StoreOwner& owner) {
  return fmt::format("member {}{}{}", owner.member_id, owner.cluster_id.empty() ? "" : " of cluster ",
                     owner.cluster_id);
}

}  // namespace

void copy_store(const fs::path& source, const fs::path& destination, fs::copy_options table_file_options) {
  fs::create_directory(destination);
  for (const fs::path& file : fs::directory_iterator(source)) {
    fs::copy(file, destination / file.filename(),
             file.extension() == ".sst" ? table_file_options : fs::copy_options::none);
  }
  // RocksDB takes existing files for durable. It would replace an empty IDENTITY, which makes the store suspect.
  os::sync_directory_files(destination);
  os::sync_parent_directory(destination);
}

std::shared_ptr<const WriteBatch> find_missing_write(const fs::path& member_directory, const fs::path& store_path) {
  ProgressRecorder recorder(member_directory);
  const MemberJournal* journal = recorder.find_journal();
  if (journal == nullptr) return nullptr;
  return journal->find_missing_write(BlockingDatabase(store_path, RocksTables::Mode::kReadOnly));
}

DataDirectory::DataDirectory(fs::path path, fs::path member_directory, std::string memory_file_prefix, StoreOwner owner,
                             fs::path sysfs)
    : path_(std::move(path)),
      member_directory_(std::move(member_directory)),
      owner_(std::move(owner)),
      sysfs_(std::move(sysfs)),
      memory_file_prefix_(std::move(memory_file_prefix)) {}

void DataDirectory::check_store_owner(const fs::path& store_path) const {
  if (owner_.member_id == 0) return;
  const pb::StoreLocation location = read_store_location(store_path);
  StoreOwner owner{location.cluster_id(), location.member_id()};
  // The file is outdated after an interrupted restore from another member's store. An export is not opened before it
  // is verified.
  if (owner.member_id != owner_.member_id && location.permit().files().empty()) {
    if (const MemberId member_id = read_stored_member_id(store_path)) owner.member_id = member_id;
  }
  if (!owner.contradicts(owner_)) return;
  throw std::runtime_error(fmt::format(
      "{} belongs to {}, and not to {}; mount this member's own disk, or move that directory away to start empty",
      store_path.string(), describe_owner(owner), describe_owner(owner_)));
}

void DataDirectory::check_owner() const {
  check_store_owner(get_store_path());
  const MemberJournal journal(member_directory_);
  if (!journal.get_owner().contradicts(owner_) || is_disowned(journal)) return;
  throw std::runtime_error(fmt::format(
      "{} belongs to {}, and not to {}; use this member's own directory, or delete that file if its member has left "
      "this machine",
      (member_directory_ / MemberJournal::kFileName).string(), describe_owner(journal.get_owner()),
      describe_owner(owner_)));
}

void DataDirectory::check_startable() const {
  check_owner();
  check_not_retired();
  check_exported_files(get_store_path());
}

void DataDirectory::check_not_retired() const {
  if (!read_store_location(get_store_path()).is_retired()) return;
  throw std::runtime_error(
      fmt::format("{} was retired by `clustermapd member export`; start its copy instead, or run `clustermapd member "
                  "adopt` here if no copy will ever run again",
                  get_store_path().string()));
}

// Either file suffices, so that damage to one of them loses nothing.
bool DataDirectory::is_original() const {
  const std::string identity = read_store_identity();
  const pb::StoreLocation location = read_store_location(get_store_path());
  return !identity.empty() && !location.is_retired() &&
         (location.identity() == identity || read_progress().position_identity == identity) &&
         !is_other_hardware(read_recorded_hardware(get_store_path(), identity),
                            read_hardware(get_store_path(), sysfs_));
}

void DataDirectory::write_location() const {
  const std::string identity = read_store_identity();
  record_store_identity(get_store_path(), identity, owner_);
  record_hardware(get_store_path(), identity, read_hardware(get_store_path(), sysfs_));
}

std::unique_ptr<RocksTables> DataDirectory::open_tables() {
  check_startable();
  if (has_valid_permit(get_store_path())) adopt_store();
  remove_foreign_files();
  remove_retired_journal();
  if (read_store_location(get_store_path()).has_identity()) remove_destination(member_directory_);
  try {
    // Any of them may be a copy that is still in the page cache.
    os::sync_directory_files(get_store_path());
  } catch (const std::system_error& error) {
    throw StoreError(error.what());
  }
  std::unique_ptr<RocksTables> tables = open_or_salvage_tables();
  // RocksDB syncs only its own directory, so a power loss could remove a new store with all its votes.
  os::sync_parent_directory(get_store_path());
  os::sync_parent_directory(path_);
  store_identity_ = read_store_identity();
  hardware_ = read_hardware(get_store_path(), sysfs_);
  return tables;
}

std::unique_ptr<RocksTables> DataDirectory::open_or_salvage_tables() const {
  using Mode = RocksTables::Mode;
  try {
    return std::make_unique<RocksTables>(get_store_path(), Mode::kReadWrite);
  } catch (const CorruptionError& error) {
    spdlog::error("store_corrupt error={}", error.what());
  }
  // The readable part matters when a power loss has damaged the end of every member's write-ahead log.
  const bool was_original = is_original();
  copy_store(archive_store(), get_store_path());
  if (was_original) write_location();
  try {
    return std::make_unique<RocksTables>(get_store_path(), Mode::kSalvage);
  } catch (const CorruptionError& error) {
    spdlog::error("store_not_salvaged error={}", error.what());
  }
  fs::remove_all(get_store_path());
  return std::make_unique<RocksTables>(get_store_path(), Mode::kReadWrite);
}

fs::path DataDirectory::make_archive_path(std::string_view prefix) const {
  return path_ / fmt::format("{}-{}", prefix, net::get_unix_time_ms());
}

fs::path DataDirectory::archive_store(std::string_view prefix) const {
  fs::path destination = make_archive_path(prefix);
  fs::rename(get_store_path(), destination);
  return destination;
}

std::vector<std::string> DataDirectory::list_damaged_stores() const {
  std::vector<std::string> paths;
  std::error_code ignored_error;
  for (const fs::path& path : fs::directory_iterator(path_, ignored_error)) {
    if (path.filename().string().starts_with(kDamagedPrefix)) paths.push_back(path);
  }
  return paths;
}

bool DataDirectory::archive_unreadable_store() const {
  if (!fs::exists(get_store_path())) return false;
  for (const fs::path& file : fs::directory_iterator(get_store_path())) {
    if (!fs::is_regular_file(file) || !has_unreadable_block(file)) continue;
    // A disk that fails as a whole may come back with its data, and could hold no new store anyway.
    if (!accepts_writes()) return false;
    spdlog::error("store_unreadable file={}", file.string());
    archive_store();
    return true;
  }
  return false;
}

std::string DataDirectory::read_store_identity() const { return read_identity_of_store(get_store_path()); }

void DataDirectory::check_store_present() const {
  if (read_store_identity() != store_identity_)
    throw StoreError(get_store_path().string() + " no longer leads to the open store; a disk was mounted or unmounted");
}

void DataDirectory::update_hardware() {
  pb::StoreHardware hardware = read_hardware(get_store_path(), sysfs_);
  if (hardware.SerializeAsString() == hardware_.SerializeAsString()) return;
  if (!is_other_hardware(read_recorded_hardware(get_store_path(), store_identity_), hardware_))
    record_hardware(get_store_path(), store_identity_, hardware);
  hardware_ = std::move(hardware);
}

const std::string& DataDirectory::get_store_identity() {
  if (store_identity_.empty()) store_identity_ = read_store_identity();
  return store_identity_;
}

os::ProgressFile DataDirectory::make_memory_file(std::string_view store_identity) const {
  return {memory_file_prefix_ + encode_hex(store_identity), kSyncPositionBytes,
          os::ProgressFile::Lifetime::kUntilReboot};
}

std::string DataDirectory::read_memory_position(std::string_view store_identity) const {
  return memory_file_prefix_.empty() ? "" : make_memory_file(store_identity).read_contents().value;
}

paxos::DiskVerdict DataDirectory::check_store(const MemberProgress& recorded, std::string_view stored_position,
                                              EpochNumber stored_epoch) const {
  using enum paxos::DiskVerdict;
  const std::string identity = read_store_identity();
  const std::string memory_position = read_memory_position(identity);
  if (std::max(recorded.sync_position, memory_position) > stored_position) return kBehind;
  if (!is_original()) return stored_position == std::string(kSyncPositionBytes, '\0') ? kUnverified : kCopied;
  // A store that lacks only an epoch has all its votes, but must not serve the older epoch.
  if (recorded.position_identity != identity || (recorded.epoch_identity == identity && recorded.epoch > stored_epoch))
    return kUnverified;
  return memory_position.empty() && !memory_file_prefix_.empty() ? kRebooted : kCurrent;
}

void DataDirectory::record_location() {
  if (has_recorded_location_) return;
  get_store_identity();
  check_store_present();
  write_location();
  has_recorded_location_ = true;
}

void DataDirectory::write_memory_position(std::string_view sync_position) {
  if (memory_file_prefix_.empty()) return;
  if (!memory_file_) memory_file_ = make_memory_file(get_store_identity());
  try {
    memory_file_->write_contents(get_store_identity(), sync_position);
  } catch (const std::system_error& error) {
    spdlog::warn("progress_not_copied error={}", error.what());
    memory_file_prefix_.clear();
  }
}

bool DataDirectory::is_disk_full() const {
  std::error_code error;
  return fs::space(path_, error).available < kProbeBytes && !error;
}

bool DataDirectory::accepts_writes() const try {
  if (is_disk_full()) return false;
  const fs::path probe_file = path_ / "probe";
  os::write_file(probe_file, std::string(kProbeBytes, '\0'));
  return fs::remove(probe_file);
} catch (const std::system_error&) {
  return false;
}

}  // namespace clustermap::store

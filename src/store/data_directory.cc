#include "store/data_directory.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "base/encoding.h"
#include "net/event_loop.h"
#include "store/blocking_database.h"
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

void copy_files(const fs::path& source, const fs::path& destination, fs::copy_options table_file_options) {
  fs::create_directory(destination);
  for (const fs::path& file : fs::directory_iterator(source)) {
    fs::copy(file, destination / file.filename(),
             file.extension() == ".sst" ? table_file_options : fs::copy_options::none);
    // RocksDB takes existing files for durable. It would replace an empty IDENTITY, which makes the store suspect.
    os::File(destination / file.filename(), O_RDONLY).sync_to_disk();
  }
  os::File(destination, O_RDONLY | O_DIRECTORY).sync_to_disk();
  os::sync_parent_directory(destination);
}

}  // namespace

void copy_store(const fs::path& source, const fs::path& destination) {
  copy_files(source, destination, fs::copy_options::create_hard_links);
}

std::shared_ptr<const WriteBatch> find_missing_write(const fs::path& member_directory, const fs::path& store_path) {
  ProgressRecorder recorder(member_directory);
  const MemberJournal* journal = recorder.find_journal();
  if (journal == nullptr) return nullptr;
  return journal->find_missing_write(BlockingDatabase(store_path, RocksTables::Mode::kReadOnly));
}

DataDirectory::DataDirectory(fs::path path, fs::path member_directory, std::string memory_file_prefix)
    : path_(std::move(path)),
      member_directory_(std::move(member_directory)),
      memory_file_prefix_(std::move(memory_file_prefix)) {}

void DataDirectory::complete_store() const try {
  if (auto batch = find_missing_write(member_directory_, get_store_path()))
    BlockingDatabase(get_store_path()).start_write(std::move(batch));
} catch (const CorruptionError& error) {
  // The next start salvages the store, and finds it behind the recorded sync position.
  spdlog::error("store_corrupt error={}", error.what());
}

void DataDirectory::check_store_exists() const {
  if (read_store_identity().empty()) throw std::runtime_error(path_.string() + " has no store");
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
         (location.identity() == identity || read_progress().position_identity == identity);
}

void DataDirectory::disown_recorded_position(std::string_view min_position) {
  ProgressRecorder recorder(member_directory_);
  recorder.record_progress(
      {.store_identity = std::string(os::ProgressFile::kIdentityBytes, '\0'),
       .sync_position = std::max({recorder.read_progress().sync_position, std::string(min_position),
                                  std::string(kSyncPositionBytes, '\0')})});
}

void DataDirectory::check_exportable() const {
  check_store_exists();
  check_not_retired();
  if (!is_original()) {
    throw std::runtime_error(fmt::format(
        "{} is a copy; start the member and let it recover, or run `clustermapd member adopt` if its source is gone",
        get_store_path().string()));
  }
}

void DataDirectory::export_store(const fs::path& destination, int64_t expiry_time_ms) {
  check_exportable();
  complete_store();
  pb::StoreLocation exported;
  exported.mutable_permit()->set_expiry_time_ms(expiry_time_ms);
  exported.mutable_permit()->set_sync_position(
      std::max(read_progress().sync_position, read_memory_position(read_store_identity())));
  copy_files(get_store_path(), destination, fs::copy_options::none);
  pb::StoreLocation retired;
  retired.set_is_retired(true);
  write_store_location(get_store_path(), retired);
  disown_recorded_position();
  write_store_location(destination, exported);
}

bool DataDirectory::adopt_store() {
  check_store_exists();
  if (is_original()) return false;
  complete_store();
  disown_recorded_position(read_store_location(get_store_path()).permit().sync_position());
  record_store_identity(get_store_path(), read_store_identity());
  return true;
}

std::unique_ptr<RocksTables> DataDirectory::open_tables() {
  check_not_retired();
  const pb::StoreLocation location = read_store_location(get_store_path());
  if (location.has_permit() && net::get_unix_time_ms() < location.permit().expiry_time_ms()) adopt_store();
  std::unique_ptr<RocksTables> tables = open_or_salvage_tables();
  // RocksDB syncs only its own directory, so a power loss could remove a new store with all its votes.
  os::sync_parent_directory(get_store_path());
  os::sync_parent_directory(path_);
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
  if (was_original) record_store_identity(get_store_path(), read_store_identity());
  try {
    return std::make_unique<RocksTables>(get_store_path(), Mode::kSalvage);
  } catch (const CorruptionError& error) {
    spdlog::error("store_not_salvaged error={}", error.what());
  }
  fs::remove_all(get_store_path());
  return std::make_unique<RocksTables>(get_store_path(), Mode::kReadWrite);
}

fs::path DataDirectory::archive_store(std::string_view prefix) const {
  fs::path destination = path_ / fmt::format("{}-{}", prefix, net::get_unix_time_ms());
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

// No copying tool preserves the inode number and the birth time of a file.
std::string DataDirectory::read_store_identity() const {
  const fs::path file = get_store_path() / "IDENTITY";
  struct statx status{};
  if (statx(AT_FDCWD, file.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    if (errno == ENOENT) return {};
    throw std::system_error(errno, std::generic_category(), file);
  }
  return encode_number(status.stx_ino) + encode_number(status.stx_btime.tv_sec) +
         encode_number(status.stx_btime.tv_nsec);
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
  if (!has_recorded_location_) record_store_identity(get_store_path(), get_store_identity());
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

// The methods of DataDirectory that export, install and adopt a store.
#include <spdlog/spdlog.h>

#include "net/event_loop.h"
#include "os/file_sync.h"
#include "store/blocking_database.h"
#include "store/data_directory.h"
#include "store/store_export.h"
#include "store/store_location.h"

namespace clustermap::store {
namespace {

namespace fs = std::filesystem;

void verify_table_files(const fs::path& store_path) {
  std::optional<RocksTables> tables;
  try {
    tables.emplace(store_path, RocksTables::Mode::kReadOnly);
  } catch (const CorruptionError&) {
    return;  // The next start salvages the store.
  }
  for (const fs::path& file : tables->list_table_files()) tables->verify_table_file(file);
}

}  // namespace

bool DataDirectory::is_disowned(const MemberJournal& journal) {
  return journal.get_progress().position_identity == std::string(os::ProgressFile::kIdentityBytes, '\0');
}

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

void DataDirectory::disown_recorded_position(std::string_view min_position) {
  ProgressRecorder recorder(member_directory_);
  recorder.record_progress(
      {.store_identity = std::string(os::ProgressFile::kIdentityBytes, '\0'),
       .sync_position = std::max({recorder.read_progress().sync_position, std::string(min_position),
                                  std::string(kSyncPositionBytes, '\0')})});
}

void DataDirectory::check_exportable() const {
  check_store_exists();
  check_owner();
  check_not_retired();
  if (!is_original()) {
    throw std::runtime_error(fmt::format(
        "{} is a copy; start the member and let it recover, or run `clustermapd member adopt` if its source is gone",
        get_store_path().string()));
  }
}

void DataDirectory::export_store(const fs::path& path, int64_t expiry_time_ms, const std::string& destination) {
  check_exportable();
  complete_store();
  pb::StoreLocation exported = make_store_location(owner_);
  ExportPermit& permit = *exported.mutable_permit();
  permit.set_expiry_time_ms(expiry_time_ms);
  permit.set_sync_position(std::max(read_progress().sync_position, read_memory_position(read_store_identity())));
  add_exported_files(get_store_path(), permit);
  copy_store(get_store_path(), path, fs::copy_options::none);
  permit.set_destination(destination.empty() ? read_identity_of_store(path) : destination);
  pb::StoreLocation retired = make_store_location(owner_);
  retired.set_is_retired(true);
  write_store_location(get_store_path(), retired);
  disown_recorded_position();
  write_store_location(path, exported);
}

std::string DataDirectory::prepare_destination() const {
  if (read_store_location(get_store_path()).is_retired()) {
    archive_store(kRetiredPrefix);
    os::sync_path(path_);
  }
  if (fs::exists(get_store_path()) && !fs::is_empty(get_store_path())) {
    throw std::runtime_error(
        fmt::format("{} exists and is not retired; export its member, or move it away if that member was removed",
                    get_store_path().string()));
  }
  const fs::path journal_file = member_directory_ / MemberJournal::kFileName;
  if (const MemberJournal journal(member_directory_);
      !journal.get_progress().sync_position.empty() && !is_disowned(journal)) {
    throw std::runtime_error(fmt::format(
        "{} describes a store that is not retired; mount that store and export it, or delete the file if it is gone",
        journal_file.string()));
  }
  fs::remove(journal_file);
  os::sync_path(member_directory_);
  return create_destination(member_directory_);
}

bool DataDirectory::has_valid_permit(const fs::path& store_path) const {
  const pb::StoreLocation location = read_store_location(store_path);
  const std::string& destination = location.permit().destination();
  return location.has_permit() && net::get_unix_time_ms() < location.permit().expiry_time_ms() &&
         (destination.empty() || destination == read_destination(member_directory_) ||
          destination == read_identity_of_store(store_path));
}

void DataDirectory::install_export(const fs::path& path) const {
  check_store_owner(path);
  if (!has_valid_permit(path)) {
    throw std::runtime_error(fmt::format(
        "the store in the archive has no permit for {}: it is no export, is for another destination, has started "
        "before or has expired",
        member_directory_.string()));
  }
  check_exported_files(path);
  // An earlier attempt has left a store with a permit.
  if (has_valid_permit(get_store_path())) {
    check_store_owner(get_store_path());
    archive_store(kRetiredPrefix);
  }
  prepare_destination();
  os::sync_directory_files(path);
  fs::rename(path, get_store_path());
  os::sync_path(path_);
}

void DataDirectory::remove_foreign_files() const {
  pb::StoreLocation location = read_store_location(get_store_path());
  if (location.permit().files().empty()) return;
  if (!find_changed_file(get_store_path(), location.permit())) {
    const fs::path archive = make_archive_path(kRetiredPrefix);
    for (const fs::path& file : list_foreign_files(get_store_path(), location.permit())) {
      fs::create_directory(archive);
      fs::rename(file, archive / file.filename());
    }
  }
  os::sync_directory_files(get_store_path());
  location.mutable_permit()->clear_files();
  write_store_location(get_store_path(), location);
}

void DataDirectory::remove_retired_journal() const {
  const MemberJournal journal(member_directory_);
  const bool may_be_foreign = journal.get_owner().member_id == 0 && read_store_location(get_store_path()).has_permit();
  if (is_disowned(journal) && (may_be_foreign || journal.get_owner().contradicts(owner_)))
    fs::remove(member_directory_ / MemberJournal::kFileName);
}

bool DataDirectory::adopt_store() {
  check_store_exists();
  check_owner();
  if (is_original()) return false;
  const bool is_verified = has_valid_permit(get_store_path());
  remove_foreign_files();
  remove_retired_journal();
  os::sync_directory_files(get_store_path());
  if (!is_verified) verify_table_files(get_store_path());
  complete_store();
  disown_recorded_position(read_store_location(get_store_path()).permit().sync_position());
  os::sync_parent_directory(get_store_path());
  write_location();
  return true;
}

}  // namespace clustermap::store

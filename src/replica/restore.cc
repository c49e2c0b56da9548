#include "replica/restore.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "net/event_loop.h"
#include "replica/server/member_files.h"
#include "store/backup_file.h"

namespace clustermap::replica {
namespace {

namespace fs = std::filesystem;

fs::path get_member_directory(const fs::path& store_path) { return store_path.parent_path().parent_path(); }

}  // namespace

MemberRestore::MemberRestore(const NodeConfig& config) : config_(config), directory_(get_data_directory(config)) {
  directory_.check_owner();
  fs::create_directories(directory_.get_path());
  resolve_replacement();
}

MemberRestore::~MemberRestore() {
  rewriter_.reset();
  database_.reset();
  std::error_code ignored_error;
  fs::remove_all(staging_path_, ignored_error);
}

void MemberRestore::copy_to_staging(const fs::path& path) const {
  fs::remove_all(staging_path_);
  if (fs::equivalent(path.parent_path(), directory_.get_path())) return store::copy_store(path, staging_path_);
  // Another member's files may be on another file system, or have another owner, so they cannot be linked.
  fs::copy(path, staging_path_);
  for (const fs::path& file : fs::directory_iterator(staging_path_)) os::File(file, O_RDONLY).sync_to_disk();
}

void MemberRestore::open_copy(const fs::path& path, store::RocksTables::Mode mode) {
  copy_to_staging(path);
  database_.emplace(staging_path_, mode);
  if (auto batch = store::MemberJournal(get_member_directory(path)).find_missing_write(*database_))
    database_->start_write(std::move(batch));
}

fs::path MemberRestore::salvage_store(const fs::path& path) {
  open_copy(path, store::RocksTables::Mode::kSalvage);
  database_.reset();
  return staging_path_;
}

fs::path MemberRestore::complete_store(const fs::path& path) {
  return store::find_missing_write(get_member_directory(path), path) ? salvage_store(path) : path;
}

const store::StateStore& MemberRestore::load_base(const fs::path& path, bool is_damaged,
                                                  paxos::LogIndex last_log_index) {
  using Mode = store::RocksTables::Mode;
  if (fs::is_directory(path)) {
    open_copy(path, is_damaged ? Mode::kSalvage : Mode::kReadWrite);
  } else {
    import_backup(path);
  }
  return rewriter_.emplace(database_->get_buffer(), last_log_index).get_store();
}

void MemberRestore::import_backup(const fs::path& backup_file) {
  fs::remove_all(staging_path_);
  store::WriteBuffer& buffer = database_.emplace(staging_path_).get_buffer();
  store::StateStore store(buffer);
  store::BackupContents contents = store::read_backup(
      backup_file,
      [&](store::Series series, uint64_t row_number, std::string row) {
        store.get_history().import_row(series, row_number, std::move(row));
        buffer.submit_batch();
      },
      [&](const pb::ArchivePage& page) {
        store.get_history().get_archive().import_page(page);
        buffer.submit_batch();
      });
  store.install_snapshot(std::move(contents.transfer.snapshot));
  store.write_state();
  buffer.submit_batch();
}

void MemberRestore::replace_store(NewGeneration generation) {
  generation.member_id = config_.member_id;
  if (const std::string sync_position = directory_.read_progress().sync_position; !sync_position.empty())
    generation.recorded_incarnation = store::decode_number(sync_position);
  rewriter_->write_generation(generation);
  const std::string first_position = store::read_sync_position(database_->get_buffer().get_database());
  rewriter_.reset();
  database_.reset();

  record_members(config_, generation.members);
  const fs::path store_path = directory_.get_store_path();
  if (fs::exists(store_path)) fs::rename(store_path, replaced_path_);
  try {
    fs::rename(staging_path_, store_path);
    os::sync_parent_directory(store_path);
    // Only this store, and no copy of it, may start the generation without all members.
    directory_.record_location();
    store::ProgressRecorder(directory_.get_member_directory())
        .record_progress({.store_identity = directory_.get_store_identity(),
                          .sync_position = first_position,
                          .counters = generation.counters});
  } catch (const std::system_error&) {
    if (fs::exists(store_path)) fs::rename(store_path, staging_path_);
    resolve_replacement();
    throw;
  }
  directory_.write_memory_position(first_position);
  resolve_replacement();
}

void MemberRestore::resolve_replacement() const {
  if (!fs::exists(replaced_path_)) return;
  if (!fs::exists(directory_.get_store_path())) return fs::rename(replaced_path_, directory_.get_store_path());
  std::error_code ignored_error;  // A later restore reads the archive under either name.
  fs::rename(replaced_path_, directory_.get_path() / fmt::format("before-restore-{}", net::get_unix_time_ms()),
             ignored_error);
}

}  // namespace clustermap::replica

#include <fmt/format.h>

#include "os/files.h"
#include "replica/backup.h"
#include "replica/sequencer.h"
#include "replica/server/member_files.h"
#include "store/backup_file.h"
#include "store/blocking_database.h"
#include "store/log_store.h"

namespace clustermap::replica {
namespace {

namespace fs = std::filesystem;

// At 100 epochs per second, a cluster needs 115 days for this many.
constexpr EpochNumber kMinEpochGap = 1'000'000'000;

// The new store, while it is not in its final location.
class StagingStore {
 public:
  StagingStore(MemberId member_id, const fs::path& path) : member_id_(member_id), database_(path) {}

  void import_backup(const fs::path& file) {
    store::BackupContents contents =
        store::read_backup(file, [this](store::Series series, uint64_t row_number, std::string row) {
          state_.get_history().import_row(series, row_number, std::move(row));
          buffer_.submit_batch();
        });
    state_.install_snapshot(std::move(contents.transfer.snapshot));
  }

  EpochNumber start_new_history(const pb::PaxosConfiguration& members, const RestoreWritesFactory& make_writes) {
    apply_remaining_entries();
    if (state_.get_state().epoch() == 0) throw std::runtime_error("the source of the restore holds no epoch");
    state_.install_writes(make_writes(state_.get_installed_records()));
    // A cluster seals less than one epoch per millisecond, so the time also exceeds the epochs after an earlier restore
    // from the same backup.
    const auto now_ms = static_cast<uint64_t>(net::get_unix_time_ms());
    state_.seal_writes_after_gap(std::max(state_.get_state().epoch() + kMinEpochGap, now_ms));
    state_.get_mutable_state().clear_membership_change();
    replace_log(members, now_ms);
    state_.write_state();
    buffer_.request_sync(store::Sync::kImmediate);
    buffer_.submit_batch();
    return state_.get_state().epoch();
  }

 private:
  // Any entry that a survivor has accepted may have been chosen and acknowledged.
  void apply_remaining_entries() {
    Sequencer sequencer(state_);
    for (const paxos::EntryPointer& entry : old_log_.entries) {
      if (entry->index() > state_.get_state().applied_index()) sequencer.apply_chosen_entry(*entry);
    }
  }

  // The new log contradicts every position of the old one, so a member that still has its old store is detected.
  void replace_log(const pb::PaxosConfiguration& members, uint64_t now_ms) {
    const paxos::Ballot ballot = now_ms / 1000 * (paxos::kMaxMemberId + 1);
    paxos::Write write{.truncate_from = old_log_.checkpoint.position().index() + 1};
    write.state.set_promised_ballot(ballot);
    // Otherwise the progress marks of the old history would make every member of the new one suspect.
    for (const pb::PaxosMember& member : members.members()) {
      pb::ProgressMark& mark = member.id() == member_id_ ? *write.state.mutable_mark() : *write.state.add_peer_marks();
      mark.set_member_id(member.id());
      mark.set_incarnation(now_ms << 20);
    }
    pb::PaxosCheckpoint& checkpoint = write.checkpoint.emplace();
    *checkpoint.mutable_configuration() = members;
    checkpoint.set_promised_ballot(ballot);
    pb::PaxosPosition& first = *checkpoint.add_ballot_starts();
    first.set_index(1);
    first.set_ballot(ballot);
    first.set_hash(now_ms);
    *checkpoint.mutable_position() = first;
    checkpoint.mutable_position()->set_index(state_.get_state().applied_index());
    log_.write_state(write);
  }

  MemberId member_id_;
  store::BlockingDatabase database_;
  store::WriteBuffer& buffer_ = database_.get_buffer();
  store::StateStore state_{buffer_};
  store::LogStore log_{buffer_};
  paxos::StoredState old_log_ = log_.load_state();
};

}  // namespace

EpochNumber restore_member(const NodeConfig& config, const fs::path& backup_file,
                           const RestoreWritesFactory& make_writes) {
  const store::DataDirectory directory = get_data_directory(config);
  const bool has_store = fs::exists(directory.get_store_path());
  const fs::path staging_path = directory.get_path() / "restoring";
  fs::create_directories(directory.get_path());
  fs::remove_all(staging_path);
  if (backup_file.empty()) {
    if (!has_store) throw std::runtime_error(directory.get_store_path().string() + " does not exist");
    store::copy_store(directory.get_store_path(), staging_path);
  } else if (const std::string cluster_id = inspect_backup(backup_file).cluster_id; cluster_id != config.cluster_id) {
    throw std::runtime_error(fmt::format("{} is a backup of cluster {}, and {} has the cluster_id {}",
                                         backup_file.string(), cluster_id, config.file.string(), config.cluster_id));
  }

  NodeConfig founder_config = config;
  founder_config.joins_cluster = false;
  const pb::PaxosConfiguration members = get_configured_members(founder_config);
  auto staging_store = std::make_unique<StagingStore>(config.member_id, staging_path);
  if (!backup_file.empty()) staging_store->import_backup(backup_file);
  const EpochNumber epoch = staging_store->start_new_history(members, make_writes);
  staging_store.reset();

  record_members(config, members);
  if (has_store) directory.archive_store("before-restore");
  fs::rename(staging_path, directory.get_store_path());
  os::sync_parent_directory(directory.get_store_path());
  return epoch;
}

}  // namespace clustermap::replica

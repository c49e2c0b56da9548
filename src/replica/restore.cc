#include "replica/restore.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "net/event_loop.h"
#include "replica/backup.h"
#include "replica/server/member_files.h"
#include "store/backup_file.h"

namespace clustermap::replica {
namespace {

namespace fs = std::filesystem;

// Upper bounds of a cluster's average rates. Command indexes stay below 2^53 until the year 2255.
constexpr uint64_t kMaxEpochsPerMs = 1;
constexpr uint64_t kMaxCommandsPerMs = 1000;
constexpr uint64_t kMaxClockTimeMs = (uint64_t{1} << 52) / kMaxCommandsPerMs;
// Pool ids have 32 bits, so they follow the clock at a lower rate, from 2026-01-01 until they reach the limit in 2055.
constexpr int64_t kPoolIdOriginMs = 1'767'225'600'000;
constexpr int64_t kMsPerPoolId = 250;
constexpr int64_t kMaxClockPoolId = 0xE000'0000;
constexpr int64_t kPoolIdMargin = store::kMaxUnsyncedCounters.pool_id;
// Covers what a power loss has removed from a member's counters, even if the clock is behind.
constexpr int64_t kMinElapsedMs = store::kMaxUnsyncedCounters.epoch / kMaxEpochsPerMs;
static_assert(kMinElapsedMs * kMaxCommandsPerMs >= store::kMaxUnsyncedCounters.command_index);

// Covers the elections of a history of which only an epoch is known.
constexpr int64_t kMaxElectionMarginMs = 1000 * kMsPerBallotRound;

int64_t compute_clock_pool_id(int64_t time_ms) {
  return std::min((time_ms - kPoolIdOriginMs) / kMsPerPoolId, kMaxClockPoolId);
}

// An epoch that is ahead of the clock shows an earlier restore with a later clock. Returns a time above that history's
// ballots and incarnations. The margin is at most the epoch's lead, because a later restore may see no trace of this
// one.
int64_t compute_epoch_log_time_ms(uint64_t epoch, int64_t now_ms) {
  if (epoch / kMaxEpochsPerMs >= kMaxClockTimeMs) return 0;
  const auto epoch_time_ms = static_cast<int64_t>(epoch / kMaxEpochsPerMs);
  return epoch_time_ms + std::min(epoch_time_ms - now_ms, kMaxElectionMarginMs);
}

// Returns a time above the ballots and incarnations that the history of `store` can have used until `now_ms`.
int64_t compute_store_log_time_ms(const StoreSummary& store, int64_t now_ms) {
  const auto round = static_cast<int64_t>(store.last_position.first / (paxos::kMaxMemberId + 1));
  return (round + 1) * kMsPerBallotRound + std::max<int64_t>(now_ms - store.change_time_ms, 0);
}

}  // namespace

int64_t read_change_time_ms(const fs::path& path) {
  struct stat status{};
  // A running subscriber may delete a file at any time.
  if (stat(path.c_str(), &status) != 0) return 0;
  int64_t time_ms = status.st_ctim.tv_sec * 1000 + status.st_ctim.tv_nsec / 1'000'000;
  if (!S_ISDIR(status.st_mode)) return time_ms;
  for (const fs::path& file : fs::directory_iterator(path)) time_ms = std::max(time_ms, read_change_time_ms(file));
  return time_ms;
}

std::optional<CounterObservation> read_counter_observation(const fs::path& member_directory) {
  const fs::path file = member_directory / store::kCountersFileName;
  const auto counters = store::read_counters(file);
  if (!counters) {
    if (!fs::exists(file) || fs::is_empty(file)) return std::nullopt;
    throw std::runtime_error(file.string() + " is damaged; replace it with another member's, or delete it");
  }
  return CounterObservation{
      .counters = *counters, .time_ms = read_change_time_ms(file), .min_elapsed_ms = kMinElapsedMs};
}

store::HistoryCounters compute_first_counters(std::span<const CounterObservation> observations, int64_t now_ms) {
  uint64_t epoch = now_ms * kMaxEpochsPerMs;
  uint64_t command_index = now_ms * kMaxCommandsPerMs;
  int64_t pool_id = compute_clock_pool_id(now_ms);
  for (const auto& [counters, time_ms, is_source, min_elapsed_ms] : observations) {
    // This exceeds the clock only for counters that were ahead of it, and by no more than they were.
    const uint64_t elapsed_ms = std::max<int64_t>(now_ms - time_ms, min_elapsed_ms);
    epoch = std::max<uint64_t>(epoch, counters.epoch + elapsed_ms * kMaxEpochsPerMs);
    command_index = std::max<uint64_t>(command_index, counters.command_index + elapsed_ms * kMaxCommandsPerMs);
    // A source may be restored repeatedly, so its result must grow with the time. While the clock bounds its pool ids,
    // a margin would put them ahead of a later restore from an older source.
    if (is_source && counters.pool_id <= compute_clock_pool_id(time_ms)) continue;
    const auto elapsed_id_count = static_cast<int64_t>(elapsed_ms) / kMsPerPoolId;
    pool_id = std::max(pool_id, counters.pool_id + kPoolIdMargin + elapsed_id_count);
  }
  // A cache and --min-epoch show only an epoch. If that is ahead of the clock, an earlier restore had a later clock,
  // and derived its other counters from it too.
  if (const uint64_t epoch_time_ms = epoch / kMaxEpochsPerMs;
      std::cmp_greater(epoch_time_ms, now_ms + kMinElapsedMs) && epoch_time_ms < kMaxClockTimeMs) {
    command_index = std::max(command_index, epoch_time_ms * kMaxCommandsPerMs);
    pool_id = std::max(pool_id, compute_clock_pool_id(static_cast<int64_t>(epoch_time_ms)) + kPoolIdMargin);
  }
  return {epoch, command_index, static_cast<PoolId>(std::min<int64_t>(pool_id, UINT32_MAX))};
}

MemberRestore::StagingDirectory::~StagingDirectory() {
  std::error_code ignored_error;
  fs::remove_all(path, ignored_error);
}

MemberRestore::MemberRestore(const NodeConfig& config, const fs::path& backup_file)
    : config_(config), directory_(get_data_directory(config)) {
  fs::create_directories(directory_.get_path());
  resolve_replacement();
  fs::remove_all(staging_.path);
  paxos::StoredState log;
  int64_t source_time_ms = 0;
  if (backup_file.empty()) {
    const fs::path store_path = directory_.get_store_path();
    if (!fs::exists(store_path)) throw std::runtime_error(store_path.string() + " does not exist");
    source_time_ms = read_change_time_ms(store_path);
    store::copy_store(store_path, staging_.path);
    log = store::LogStore(database_.emplace(staging_.path).get_buffer()).load_state();
  } else {
    std::tie(log.checkpoint, source_time_ms) = import_backup(backup_file);
  }
  read_source(log, source_time_ms);
}

void MemberRestore::read_source(const paxos::StoredState& log, int64_t time_ms) {
  rewriter_.emplace(database_->get_buffer());
  if (get_source().get_state().epoch() == 0) throw std::runtime_error("the source of the restore holds no epoch");
  summary_ = summarize_store(get_source(), find_last_configuration(log));
  summary_.last_position.first =
      log.entries.empty() ? log.checkpoint.position().ballot() : log.entries.back()->ballot();
  summary_.chosen_index = rewriter_->get_chosen_index();
  summary_.change_time_ms = time_ms;
  // The rest of a store's chosen log is in the summary that it has as a surviving store.
  summary_.chosen_prefix = log.checkpoint;
}

void MemberRestore::omit_log_entries(const EntryHashes& hashes) {
  omitted_entries_ = hashes;
  paxos::StoredState log = store::LogStore(database_->get_buffer()).load_state();
  if (log.entries.empty()) return;
  // The writes of the applied tail are only in the open batch.
  rewriter_.reset();
  store::WriteBuffer& buffer = database_.emplace(staging_.path).get_buffer();
  store::LogStore log_store(buffer);
  log = log_store.load_state();
  const paxos::LogIndex applied_index = store::StateStore(buffer).get_state().applied_index();
  log_store.write_state({.truncate_from = truncate_log_tail(log, applied_index, hashes), .state = log.state});
  buffer.submit_batch();
  read_source(log, summary_.change_time_ms);
}

std::pair<pb::PaxosCheckpoint, int64_t> MemberRestore::import_backup(const fs::path& backup_file) {
  const BackupSummary summary = inspect_backup(backup_file);
  if (summary.cluster_id != config_.cluster_id) {
    throw std::runtime_error(fmt::format("{} is a backup of cluster {}, and {} has the cluster_id {}",
                                         backup_file.string(), summary.cluster_id, config_.file.string(),
                                         config_.cluster_id));
  }
  store::WriteBuffer& buffer = database_.emplace(staging_.path).get_buffer();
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
  return {contents.transfer.checkpoint, summary.created_ms};
}

StoreSummary MemberRestore::read_surviving_store(const fs::path& path, const StoreVisitor& visitor) const {
  const StagingDirectory scratch{directory_.get_path() / kSalvageName};
  StoreSummary summary = read_store_summary(path, scratch.path, omitted_entries_, visitor);
  summary.change_time_ms = read_change_time_ms(path);
  return summary;
}

void MemberRestore::finish_restore(NewHistory history, const std::map<MemberId, net::Endpoint>& members,
                                   std::span<const StoreSummary> surviving_stores) {
  NodeConfig founder_config = config_;
  founder_config.members = members;
  founder_config.joins_cluster = false;
  history.member_id = config_.member_id;
  history.members = get_configured_members(founder_config);
  if (const std::string mark = directory_.read_recorded_mark(); !mark.empty()) {
    history.recorded_incarnation = store::decode_number(mark);
  }
  history.min_log_time_ms = std::max(compute_epoch_log_time_ms(history.counters.epoch, history.time_ms),
                                     compute_store_log_time_ms(summary_, history.time_ms));
  for (const StoreSummary& store : surviving_stores)
    history.min_log_time_ms = std::max(history.min_log_time_ms, compute_store_log_time_ms(store, history.time_ms));
  rewriter_->start_history(history);
  const std::string first_mark = store::read_progress_mark(database_->get_buffer().get_database());
  rewriter_.reset();
  database_.reset();

  record_members(config_, history.members);
  const fs::path store_path = directory_.get_store_path();
  if (fs::exists(store_path)) fs::rename(store_path, directory_.get_path() / kReplacedName);
  try {
    fs::rename(staging_.path, store_path);
    os::sync_parent_directory(store_path);
    // Only this store, and no copy of it, may start the history without all members.
    directory_.record_progress(first_mark);
  } catch (const std::system_error&) {
    if (fs::exists(store_path)) fs::rename(store_path, staging_.path);
    resolve_replacement();
    throw;
  }
  // Earlier, a failure would leave these ahead of the previous store, which would then count as damaged.
  store::CountersFile(directory_.get_counters_file()).raise_counters(history.counters);
  resolve_replacement();
}

void MemberRestore::resolve_replacement() const {
  const fs::path replaced_path = directory_.get_path() / kReplacedName;
  if (!fs::exists(replaced_path)) return;
  if (!fs::exists(directory_.get_store_path())) return fs::rename(replaced_path, directory_.get_store_path());
  std::error_code ignored_error;  // A later restore reads the archive under either name.
  fs::rename(replaced_path, directory_.get_path() / fmt::format("before-restore-{}", net::get_unix_time_ms()),
             ignored_error);
}

}  // namespace clustermap::replica

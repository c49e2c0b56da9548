#include "replica/restore.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include "replica/backup.h"
#include "replica/server/member_files.h"
#include "store/backup_file.h"

namespace clustermap::replica {
namespace {

namespace fs = std::filesystem;

// Upper bounds of a cluster's average rates. Command indexes stay below 2^53 until the year 2255.
constexpr uint64_t kMaxEpochsPerMs = 1;
constexpr uint64_t kMaxCommandsPerMs = 1000;
// Pool ids have 32 bits, so they follow the clock at a lower rate, from 2026-01-01 until they reach the limit in 2055.
constexpr int64_t kPoolIdOriginMs = 1'767'225'600'000;
constexpr int64_t kMsPerPoolId = 250;
constexpr int64_t kMaxClockPoolId = 0xE000'0000;
constexpr int64_t kPoolIdMargin = store::kMaxUnsyncedCounters.pool_id;
// Covers what a power loss has removed from a member's counters, even if the clock is behind.
constexpr int64_t kMinElapsedMs = store::kMaxUnsyncedCounters.epoch / kMaxEpochsPerMs;
static_assert(kMinElapsedMs * kMaxCommandsPerMs >= store::kMaxUnsyncedCounters.command_index);

int64_t compute_clock_pool_id(int64_t time_ms) {
  return std::min((time_ms - kPoolIdOriginMs) / kMsPerPoolId, kMaxClockPoolId);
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
  if (!counters) return std::nullopt;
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
  return {epoch, command_index, static_cast<PoolId>(std::min<int64_t>(pool_id, UINT32_MAX))};
}

MemberRestore::StagingDirectory::~StagingDirectory() {
  std::error_code ignored_error;
  fs::remove_all(path, ignored_error);
}

MemberRestore::MemberRestore(const NodeConfig& config, const fs::path& backup_file)
    : config_(config), directory_(get_data_directory(config)) {
  fs::create_directories(directory_.get_path());
  fs::remove_all(staging_.path);
  if (backup_file.empty()) {
    const fs::path store_path = directory_.get_store_path();
    if (!fs::exists(store_path)) throw std::runtime_error(store_path.string() + " does not exist");
    source_time_ms_ = read_change_time_ms(store_path);
    store::copy_store(store_path, staging_.path);
    database_.emplace(staging_.path);
  } else {
    import_backup(backup_file);
  }
  rewriter_.emplace(database_->get_buffer());
  if (get_source().get_state().epoch() == 0) throw std::runtime_error("the source of the restore holds no epoch");
}

void MemberRestore::import_backup(const fs::path& backup_file) {
  const BackupSummary summary = inspect_backup(backup_file);
  if (summary.cluster_id != config_.cluster_id) {
    throw std::runtime_error(fmt::format("{} is a backup of cluster {}, and {} has the cluster_id {}",
                                         backup_file.string(), summary.cluster_id, config_.file.string(),
                                         config_.cluster_id));
  }
  source_time_ms_ = summary.created_ms;
  store::WriteBuffer& buffer = database_.emplace(staging_.path).get_buffer();
  store::StateStore store(buffer);
  store::BackupContents contents =
      store::read_backup(backup_file, [&](store::Series series, uint64_t row_number, std::string row) {
        store.get_history().import_row(series, row_number, std::move(row));
        buffer.submit_batch();
      });
  store.install_snapshot(std::move(contents.transfer.snapshot));
  store.write_state();
  buffer.submit_batch();
}

void MemberRestore::visit_surviving_stores(const fs::path& data_directory, const StoreVisitor& visitor) const {
  if (!fs::exists(data_directory)) return;
  for (const fs::path& path : fs::directory_iterator(data_directory)) {
    std::error_code ignored_error;
    if (path.filename() == staging_.path.filename() || !fs::exists(path / "CURRENT", ignored_error)) continue;
    try {
      store::BlockingDatabase database(path, store::RocksTables::Mode::kReadOnly);
      visitor(store::StateStore(database.get_buffer()), read_change_time_ms(path));
    } catch (const store::StoreError&) {  // NOLINT(bugprone-empty-catch): a damaged store is a reason to restore.
    }
  }
}

void MemberRestore::finish_restore(NewHistory history) {
  NodeConfig founder_config = config_;
  founder_config.joins_cluster = false;
  history.member_id = config_.member_id;
  history.members = get_configured_members(founder_config);
  if (const std::string mark = directory_.read_recorded_mark(); !mark.empty()) {
    history.recorded_incarnation = store::decode_number(mark);
  }
  rewriter_->start_history(history);
  rewriter_.reset();
  database_.reset();

  store::CountersFile(directory_.get_counters_file()).raise_counters(history.counters);
  record_members(config_, history.members);
  if (fs::exists(directory_.get_store_path())) directory_.archive_store("before-restore");
  fs::rename(staging_.path, directory_.get_store_path());
  os::sync_parent_directory(directory_.get_store_path());
}

}  // namespace clustermap::replica

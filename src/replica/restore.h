#pragma once

#include "config/config.h"
#include "replica/new_history.h"
#include "replica/store_summary.h"
#include "store/blocking_database.h"
#include "store/data_directory.h"

namespace clustermap::replica {

// Counters that some history had reached at a time.
struct CounterObservation {
  store::HistoryCounters counters;
  int64_t time_ms = 0;
  bool is_source = false;
  int64_t min_elapsed_ms = 1;  // The counters may have advanced for this long, whatever the clock shows.
};

// The time of the last change to `path` or, if it is a directory, to a file in it. Copying cannot set it to the past.
int64_t read_change_time_ms(const std::filesystem::path& path);

// Returns nullopt if the member's directory has no counters. Throws std::runtime_error if their file is damaged.
std::optional<CounterObservation> read_counter_observation(const std::filesystem::path& member_directory);

// Returns the counters with which a history starts at `now_ms`: above all that the histories of `observations`, and
// any other history that started at the clock's time, can have used since.
store::HistoryCounters compute_first_counters(std::span<const CounterObservation> observations, int64_t now_ms);

// Makes a stopped member the only holder of a new history. The other members must then start with empty data
// directories. Methods throw std::runtime_error with a message for the operator.
class MemberRestore {
 public:
  // Copies `backup_file` or, if that is empty, the member's own store. Changes nothing else until finish_restore().
  MemberRestore(const NodeConfig& config, const std::filesystem::path& backup_file);

  const store::StateStore& get_source() const { return rewriter_->get_store(); }
  // Its `change_time_ms` is the creation time of a backup.
  const StoreSummary& get_summary() const { return summary_; }
  // Throws as read_store_summary() does.
  StoreSummary read_surviving_store(const std::filesystem::path& path, const StoreVisitor& visitor) const;
  // From now on, the logs of the source and of each surviving store end before the first of `hashes`. Invalidates the
  // result of get_source().
  void omit_log_entries(const EntryHashes& hashes);
  const EntryHashes& get_omitted_entries() const { return omitted_entries_; }
  // True for the entries of a data directory that a restore creates only for itself.
  static bool is_scratch_name(std::string_view name) { return name == kStagingName || name == kSalvageName; }

  // Fills in `history.members` from `members`, and starts the log above the ballots of the source and of
  // `surviving_stores`. The previous store is kept in the data directory.
  void finish_restore(NewHistory history, const std::map<MemberId, net::Endpoint>& members,
                      std::span<const StoreSummary> surviving_stores);

 private:
  static constexpr std::string_view kStagingName = "restoring";
  static constexpr std::string_view kSalvageName = "salvaging";
  // The previous store has this name while the new one replaces it.
  static constexpr std::string_view kReplacedName = "before-restore-pending";

  // If the previous store has kReplacedName, archives it, or moves it back if no store has replaced it.
  void resolve_replacement() const;

  // `log` is that of the source, which is open.
  void read_source(const paxos::StoredState& log, int64_t time_ms);

  // Returns the backup's checkpoint and creation time.
  std::pair<pb::PaxosCheckpoint, int64_t> import_backup(const std::filesystem::path& backup_file);

  // Deletes the copy if the restore fails.
  struct StagingDirectory {
    ~StagingDirectory();
    std::filesystem::path path;
  };

  const NodeConfig& config_;
  store::DataDirectory directory_;
  StagingDirectory staging_{directory_.get_path() / kStagingName};
  std::optional<store::BlockingDatabase> database_;
  std::optional<HistoryRewriter> rewriter_;
  StoreSummary summary_;
  EntryHashes omitted_entries_;
};

}  // namespace clustermap::replica

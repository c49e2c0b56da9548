#pragma once

#include "config/config.h"
#include "replica/new_generation.h"
#include "store/blocking_database.h"
#include "store/data_directory.h"

namespace clustermap::replica {

// Replaces the store of a stopped member with the first one of a new generation. Methods throw std::runtime_error with
// a message for the operator, and then leave the previous store in use.
class MemberRestore {
 public:
  // Completes or reverts the replacement of a restore that was interrupted.
  explicit MemberRestore(const NodeConfig& config);
  MemberRestore(const MemberRestore&) = delete;
  ~MemberRestore();

  // Copies the closed store at `path`, without the part of its write-ahead log from the first damaged record on.
  // Returns the copy's path, which is valid until the next call of a method.
  std::filesystem::path salvage_store(const std::filesystem::path& path);
  // Returns `path`, or the path of such a copy if the store lacks the last write of its member's journal.
  std::filesystem::path complete_store(const std::filesystem::path& path);
  // Copies the backup or the closed store at `path`, and applies its log up to `last_log_index`.
  const store::StateStore& load_base(const std::filesystem::path& path, bool is_damaged,
                                     paxos::LogIndex last_log_index);
  // Writes `generation` to that copy, and makes it the member's store. The previous store is archived beside it.
  void replace_store(NewGeneration generation);

 private:
  void copy_to_staging(const std::filesystem::path& path) const;
  // Opens a copy of the closed store at `path` as `database_`, with the last write of its member's journal.
  void open_copy(const std::filesystem::path& path, store::RocksTables::Mode mode);
  void import_backup(const std::filesystem::path& backup_file);
  // If the previous store is at `replaced_path_`, archives it, or moves it back if no store has replaced it.
  void resolve_replacement() const;

  const NodeConfig& config_;
  store::DataDirectory directory_;
  const std::filesystem::path staging_path_ = directory_.get_path() / "restoring";
  const std::filesystem::path replaced_path_ = directory_.get_path() / "before-restore-pending";
  std::optional<store::BlockingDatabase> database_;
  std::optional<StoreRewriter> rewriter_;
};

}  // namespace clustermap::replica

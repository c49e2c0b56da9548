#pragma once

#include "compat/progress_files.h"
#include "store/member_journal.h"

namespace clustermap::store {

// Records a member's progress in its MemberJournal or, until it has one, in the files of release 0.5. The switch takes
// effect with the removal of those files. Methods throw std::system_error.
class ProgressRecorder {
 public:
  explicit ProgressRecorder(const std::filesystem::path& member_directory);

  // Null while the files of release 0.5 are in use.
  MemberJournal* find_journal() { return uses_journal_ ? &journal_ : nullptr; }
  MemberProgress read_progress() const { return uses_journal_ ? journal_.get_progress() : old_files_.read_progress(); }
  void bind_store(const StoreOwner& owner, const Database& database) { journal_.bind_store(owner, database); }
  // The file that has the counters. It may be absent.
  std::filesystem::path get_counters_file() const;
  bool has_damaged_counters() const;
  // The store must have synced `update`.
  void record_progress(const ProgressUpdate& update);
  // Call it only after a sync of a store that release 0.5 cannot open. If the journal cannot be created, as on a full
  // disk, logs a warning and keeps the old files; a later call tries again.
  void switch_to_journal();

 private:
  std::filesystem::path directory_;
  compat::ProgressFiles old_files_{directory_};
  MemberJournal journal_{directory_};
  bool uses_journal_;
  std::chrono::steady_clock::time_point next_switch_time_;
};

}  // namespace clustermap::store

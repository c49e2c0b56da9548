#pragma once

#include "base/member_progress.h"
#include "os/progress_file.h"

namespace clustermap::compat {

// The files in which release 0.5 records a member's progress, each after the store's sync. A member writes them until
// its store has a generation, so that the earlier release that wrote them can still open it. Methods throw
// std::system_error.
class ProgressFiles {
 public:
  static constexpr std::string_view kPositionFileName = "progress.bin";
  static constexpr std::string_view kCountersFileName = "counters.bin";

  explicit ProgressFiles(const std::filesystem::path& member_directory);

  bool has_position_file() const { return std::filesystem::exists(position_file_.get_path()); }
  MemberProgress read_progress() const;
  // The store must have synced `update`: a power loss between two concurrent syncs would look like a loss of data, on
  // all members at once. The sync position is durable on return, and so is the epoch unless its file cannot be created.
  void record_progress(const ProgressUpdate& update);
  // The removal of the position file is durable on return.
  void remove_files() const;

 private:
  void record_epoch(std::string_view store_identity, EpochNumber epoch);
  // Syncs as kMaxUnsyncedCounters requires. Only a restore reads the file, so a failure is logged and not thrown.
  void raise_counters(const GenerationCounters& counters);

  os::ProgressFile position_file_;
  os::ProgressFile epoch_file_;
  std::filesystem::path counters_path_;
  std::optional<os::File> counters_output_;
  std::optional<EpochNumber> counters_epoch_;
  std::optional<GenerationCounters> synced_counters_;
  bool has_written_epoch_ = false;
  bool has_logged_epoch_failure_ = false;
  bool has_logged_counters_failure_ = false;
};

}  // namespace clustermap::compat

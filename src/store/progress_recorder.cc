#include "store/progress_recorder.h"

#include <spdlog/spdlog.h>

namespace clustermap::store {
namespace {

constexpr std::chrono::minutes kSwitchRetryInterval{1};

}  // namespace

ProgressRecorder::ProgressRecorder(const std::filesystem::path& member_directory)
    : directory_(member_directory),
      uses_journal_(!old_files_.has_position_file() && std::filesystem::exists(directory_ / MemberJournal::kFileName)) {
}

std::filesystem::path ProgressRecorder::get_counters_file() const {
  return directory_ / (uses_journal_ ? MemberJournal::kFileName : compat::ProgressFiles::kCountersFileName);
}

bool ProgressRecorder::has_damaged_counters() const {
  const std::filesystem::path file = get_counters_file();
  if (!std::filesystem::exists(file) || std::filesystem::is_empty(file)) return false;
  return uses_journal_ ? !journal_.has_header() : old_files_.read_progress().counters.epoch == 0;
}

void ProgressRecorder::record_progress(const ProgressUpdate& update) {
  if (!uses_journal_) return old_files_.record_progress(update);
  MemberProgress progress = journal_.get_progress();
  progress.apply_update(update);
  journal_.write_progress(progress);
}

void ProgressRecorder::switch_to_journal() {
  const auto now = std::chrono::steady_clock::now();
  if (uses_journal_ || now < next_switch_time_ || !old_files_.has_position_file()) return;
  MemberProgress progress = old_files_.read_progress();
  progress.apply_update({.counters = journal_.get_progress().counters});
  try {
    journal_.write_progress(progress);
  } catch (const std::system_error& error) {
    next_switch_time_ = now + kSwitchRetryInterval;
    return spdlog::warn("journal_not_created error={}", error.what());
  }
  old_files_.remove_files();
  uses_journal_ = true;
}

}  // namespace clustermap::store

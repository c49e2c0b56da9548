#include "replica/store_summary.h"

#include "os/files.h"
#include "replica/new_history.h"
#include "store/blocking_database.h"
#include "store/write_ahead_log.h"

namespace clustermap::replica {
namespace {

namespace fs = std::filesystem;
using Mode = store::RocksTables::Mode;

pb::ResultBlock read_result_block(const store::History& history, uint64_t block_number) {
  const std::string row = history.read_row(store::Series::kResults, block_number);
  return store::parse_row<pb::ResultBlock>(std::string_view(row).substr(store::kNumberBytes));
}

// The writes of the log's entries stay in the open batch, which is never submitted.
StoreSummary open_and_summarize(const fs::path& path, Mode mode) {
  store::BlockingDatabase database(path, mode);
  store::StateStore store(database.get_buffer());
  const paxos::StoredState log = store::LogStore(database.get_buffer()).load_state();
  const CommandIndex chosen_index = store.get_state().installed_command_index();
  apply_log_tail(store, log);

  StoreSummary summary = summarize_store(store, find_last_configuration(log));
  summary.chosen_index = chosen_index;
  summary.last_position = {log.checkpoint.position().ballot(), log.checkpoint.position().index()};
  if (!log.entries.empty()) summary.last_position = {log.entries.back()->ballot(), log.entries.back()->index()};
  summary.is_intact = log.state.intact();
  summary.is_recovering = log.state.has_mark() && !log.state.intact();
  return summary;
}

// Table files are immutable and may be on another file system, so the copy has symbolic links to them.
StoreSummary salvage_and_summarize(const fs::path& path, const fs::path& scratch_path, std::string damage) {
  fs::remove_all(scratch_path);
  fs::create_directory(scratch_path);
  size_t corrected_byte_count = 0;
  for (const fs::path& file : fs::directory_iterator(fs::absolute(path))) {
    if (file.extension() == ".log") {
      std::string log = os::read_file(file);
      corrected_byte_count += store::correct_byte_errors(log);
      os::write_file(scratch_path / file.filename(), log);
    } else {
      fs::copy(file, scratch_path / file.filename(),
               file.extension() == ".sst" ? fs::copy_options::create_symlinks : fs::copy_options::none);
    }
  }
  StoreSummary summary;
  try {
    summary = open_and_summarize(scratch_path, corrected_byte_count > 0 ? Mode::kReadOnly : Mode::kSalvage);
    if (corrected_byte_count > 0) damage.clear();
  } catch (const store::CorruptionError&) {
    if (corrected_byte_count == 0) throw;
    summary = open_and_summarize(scratch_path, Mode::kSalvage);
  }
  summary.damage = std::move(damage);
  summary.corrected_byte_count = corrected_byte_count;
  return summary;
}

// Whether the member was stopped while it created the store, and so before its first write.
bool is_partly_created(const fs::path& path) {
  const auto has_rows = [](const fs::path& file) {
    return file.extension() == ".sst" || (file.extension() == ".log" && !fs::is_empty(file));
  };
  return std::ranges::none_of(fs::directory_iterator(path), has_rows) && store::RocksTables::lacks_tables(path);
}

}  // namespace

pb::PaxosConfiguration find_last_configuration(const paxos::StoredState& log) {
  const pb::PaxosConfiguration* configuration = &log.checkpoint.configuration();
  for (const paxos::EntryPointer& entry : log.entries) {
    if (entry->has_configuration()) configuration = &entry->configuration();
  }
  return *configuration;
}

StoreSummary summarize_store(const store::StateStore& store, const pb::PaxosConfiguration& configuration) {
  StoreSummary summary;
  summary.records = store.get_installed_records();
  summary.counters = store.get_counters();
  summary.installed_epoch = store.get_installed_epoch();
  summary.chosen_index = summary.counters.command_index;
  const auto& removed_ids = store.get_state().removed_member_ids();
  summary.removed_member_ids.insert(removed_ids.begin(), removed_ids.end());
  for (const pb::PaxosMember& member : configuration.members()) {
    if (!member.learner()) summary.voter_ids.insert(member.id());
  }
  const store::History& history = store.get_history();
  if (const pb::SeriesRange& range = history.get_range(store::Series::kResults); range.first() < range.end()) {
    if (range.first() == 0) summary.first_chain_hash = read_result_block(history, 0).chain_hash();
    summary.last_command_time_ms = read_result_block(history, range.end() - 1).results(0).timestamp_ms();
  }
  return summary;
}

StoreSummary read_store_summary(const fs::path& path, const fs::path& scratch_path) {
  StoreSummary summary;
  if (is_partly_created(path)) {
    summary.path = path;
    summary.is_recovering = true;
    return summary;
  }
  if (!fs::exists(path / "CURRENT")) throw store::CorruptionError("its file CURRENT is missing");
  try {
    summary = open_and_summarize(path, Mode::kReadOnly);
  } catch (const store::CorruptionError& error) {
    summary = salvage_and_summarize(path, scratch_path, error.what());
    if (summary.installed_epoch == 0) throw;
  }
  summary.path = path;
  return summary;
}

}  // namespace clustermap::replica

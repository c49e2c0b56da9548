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
StoreSummary open_and_summarize(const fs::path& path, Mode mode, const EntryHashes& omitted_entries,
                                const StoreVisitor& visitor) {
  store::BlockingDatabase database(path, mode);
  store::StateStore store(database.get_buffer());
  paxos::StoredState log = store::LogStore(database.get_buffer()).load_state();
  const paxos::LogIndex applied_index = store.get_state().applied_index();
  truncate_log_tail(log, applied_index, omitted_entries);
  std::vector<TailState> tail_states = trace_log_tail(store, log);

  StoreSummary summary = summarize_store(store, find_last_configuration(log));
  summary.chosen_index = tail_states.front().command_index;
  summary.chosen_prefix = make_chosen_prefix(log, applied_index);
  summary.tail_states = std::move(tail_states);
  summary.last_position = {log.checkpoint.position().ballot(), log.checkpoint.position().index()};
  if (!log.entries.empty()) summary.last_position = {log.entries.back()->ballot(), log.entries.back()->index()};
  summary.is_intact = log.state.intact();
  summary.is_recovering = log.state.has_mark() && !log.state.intact();
  visitor(store);
  return summary;
}

// Table files are immutable and may be on another file system, so the copy has symbolic links to them.
void copy_to_scratch(const fs::path& path, const fs::path& scratch_path) {
  fs::remove_all(scratch_path);
  fs::create_directory(scratch_path);
  for (const fs::path& file : fs::directory_iterator(fs::absolute(path))) {
    fs::copy(file, scratch_path / file.filename(),
             file.extension() == ".sst" ? fs::copy_options::create_symlinks : fs::copy_options::none);
  }
}

// Wider damage can pass for one wrong byte, and only the sealed records have a second hash. Returns whether they
// supersede every log entry and unsealed write in the first `prefix_sizes` bytes of the logs, which this truncates.
bool is_prefix_sealed(const fs::path& path, const std::map<fs::path, size_t>& prefix_sizes) {
  pb::ReplicatedState state;
  bool has_unsealed_writes = false;
  {
    store::BlockingDatabase database(path, Mode::kReadOnly);
    const store::StateStore store(database.get_buffer());
    state = store.get_state();
    has_unsealed_writes = store.has_unsealed_writes();
  }
  for (const auto& [file, size] : prefix_sizes) fs::resize_file(file, size);
  store::BlockingDatabase database(path, Mode::kReadOnly);
  store::StateStore prefix(database.get_buffer());
  const paxos::StoredState log = store::LogStore(database.get_buffer()).load_state();
  apply_log_tail(prefix, log);
  return log.checkpoint.position().index() + log.entries.size() <= state.applied_index() &&
         (!has_unsealed_writes || prefix.get_state().seal_count() < state.seal_count());
}

// Changes the store at `path`. Returns nullopt if it has no correctable byte, or if the corrected store is unreadable.
std::optional<StoreSummary> correct_and_summarize(const fs::path& path, const std::string& damage,
                                                  const EntryHashes& omitted_entries, const StoreVisitor& visitor) {
  std::vector<fs::path> files(fs::directory_iterator(path), fs::directory_iterator{});
  std::erase_if(files, [](const fs::path& file) { return file.extension() != ".log"; });
  std::ranges::sort(files, {}, [](const fs::path& file) { return std::pair(file.native().size(), file); });
  size_t corrected_byte_count = 0;
  std::map<fs::path, size_t> prefix_sizes;
  for (const fs::path& file : files) {
    std::string log = os::read_file(file);
    const store::LogCorrection correction = store::correct_byte_errors(log);
    os::write_file(file, log);
    corrected_byte_count += correction.byte_count;
    if (correction.byte_count > 0) prefix_sizes.clear();
    prefix_sizes[file] = correction.end_offset;
  }
  if (corrected_byte_count == 0) return std::nullopt;
  std::optional<StoreSummary> summary;
  for (const Mode mode : {Mode::kReadOnly, Mode::kSalvage}) {
    try {
      summary = open_and_summarize(path, mode, omitted_entries, visitor);
      summary->corrected_byte_count = corrected_byte_count;
      summary->damage = damage;
      if (mode == Mode::kReadOnly && is_prefix_sealed(path, prefix_sizes)) summary->damage.clear();
      break;
    } catch (const store::CorruptionError&) {
      if (summary) break;
    }
  }
  return summary;
}

StoreSummary salvage_and_summarize(const fs::path& path, const fs::path& scratch_path, const std::string& damage,
                                   const EntryHashes& omitted_entries, const StoreVisitor& visitor) {
  copy_to_scratch(path, scratch_path);
  if (auto summary = correct_and_summarize(scratch_path, damage, omitted_entries, visitor)) return std::move(*summary);
  copy_to_scratch(path, scratch_path);
  StoreSummary summary = open_and_summarize(scratch_path, Mode::kSalvage, omitted_entries, visitor);
  summary.damage = damage;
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

StoreSummary read_store_summary(const fs::path& path, const fs::path& scratch_path, const EntryHashes& omitted_entries,
                                const StoreVisitor& visitor) {
  StoreSummary summary;
  if (is_partly_created(path)) {
    summary.path = path;
    summary.is_recovering = true;
    return summary;
  }
  if (!fs::exists(path / "CURRENT")) throw store::CorruptionError("its file CURRENT is missing");
  try {
    summary = open_and_summarize(path, Mode::kReadOnly, omitted_entries, visitor);
  } catch (const store::CorruptionError& error) {
    summary = salvage_and_summarize(path, scratch_path, error.what(), omitted_entries, visitor);
    if (summary.installed_epoch == 0) throw;
  }
  summary.path = path;
  return summary;
}

}  // namespace clustermap::replica

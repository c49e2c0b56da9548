#include "restore_inputs.h"

#include <fmt/core.h>
#include <sys/stat.h>

#include "client/cache/cache_files.h"
#include "client/cache/high_water_mark.h"
#include "protocol/generation_records.h"
#include "replica/claim_judge.h"
#include "replica/sequencer.h"
#include "replica/server/revocations.h"
#include "restore_lineage.h"
#include "store/backup_file.h"

namespace clustermap::server {
namespace {

namespace fs = std::filesystem;

constexpr std::array kMemberFileNames = {"config.toml", "journal.bin", "counters.bin", "revocations.bin", "data"};

// Covers what a power loss has removed from the recorded counters, even if the clock is behind.
constexpr int64_t kUnsyncedCountersMs = kMaxUnsyncedCounters.epoch / restore::kMaxEpochsPerMs;
static_assert(kUnsyncedCountersMs * restore::kMaxCommandsPerMs >= kMaxUnsyncedCounters.command_index);
static_assert(restore::kPoolIdMargin >= kMaxUnsyncedCounters.pool_id);

// The time of the last change to `path` or, if it is a directory, to a file in it. Copying cannot set it to the past.
int64_t read_change_time_ms(const fs::path& path) {
  struct stat status{};
  // A running subscriber may delete a file at any time.
  if (stat(path.c_str(), &status) != 0) return 0;
  int64_t time_ms = status.st_ctim.tv_sec * 1000 + status.st_ctim.tv_nsec / 1'000'000;
  if (!S_ISDIR(status.st_mode)) return time_ms;
  for (const fs::path& file : fs::directory_iterator(path)) time_ms = std::max(time_ms, read_change_time_ms(file));
  return time_ms;
}

restore::State make_state(const pb::ReplicatedState& state, RecordSet records, int64_t time_ms) {
  return {.epoch = state.epoch(),
          .hash = state.hash(),
          .records = std::move(records),
          .command_index = state.installed_command_index(),
          .chain_hash = state.chain_hash(),
          .log_index = state.applied_index(),
          .time_ms = time_ms,
          .block_count = state.series(static_cast<int>(store::Series::kResults)).end()};
}

std::set<MemberId> list_learners(const pb::PaxosConfiguration& configuration) {
  std::set<MemberId> ids;
  for (const pb::PaxosMember& member : configuration.members()) {
    if (member.learner()) ids.insert(member.id());
  }
  return ids;
}

int64_t read_block_time_ms(std::string_view row) {
  return row.empty() ? 0 : store::parse_row<pb::ResultBlock>(row.substr(store::kNumberBytes)).results(0).timestamp_ms();
}

int64_t read_last_command_time_ms(const store::History& history) {
  const pb::SeriesRange& range = history.get_range(store::Series::kResults);
  return range.first() == range.end() ? 0
                                      : read_block_time_ms(history.read_row(store::Series::kResults, range.end() - 1));
}

std::string describe_command(CommandIndex index, const auto& command, const std::string& body) {
  return fmt::format("log_index {}, principal {}, request id {:?}: {:.500}", uint64_t{index}, command.principal(),
                     command.request_id(), body);
}

// Describes the commands with which users have changed the map since the latest restore.
std::vector<std::string> list_restoring_commands(const store::StateStore& store) {
  const pb::Ancestry ancestry = read_ancestry(store.get_installed_records());
  std::vector<std::string> descriptions;
  if (!is_restoring(store.get_installed_records()) || ancestry.sources().empty()) return descriptions;
  pb::ReplicaRequest::ListResults request;
  request.set_descending(true);
  bool is_done = false;
  while (!is_done) {
    const pb::ReplicaEvent::Results page = store.get_history().list_results(request);
    for (const pb::CommandResult& result : page.results()) {
      is_done |= result.epoch() <= ancestry.sources().rbegin()->next_epoch();
      const bool is_of_controller =
          result.principal() == kControllerPrincipal || result.principal() == kPeeringPrincipal;
      if (!is_done && result.has_published_writes() && !is_of_controller)
        descriptions.push_back(describe_command(result.command_index(), result, result.body()));
    }
    request.set_first_command_index(page.next_command_index());
    is_done |= page.next_command_index() == 0;
  }
  std::ranges::reverse(descriptions);
  return descriptions;
}

// Describes the commands of `sequencer` that have no result, except those that `descriptions` has.
void describe_commands(const replica::Sequencer& sequencer, std::map<uint64_t, std::string>& descriptions) {
  for (uint64_t index = sequencer.get_accepted_index();
       index > sequencer.get_installed_index() && !descriptions.contains(index); --index) {
    const pb::Command& command = *sequencer.get_command(index).command;
    descriptions[index] = describe_command(index, command, store::get_audit_body(command));
  }
}

// The writes of the log's entries stay in the open batch, which is never submitted.
restore::Input read_store(const fs::path& path, bool& is_recovering) {
  store::BlockingDatabase database(path, store::RocksTables::Mode::kReadOnly);
  store::StateStore store(database.get_buffer());
  const paxos::StoredState log = store::LogStore(database.get_buffer()).load_state();
  const auto read_state = [&] {
    return make_state(store.get_state(), store.get_installed_records(), read_last_command_time_ms(store.get_history()));
  };
  is_recovering = log.state.has_sync_position() && !log.state.intact();
  restore::Input input{.chosen = read_state(),
                       .last_position = {log.checkpoint.position().ballot(), log.checkpoint.position().index()},
                       .learner_ids = list_learners(log.checkpoint.configuration())};
  replica::Sequencer sequencer(store);
  std::map<uint64_t, std::string> descriptions;
  describe_commands(sequencer, descriptions);
  for (const paxos::EntryPointer& entry : log.entries) {
    input.last_position = {entry->ballot(), entry->index()};
    if (entry->has_configuration()) input.learner_ids = list_learners(entry->configuration());
    if (entry->index() <= input.chosen.log_index) continue;
    const replica::Installation* installation = sequencer.apply_chosen_entry(*entry);
    describe_commands(sequencer, descriptions);
    if (installation == nullptr) continue;
    std::vector<std::string>& commands = input.pending.emplace_back(read_state()).commands;
    for (const pb::CommandResult& result : installation->block.results())
      commands.push_back(descriptions.extract(result.command_index()).mapped() +
                         (result.has_error() ? " (rejected)" : ""));
  }
  for (auto& [index, description] : descriptions) input.unresolved_commands.push_back(std::move(description));
  input.restoring_commands = list_restoring_commands(store);
  const pb::ClaimLedger ledger = replica::read_claim_ledger(database.get_buffer().get_database());
  for (const pb::EpochClaim& claim : ledger.claims()) {
    if (claim.has_other_hash() && ledger.generation() == encode_generation(read_generation(input.chosen.records)))
      input.claims.push_back({claim.subscriber(), claim.epoch(), claim.hash()});
  }
  return input;
}

// Whether the member was stopped while it created the store, and so before its first write.
bool is_partly_created(const fs::path& path) {
  const auto has_rows = [](const fs::path& file) {
    return file.extension() == ".sst" || (file.extension() == ".log" && !fs::is_empty(file));
  };
  return fs::is_empty(path) ||
         (std::ranges::none_of(fs::directory_iterator(path), has_rows) && store::RocksTables::lacks_tables(path));
}

std::set<fs::path> list_archived_stores(const fs::path& data_directory) {
  std::set<fs::path> paths;
  if (!fs::exists(data_directory)) return paths;
  for (const fs::path& path : fs::directory_iterator(data_directory)) {
    const std::string name = path.filename();
    if (name.starts_with("damaged-") || name.starts_with("before-restore")) paths.insert(path);
  }
  return paths;
}

void check_member_directory(const fs::path& directory, std::string_view cluster_id) {
  if (std::ranges::none_of(kMemberFileNames, [&](const char* name) { return fs::exists(directory / name); })) {
    throw std::runtime_error(fmt::format(
        "--member-dir {} has none of config.toml, journal.bin, counters.bin, revocations.bin and data; name each "
        "member's own directory, and omit a member of which no file is left",
        directory.string()));
  }
  if (!fs::exists(directory / "config.toml")) return;
  if (const std::string other_id = load_node_config(directory / "config.toml").cluster_id; other_id != cluster_id) {
    throw std::runtime_error(
        fmt::format("--member-dir {} belongs to cluster {}, expected {}", directory.string(), other_id, cluster_id));
  }
}

}  // namespace

void InputReader::add_backup(const fs::path& file) {
  std::string last_block;
  const auto [header, transfer] = store::read_backup(file, [&](store::Series series, uint64_t, std::string row) {
    if (series == store::Series::kResults) last_block = std::move(row);
  });
  if (header.cluster_id() != config_.cluster_id) {
    throw std::runtime_error(fmt::format("{} is a backup of cluster {}, and {} has the cluster_id {}", file.string(),
                                         header.cluster_id(), config_.file.string(), config_.cluster_id));
  }
  RecordSet records = transfer.snapshot.sealed.records;
  apply_writes(records, transfer.snapshot.unsealed_writes.writes());
  const pb::PaxosPosition& position = transfer.checkpoint.position();
  // Without quorum, the member may have lagged since its last command.
  const int64_t time_ms = header.stale() ? read_block_time_ms(last_block) : header.created_ms();
  evidence_.inputs.push_back({.name = fs::canonical(file),
                              .chosen = make_state(transfer.snapshot.state, records, time_ms),
                              .last_position = {position.ballot(), position.index()},
                              .learner_ids = list_learners(transfer.checkpoint.configuration()),
                              .change_time_ms = header.created_ms(),
                              .is_stale = header.stale()});
  backup_states_[evidence_.inputs.back().name] = transfer.snapshot.state;
}

void InputReader::add_cache(const fs::path& directory) {
  // The cache of each cluster is the subdirectory that has its id as the name.
  fs::path path = fs::canonical(directory);
  if (path.filename() != config_.cluster_id) path /= config_.cluster_id;
  if (!fs::is_directory(path))
    throw std::runtime_error(fmt::format("--cache has no cache of this cluster: {} does not exist", path.string()));
  std::map<uint64_t, std::string> hashes;
  const auto record_hashes = [&](const EpochState& state) {
    hashes[state.epoch] = state.hash;
    if (state.epoch > 1 && !state.parent_hash.empty()) hashes.try_emplace(state.epoch - 1, state.parent_hash);
  };
  const EpochState state = client::read_cached_epoch(path, kPublishedSections, record_hashes).state;
  if (state.interest) {
    throw std::runtime_error(fmt::format(
        "--cache {} holds a filtered map, which lacks the clients of other hosts; use the cache of a storage host",
        path.string()));
  }
  if (state.epoch == 0) {
    throw std::runtime_error(fmt::format(
        "--cache {} holds no readable, intact epoch with all sections; use the cache of a daemon or an agent",
        path.string()));
  }
  const int64_t time_ms = read_change_time_ms(path);
  evidence_.inputs.push_back({.name = path,
                              .is_cache = true,
                              .chosen = {state.epoch, state.hash, state.records},
                              .change_time_ms = time_ms,
                              .epoch_hashes = std::move(hashes)});
  evidence_.observations.push_back({{.epoch = client::read_high_water_mark(path / client::kMarkName)}, time_ms});
}

void InputReader::add_member_directory(const fs::path& directory) {
  check_member_directory(directory, config_.cluster_id);
  evidence_.revocations.push_back(replica::read_recorded_revocations(directory));
  const store::ProgressRecorder recorder(directory);
  const MemberProgress progress = recorder.read_progress();
  const fs::path counters_file = recorder.get_counters_file();
  if (const GenerationCounters& counters = progress.counters; counters.epoch > 0) {
    evidence_.observations.push_back({{counters.epoch, counters.command_index, counters.pool_id},
                                      read_change_time_ms(counters_file),
                                      kUnsyncedCountersMs});
  } else if (recorder.has_damaged_counters()) {
    throw std::runtime_error(counters_file.string() +
                             " is damaged; delete it, and name other members with --member-dir");
  }

  const EpochNumber synced_epoch = progress.epoch;
  const fs::path data_directory = fs::canonical(directory) / "data";
  const size_t earlier_input_count = evidence_.inputs.size();
  const std::string damage = add_store(data_directory / "store", synced_epoch);
  if (!damage.empty()) evidence_.damages.push_back({damage, synced_epoch});
  const bool has_intact_store = damage.empty() && evidence_.inputs.size() > earlier_input_count;
  for (const fs::path& path : list_archived_stores(data_directory)) {
    // A member with an intact store has since recovered what its archives lack.
    if (const std::string archive_damage = add_store(path, 0); !archive_damage.empty() && !has_intact_store)
      evidence_.damages.push_back({archive_damage, synced_epoch});
  }
}

std::string InputReader::add_store(const fs::path& path, EpochNumber synced_epoch) {
  if (!fs::exists(path) || is_partly_created(path)) return "";
  restore::Input input;
  std::string damage;
  bool is_recovering = false;
  try {
    if (!fs::exists(path / "CURRENT")) throw std::runtime_error("its file CURRENT is missing");
    try {
      input = read_store(restore_.complete_store(path), is_recovering);
    } catch (const store::CorruptionError& error) {
      damage = error.what();
      input = read_store(restore_.salvage_store(path), is_recovering);
    }
  } catch (const std::system_error&) {
    throw;
  } catch (const std::runtime_error& error) {
    return fmt::format("the store {} is unreadable: {}", path.string(), error.what());
  }
  // RocksDB reads a write-ahead log that is missing or truncated without an error. A member that has started on an
  // empty disk has nothing to salvage.
  if (damage.empty() && input.chosen.epoch < synced_epoch && (input.chosen.epoch != 0 || !is_recovering))
    damage = fmt::format("its member had synced epoch {}", uint64_t{synced_epoch});
  input.name = path;
  input.is_archive = path.filename() != "store";
  input.is_damaged = !damage.empty();
  input.change_time_ms = read_change_time_ms(path);
  if (input.chosen.epoch != 0) evidence_.inputs.push_back(input);
  if (damage.empty()) return "";
  return fmt::format("the store {} is damaged, and readable only up to epoch {}: {}", path.string(),
                     uint64_t{input.chosen.epoch}, damage);
}

const restore::Evidence& InputReader::complete_evidence() {
  for (restore::Input& input : evidence_.inputs) {
    if (input.is_cache) continue;
    if (const auto state = backup_states_.find(input.name); state != backup_states_.end()) {
      read_backup_lineage(state->second, evidence_, input);
      continue;
    }
    // A row that cannot be read leaves its hash unknown, as a trimmed one does.
    try {
      read_store_lineage(input.is_damaged ? restore_.salvage_store(input.name) : restore_.complete_store(input.name),
                         evidence_, input);
    } catch (const store::CorruptionError& error) {
      fmt::print(stderr, "clustermapd: warning: the history of {} is damaged: {}\n", input.name, error.what());
    }
  }
  return evidence_;
}

size_t InputReader::find_input(const fs::path& path) const {
  const std::string prefix = fs::canonical(path) / "";
  const auto input = std::ranges::find_if(
      evidence_.inputs, [&](const restore::Input& other) { return (other.name + "/").starts_with(prefix); });
  if (input == evidence_.inputs.end()) {
    throw std::runtime_error(
        fmt::format("the source {} is no input that holds an epoch; name this member's directory, or a path that is "
                    "also given to --file, --member-dir or --cache",
                    path.string()));
  }
  return input - evidence_.inputs.begin();
}

}  // namespace clustermap::server

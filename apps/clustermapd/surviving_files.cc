#include "surviving_files.h"

#include <fmt/core.h>

#include "base/revocation.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "replaced_entries.h"
#include "replica/history_keys.h"
#include "replica/server/revocations.h"
#include "survivor_copy.h"

namespace clustermap::server {
namespace {

namespace fs = std::filesystem;
using replica::StoreSummary;

constexpr std::array kMemberFileNames = {"config.toml", "counters.bin", "revocations.bin", "tokens.bin", "data"};

// The current store is first.
std::vector<fs::path> list_stores(const fs::path& data_directory) {
  std::vector<fs::path> paths;
  if (!fs::exists(data_directory)) return paths;
  for (const fs::path& path : fs::directory_iterator(data_directory)) {
    const std::string name = path.filename();
    if (replica::MemberRestore::is_scratch_name(name) || !fs::is_directory(path)) continue;
    std::error_code ignored_error;  // Such as that of lost+found.
    const bool has_store_name = name == "store" || name.starts_with("damaged-") || name.starts_with("before-restore");
    if (has_store_name ? !fs::is_empty(path) : fs::exists(path / "CURRENT", ignored_error)) paths.push_back(path);
  }
  std::ranges::sort(paths, {}, [](const fs::path& path) { return std::pair(path.filename() != "store", path); });
  return paths;
}

// Unlike counters.bin, this file is current after a power loss. Returns 0 if it is absent.
uint64_t read_synced_epoch(const fs::path& directory) {
  const std::string value = store::ProgressFile(directory / "epoch.bin", store::kNumberBytes).read_contents().value;
  return value.empty() ? 0 : store::decode_number(value);
}

std::string describe_damage(const StoreSummary& store) {
  return fmt::format("the store {} is damaged, and readable only up to epoch {}: {}", store.path.string(),
                     uint64_t{store.installed_epoch}, store.damage);
}

// Whether `store` is an archive whose damage a restore in the lineage of `later` has already accepted.
bool was_read_by_restore(const StoreSummary& store, const StoreSummary& later) {
  return store.path.filename() != "store" && find_divergence_index(later.records, store.records) != UINT64_MAX &&
         contains_index(read_lineage(later.records, later.chosen_index).inputs.surviving, store.chosen_index);
}

}  // namespace

void SurvivingFiles::check_member_directory(const fs::path& directory, std::string_view cluster_id) {
  if (std::ranges::none_of(kMemberFileNames, [&](const char* name) { return fs::exists(directory / name); })) {
    throw std::runtime_error(
        fmt::format("--member-dir {} has none of config.toml, counters.bin, revocations.bin, tokens.bin and data; name "
                    "each member's own directory, and omit a member of which no file has survived",
                    directory.string()));
  }
  if (!fs::exists(directory / "config.toml")) return;
  if (const std::string other_id = load_node_config(directory / "config.toml").cluster_id; other_id != cluster_id) {
    throw std::runtime_error(
        fmt::format("--member-dir {} belongs to cluster {}, expected {}", directory.string(), other_id, cluster_id));
  }
}

void SurvivingFiles::add_directory(const fs::path& directory) {
  const size_t earlier_store_count = stores_.size();
  const auto observation = replica::read_counter_observation(directory);
  if (observation) observations_.push_back(*observation);
  const uint64_t synced_epoch = read_synced_epoch(directory);
  add_stores(directory / "data", std::max(synced_epoch, observation ? uint64_t{observation->counters.epoch} : 0),
             synced_epoch);
  const auto stores = std::span(stores_).subspan(earlier_store_count);
  const bool has_unrelated_store =
      !stores.empty() && stores.front().path.filename() == "store" && !is_related(stores.front());
  bool is_unrelated = has_unrelated_store;
  bool has_installed_command = false;
  for (const replica::RecordedTokens& tokens : replica::read_recorded_tokens(directory)) {
    const bool is_file_related = try_add_token_file(directory, tokens, stores);
    is_unrelated = !is_file_related || has_unrelated_store;
    has_installed_command = tokens.command_index != 0;
    if (is_file_related && has_source_applied(tokens.records, tokens.command_index)) continue;
    tokens.revocations.scan_records({}, {}, [&](std::string_view key, std::string_view value) {
      // A member that an abandoned history removed may be a voter of a later one. Only revocations.bin removes one.
      if (!key.starts_with(make_revocation_key(kMemberNamePrefix))) add_revocation(key, value, !is_file_related);
      return true;
    });
  }
  if (has_installed_command && !is_unrelated && stores.empty() && fs::exists(directory / "config.toml")) {
    const NodeConfig config = load_node_config(directory / "config.toml");
    if (const auto member = config.members.find(config.member_id); member != config.members.end())
      directory_members_.insert(*member);
  }
  const pb::WriteSet revocations = replica::read_recorded_revocations(directory);
  const bool has_earlier_store = !stores.empty() && stores.front().path.filename() == "store" &&
                                 stores.front().damage.empty() && precedes_source(stores.front());
  for (const pb::Write& write : revocations.writes()) {
    // The file has no index, but the value has the time of the revocation.
    if (has_earlier_store && stores.front().records.find_record(write.key()) == write.value()) continue;
    add_revocation(write.key(), write.value(), is_unrelated);
  }
  add_survivor_copies(get_survivor_directory(directory));
}

// The names of members and relays are those of another cluster, but a denied key is denied everywhere.
void SurvivingFiles::add_revocation(std::string_view key, std::string_view value, bool is_unrelated) {
  if (!is_unrelated || is_key_sha256(key.substr(kRevocationPrefix.size()))) add_write(revocations_, key, value);
}

void SurvivingFiles::add_survivor_copies(const fs::path& survivor_directory) {
  if (!fs::exists(survivor_directory)) return;
  for (const fs::path& path : fs::directory_iterator(survivor_directory)) {
    if (!is_survivor_copy(path)) continue;
    auto [copy, repetitions] = read_survivor_copy(path);
    if (!is_related(copy)) continue;
    if (copy.installed_epoch == 0) {
      token_files_.push_back({copy.records, copy.counters.command_index, copy.chosen_index, false, 0, path});
    } else {
      repetitions_[path] = std::move(repetitions);
      store_copies_.push_back(std::move(copy));
    }
  }
}

void SurvivingFiles::copy_survivors(const fs::path& own_directory) const {
  const std::vector<const StoreSummary*> stores = list_related_stores();
  for (const SurvivingRecords& survivor : list_survivors()) {
    if (survivor.path.parent_path() == get_survivor_directory(own_directory)) continue;
    StoreSummary copy;
    copy.records = survivor.records;
    copy.counters.command_index = survivor.command_index;
    copy.first_chain_hash = source_.first_chain_hash;
    if (survivor.has_published_sections) copy = **std::ranges::find(stores, survivor.path, &StoreSummary::path);
    copy.chosen_index = survivor.chosen_index;
    write_survivor_copy(own_directory, copy, survivor.repetitions);
  }
}

bool SurvivingFiles::is_covered_by_cache(const DamagedStore& damaged, const EpochState& cache) const {
  const StoreSummary& store = damaged.store;
  const StoreSummary& history = store.installed_epoch == 0 ? source_ : store;
  return damaged.member_epoch != 0 && cache.epoch >= damaged.member_epoch && cache.epoch > store.installed_epoch &&
         is_cache_of_history(cache.records, read_lineage(history.records, history.chosen_index)) &&
         fs::exists(store.path.parent_path().parent_path() / "tokens.bin");
}

void SurvivingFiles::check_damaged_stores(const EpochState* cache) const {
  for (const DamagedStore& damaged : damaged_stores_) {
    const auto has_read_store = [&](const StoreSummary& other) {
      return is_related(other) && was_read_by_restore(damaged.store, other);
    };
    if (has_read_store(source_) || std::ranges::any_of(stores_, has_read_store)) continue;
    if (cache != nullptr && is_covered_by_cache(damaged, *cache)) continue;
    const auto has_lost_commands = [&](const StoreSummary& other) {
      if (!other.damage.empty() || !is_related(other) ||
          other.counters.command_index < damaged.store.counters.command_index)
        return false;
      if (damaged.store.installed_epoch != 0 &&
          find_divergence_index(other.records, damaged.store.records) != UINT64_MAX)
        return false;
      // The source may be a copy of the damaged store, or a backup from before the damage.
      const bool is_peer = &other != &source_ && damaged.recorded_epoch != 0;
      return other.installed_epoch >= damaged.recorded_epoch &&
             (is_peer || other.counters.command_index > damaged.store.counters.command_index);
    };
    if (has_lost_commands(source_) || std::ranges::any_of(stores_, has_lost_commands)) continue;
    throw std::runtime_error(describe_damage(damaged.store) +
                             "; add the --member-dir of an intact store, or pass --accept-damaged-store and repeat "
                             "the later fences and revocations");
  }
}

std::map<fs::path, pb::PaxosPosition> SurvivingFiles::find_replaced_entries(std::span<const EpochState> caches) const {
  ChosenStates chosen{list_related_stores(), recorded_tokens_, caches};
  chosen.stores.push_back(&source_);
  std::map<fs::path, pb::PaxosPosition> positions;
  for (const StoreSummary* store : chosen.stores) {
    if (const auto position = find_replaced_entry(*store, chosen)) positions.emplace(store->path, *position);
  }
  return positions;
}

bool SurvivingFiles::has_foreign_token(const RecordSet& records) const {
  if (find_divergence_index(records, source_.records) != UINT64_MAX) return false;
  bool is_foreign = false;
  records.scan_records(map::kTokenPrefix, {}, [&](std::string_view key, std::string_view value) {
    const auto* token = map::decode_record<fb::Token>(value);
    is_foreign = token != nullptr && token->version() != 0 && token->version() <= source_.chosen_index &&
                 !source_.records.find_record(key);
    return !is_foreign;
  });
  return is_foreign;
}

bool SurvivingFiles::try_add_token_file(const fs::path& directory, const replica::RecordedTokens& tokens,
                                        std::span<const StoreSummary> stores) {
  const auto& [command_index, records, revocations] = tokens;
  // Without a bootstrap id, only the store beside the file can tell. A member replaces a file with a lower index.
  const auto may_have_written_file = [&, command_index = command_index](const StoreSummary& store) {
    return !is_related(store) && store.counters.command_index >= command_index &&
           !store.records.find_record(replica::kBootstrapIdKey);
  };
  const bool has_bootstrap_id = records.find_record(replica::kBootstrapIdKey).has_value();
  const bool may_be_related =
      has_source_bootstrap_id(records) && (has_bootstrap_id || std::ranges::none_of(stores, may_have_written_file));
  if (may_be_related) recorded_tokens_.push_back(tokens);
  if (!may_be_related ||
      (!has_bootstrap_id && command_index >= source_.counters.command_index && has_foreign_token(records))) {
    warnings_.push_back(fmt::format("{} is of another bootstrap than the source, so it revokes nothing",
                                    (directory / "tokens.bin").string()));
    return false;
  }
  token_files_.push_back({records, command_index, command_index, false, 0, directory / "tokens.bin"});
  return true;
}

void SurvivingFiles::record_damage(StoreSummary& store, uint64_t recorded_epoch, uint64_t synced_epoch,
                                   bool is_superseded) {
  if (store.corrected_byte_count > 0) {
    warnings_.push_back(fmt::format("the store {} has wrong bytes ({}), which the restore corrected by their checksums",
                                    store.path.string(), store.corrected_byte_count));
  }
  // After a power loss, counters.bin may be ahead of an intact store.
  const bool has_synced_epoch = store.damage.empty() && synced_epoch != 0 && store.installed_epoch >= synced_epoch;
  // A member that restarts on an empty disk creates a store, which has no more to salvage than an absent one.
  const bool is_new = store.damage.empty() && store.installed_epoch == 0 && store.is_recovering;
  // RocksDB reads a write-ahead log that is missing, truncated or starts with a zeroed sector without an error.
  if (store.path.filename() == "store" && store.damage.empty() && store.installed_epoch < recorded_epoch &&
      (store.installed_epoch == 0 || is_related(store))) {
    store.damage =
        fmt::format("its member had reached epoch {}, so it may lack fences and revocations", recorded_epoch);
  }
  if (!store.damage.empty()) {
    warnings_.push_back(describe_damage(store));
    if (!has_synced_epoch && !is_new && !is_superseded && (store.installed_epoch == 0 || is_related(store)))
      damaged_stores_.push_back({store, store.path.filename() == "store" ? recorded_epoch : 0, recorded_epoch});
  }
}

void SurvivingFiles::add_stores(const fs::path& data_directory, uint64_t recorded_epoch, uint64_t synced_epoch) {
  bool has_recovered = false;
  for (const fs::path& path : list_stores(data_directory)) {
    const bool is_superseded = has_recovered && path.filename().string().starts_with("damaged-");
    StoreSummary store;
    try {
      store = restore_.read_surviving_store(
          path, [&](const store::StateStore& opened) { repetitions_[path] = find_repeated_restrictions(opened); });
    } catch (const std::runtime_error& error) {
      const std::string problem = fmt::format("cannot read the store {}: {}", path.string(), error.what());
      if (!is_superseded) {
        throw std::runtime_error(problem + "; it may hold later fences and revocations. Repair it, or move it out of " +
                                 data_directory.string() + " to restore without them");
      }
      warnings_.push_back(problem + "; the member has since recovered from its peers");
      continue;
    }
    record_damage(store, recorded_epoch, synced_epoch, is_superseded);
    if (store.installed_epoch == 0) continue;
    has_recovered |= path.filename() == "store" && store.is_intact && store.damage.empty() && is_related(store);
    if (!is_related(store)) {
      warnings_.push_back(
          fmt::format("the store {} is of another bootstrap than the source, so it revokes nothing", path.string()));
    }
    stores_.push_back(std::move(store));
  }
}

bool SurvivingFiles::has_source_bootstrap_id(const RecordSet& records) const {
  return records.find_record(replica::kBootstrapIdKey) == source_.records.find_record(replica::kBootstrapIdKey);
}

// If release 0.4 or earlier made both bootstraps, their results tell them apart. A store that has trimmed that result
// has had millions of commands, so a cluster that was started by mistake is behind it and changes nothing.
bool SurvivingFiles::is_related(const StoreSummary& store) const {
  return has_source_bootstrap_id(store.records) &&
         (store.first_chain_hash.empty() || source_.first_chain_hash.empty() ||
          store.first_chain_hash == source_.first_chain_hash);
}

bool SurvivingFiles::has_source_applied(const RecordSet& records, CommandIndex command_index) const {
  return command_index <= std::min<uint64_t>(find_divergence_index(records, source_.records), source_.chosen_index);
}

bool SurvivingFiles::precedes_source(const StoreSummary& store) const {
  return &store != &source_ && is_related(store) && has_source_applied(store.records, store.counters.command_index);
}

std::vector<const StoreSummary*> SurvivingFiles::list_related_stores() const {
  std::multimap<std::pair<uint64_t, uint64_t>, const StoreSummary*, std::greater<>> stores_by_position;
  for (const StoreSummary& store : stores_) {
    if (is_related(store)) stores_by_position.emplace(store.last_position, &store);
  }
  for (const StoreSummary& copy : store_copies_) stores_by_position.emplace(copy.last_position, &copy);
  std::vector<const StoreSummary*> stores;
  stores.reserve(stores_by_position.size());
  for (const auto& [position, store] : stores_by_position) stores.push_back(store);
  return stores;
}

std::vector<SurvivingRecords> SurvivingFiles::list_survivors() const {
  std::vector<SurvivingRecords> survivors;
  for (const StoreSummary* store : list_related_stores()) {
    const auto newest = std::ranges::find_if(survivors, [&](const SurvivingRecords& other) {
      return find_divergence_index(other.records, store->records) == UINT64_MAX;
    });
    SurvivingRecords survivor{store->records, store->counters.command_index, store->chosen_index,
                              true,           store->installed_epoch,        store->path};
    if (repetitions_.contains(store->path)) survivor.repetitions = repetitions_.at(store->path);
    // A log that lacks a chosen command is not the newest, whatever its position.
    if (newest == survivors.end()) {
      survivors.push_back(survivor);
    } else if (store->chosen_index > newest->command_index) {
      *newest = survivor;
    } else {
      newest->chosen_index = std::max(newest->chosen_index, store->chosen_index);
    }
  }
  survivors.insert(survivors.end(), token_files_.begin(), token_files_.end());
  return survivors;
}

std::vector<RecordSet> SurvivingFiles::list_later_unrelated_maps() const {
  std::vector<RecordSet> maps;
  for (const StoreSummary& store : stores_) {
    if (!is_related(store) && store.last_command_time_ms > source_.last_command_time_ms) maps.push_back(store.records);
  }
  return maps;
}

}  // namespace clustermap::server

#include "restore.h"

#include <fmt/core.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "client/cache/cache_files.h"
#include "client/cache/high_water_mark.h"
#include "file_owner.h"
#include "initial_records.h"
#include "later_restrictions.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "map/revocation_record.h"
#include "module/indexes.h"
#include "net/event_loop.h"
#include "node.h"
#include "protocol/map_budget.h"
#include "replica/history_keys.h"
#include "replica/restore.h"
#include "replica/server/handshake.h"
#include "replica/server/revocations.h"
#include "restore_check.h"
#include "restored_members.h"
#include "sandbox/activation.h"
#include "sandbox/budget_check.h"
#include "sandbox/embedded_module.h"
#include "surviving_files.h"

namespace clustermap::server {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

// Covers the skew between the clocks of members.
constexpr int64_t kMaxClockLagMs = 60'000;

struct Cache {
  fs::path directory;
  EpochState state;
  EpochNumber high_water_mark;  // At least the epoch of `state`.
  int64_t change_time_ms;
};

void print_warning(const std::string& text) { fmt::print(stderr, "clustermapd: warning: {}\n", text); }

// The cache of each cluster is the subdirectory that has its id as the name.
Cache read_cache(fs::path directory, const std::string& cluster_id) {
  if (fs::canonical(directory).filename() != cluster_id) directory /= cluster_id;
  if (!fs::is_directory(directory)) {
    throw std::runtime_error(
        fmt::format("--cache has no cache of this cluster: {} does not exist", directory.string()));
  }
  EpochState state = client::read_cached_epoch(directory, kPublishedSections).state;
  if (state.epoch == 0) {
    throw std::runtime_error(fmt::format(
        "--cache {} holds no readable, intact epoch with all sections; use the cache of a daemon or an agent",
        directory.string()));
  }
  const EpochNumber mark = std::max(state.epoch, client::read_high_water_mark(directory / client::kMarkName));
  return {directory, std::move(state), mark, replica::read_change_time_ms(directory)};
}

// Returns null if `caches` is empty.
const EpochState* find_newest_state(const std::vector<Cache>& caches) {
  const auto newest = std::ranges::max_element(caches, {}, [](const Cache& cache) { return cache.state.epoch; });
  return newest == caches.end() ? nullptr : &newest->state;
}

std::map<MemberId, std::string> read_member_addresses(const RecordSet& records) {
  std::map<MemberId, std::string> addresses;
  records.scan_records(map::kMemberPrefix, {}, [&](std::string_view, std::string_view value) {
    if (const auto* member = map::decode_record<fb::Member>(value)) addresses[member->id()] = member->address()->str();
    return true;
  });
  return addresses;
}

fb::TotalsT read_totals(const RecordSet& records) {
  const auto* totals = map::find_decoded<fb::Totals>(records, module::kTotalsKey);
  return totals == nullptr ? fb::TotalsT() : map::unpack_record(*totals);
}

// A cache has no totals.
PoolId find_last_pool_id(const RecordSet& records) {
  PoolId pool_id = read_totals(records).last_pool_id;
  records.scan_records(map::kPoolPrefix, {}, [&](std::string_view key, std::string_view) {
    pool_id = std::max(pool_id, map::parse_key_number(key));
    return true;
  });
  return pool_id;
}

// Collects what is known of the earlier histories, and derives the first epoch of the new one.
class RestorePlan {
 public:
  RestorePlan(const NodeConfig& config, const replica::MemberRestore& restore, const SurvivingFiles& files,
              const RestoreOptions& options)
      : config_(config),
        options_(options),
        source_(restore.get_source()),
        summary_(restore.get_summary()),
        omitted_entries_(restore.get_omitted_entries()),
        files_(files) {
    history_.time_ms = net::get_unix_time_ms();
    if (options.min_epoch == 0) check_clock();
    observations_ = files.get_observations();
    observations_.push_back({{.epoch = options.min_epoch}, history_.time_ms});
    add_store(summary_);
    observations_.back().is_source = true;
    for (const replica::StoreSummary& store : files.get_stores()) {
      files.is_related(store) ? add_store(store) : add_counters(store.records, store.counters, store.change_time_ms);
    }
    for (const pb::Write& write : files.get_revocations()) add_revocation(write.key(), write.value());
  }

  const std::map<MemberId, net::Endpoint>& get_members() const { return members_; }

  // Call it after make_history().
  const RecordSet& get_records() const { return records_; }

  // Takes the published records of the newest cache, if it is newer than the source.
  void add_caches(const std::vector<Cache>& caches) {
    for (const Cache& cache : caches) {
      check_cache_history(cache);
      members_evidence_.add_members(cache.state.records, nullptr);
      const uint64_t command_index = find_version_range(cache.state.records).second;
      add_observation(cache.state.records, {cache.high_water_mark, command_index}, cache.change_time_ms);
      if (cache.state.epoch > source_.get_state().epoch() || !is_of_source_history(cache))
        add_revocations(cache.state.records);
    }
    const EpochState* newest = find_newest_state(caches);
    if (newest == nullptr) return;
    if (newest->epoch <= source_.get_state().epoch()) {
      return print_warning(fmt::format("no cache is newer than the source's epoch {}, so none supplies records",
                                       source_.get_state().epoch()));
    }
    cache_epoch_ = newest->epoch;
    replace_published_records(newest->records);
  }

  replica::NewHistory make_history() {
    history_.counters = replica::compute_first_counters(observations_, history_.time_ms);
    choose_members();
    keep_later_restrictions();
    // A finalization by the restore has no command of its own.
    if (records_.find_record(kCheckpointStartKey) == "0")
      write_record(kCheckpointStartKey, std::to_string(uint64_t{history_.counters.command_index}));
    register_owners();
    pause_cluster();
    replace_members();
    restore_revocations();
    skip_pool_ids();
    raise_budget();
    history_.description = describe_restore({{"type", "cluster.restore"}}).dump();
    return history_;
  }

  // Call it after make_history().
  void check_records() const try {
    const std::optional<std::string> key = find_failing_key(records_);
    if (!key) return;
    throw std::runtime_error(
        fmt::format("this release fails on the record {:?}; use another backup or the release that wrote the record, "
                    "or pass --accept-failing-record, and delete or replace the record after the start",
                    *key));
  } catch (const std::system_error& error) {
    print_warning(fmt::format("the restored records are not checked: {}", error.what()));
  }

  // The other members can get the history only from this one. Call it after make_history().
  void check_own_key() const {
    net::TlsContext tls_context(config_.tls, net::TlsContext::Mode::kVerifyPeer);
    const Status status = tls_context.check_key(net::PeerIdentity(tls_context.get_own_identity()), &records_);
    if (status || members_.size() == 1) return;
    throw std::runtime_error(fmt::format(
        "{}, so the other members would refuse this one; replace its identity.pem with one from `clustermapd "
        "certificate issue`, or restore on another member",
        status.error().message));
  }

  Json describe_restore(Json fields) const {
    fields["epoch"] = uint64_t{history_.counters.epoch};
    fields["log_index"] = uint64_t{history_.counters.command_index};
    fields["source_epoch"] = source_epoch_;
    fields["cache_epoch"] = cache_epoch_ ? Json(*cache_epoch_) : Json();
    for (const auto& [id, endpoint] : members_) {
      fields["members"][std::to_string(id)] = net::format_endpoint(endpoint);
    }
    return fields;
  }

  void print_advice() const {
    const uint64_t restored_epoch = cache_epoch_.value_or(source_epoch_);
    const auto newest = std::ranges::max(observations_, {}, [](const auto& item) { return item.counters.epoch; });
    print_warning(fmt::format(
        "the map is that of epoch {}; repeat all later changes before you unset the flag `pause`{}", restored_epoch,
        newest.counters.epoch > restored_epoch
            ? fmt::format(" (an earlier history reached epoch {})", uint64_t{newest.counters.epoch})
            : ""));
    for (const std::string& warning : files_.get_warnings()) print_warning(warning);
    for (const std::string& description : restriction_descriptions_) print_warning(description);
    print_warning(fmt::format(
        "review the tokens with `clustermapctl token list`: one that was created after epoch {} is unknown, "
        "and one whose revocation no member's directory shows is valid again",
        source_epoch_));
  }

 private:
  // The lost history may have used any number up to the true time, and no file need show that.
  void check_clock() const {
    int64_t time_ms = std::max(summary_.change_time_ms, summary_.last_command_time_ms);
    for (const replica::StoreSummary& store : files_.get_stores())
      time_ms = std::max(time_ms, store.last_command_time_ms);
    const int64_t lag_ms = time_ms - history_.time_ms;
    if (lag_ms <= kMaxClockLagMs) return;
    throw std::runtime_error(fmt::format(
        "this machine's clock is {} s behind the time of the source or of a surviving store, so the restore could "
        "reuse epochs and pool ids; set the clock, or if that time was wrong, pass --min-epoch with the highest epoch "
        "that any subscriber has",
        lag_ms / 1000));
  }

  bool is_of_source_history(const Cache& cache) const {
    return is_cache_of_history(cache.state.records, read_lineage(summary_.records, summary_.chosen_index));
  }

  // A cache does not name its bootstrap. In the source's history, it has the source's version of every earlier record.
  void check_cache_history(const Cache& cache) const {
    if (cache.state.epoch <= source_epoch_ || !is_of_source_history(cache)) return;
    const IndexRange range = *read_lineage(summary_.records, summary_.chosen_index).ranges.rbegin();
    const auto missing = find_missing_version(summary_.records, cache.state.records, range);
    if (!missing) return;
    throw std::runtime_error(
        fmt::format("--cache {} is of another bootstrap than the source, which lacks version {} of {}; omit it",
                    cache.directory.string(), missing->second, missing->first));
  }

  void add_store(const replica::StoreSummary& store) {
    members_evidence_.add_members(store.records, &store.voter_ids);
    members_evidence_.has_own_store |= store.path == config_.data_directory / "store";
    members_evidence_.removed_ids.insert(store.removed_member_ids.begin(), store.removed_member_ids.end());
    add_observation(store.records, store.counters, store.change_time_ms);
    if (!files_.precedes_source(store)) add_revocations(store.records);
  }

  void add_counters(const RecordSet& records, store::HistoryCounters counters, int64_t time_ms) {
    counters.pool_id = std::max(counters.pool_id, find_last_pool_id(records));
    observations_.push_back({counters, time_ms});
  }

  // `records` descend from the source's bootstrap.
  void add_observation(const RecordSet& records, const store::HistoryCounters& counters, int64_t time_ms) {
    add_counters(records, counters, time_ms);
    for (const auto& [id, address] : read_member_addresses(records)) history_.former_member_ids.insert(id);
  }

  void add_revocations(const RecordSet& records) {
    records.scan_records(kRevocationPrefix, {}, [&](std::string_view key, std::string_view value) {
      add_revocation(key, value);
      return true;
    });
  }

  // Keeps the later of two revocations of a subject, since a relay may have been added again between them.
  void add_revocation(std::string_view key, std::string_view value) {
    const auto* known = map::find_decoded<fb::Revocation>(revocations_, key);
    const auto* revocation = map::decode_record<fb::Revocation>(value);
    if (known == nullptr || (revocation != nullptr && revocation->version() > known->version())) {
      revocations_.put_record(key, value);
    }
  }

  void add_writes(const Writes& writes) {
    apply_writes(records_, writes);
    history_.writes.mutable_writes()->MergeFrom(writes);
  }

  void write_record(std::string_view key, std::optional<std::string_view> value) {
    Writes writes;
    add_write(writes, key, value);
    add_writes(writes);
  }

  void replace_published_records(const RecordSet& published) {
    source_.get_installed_records().scan_records({}, {}, [&](std::string_view key, std::string_view) {
      if (contains_key(kPublishedSections, key) && !published.find_record(key)) write_record(key, std::nullopt);
      return true;
    });
    published.scan_records({}, {}, [&](std::string_view key, std::string_view value) {
      if (records_.find_record(key) != value) write_record(key, value);
      return true;
    });
    rebuild_derived_records();
  }

  void choose_members() {
    revocations_.scan_records({}, {}, [&](std::string_view key, std::string_view) {
      const MemberId id = replica::parse_member_name(key.substr(kRevocationPrefix.size()));
      if (id != 0) members_evidence_.removed_ids.insert(id);
      return true;
    });
    members_evidence_.directory_members = files_.get_directory_members();
    members_ = choose_restored_members(config_, members_evidence_);
    history_.former_member_ids.insert(members_evidence_.removed_ids.begin(), members_evidence_.removed_ids.end());
    for (const MemberId id : history_.former_member_ids) {
      if (members_.contains(id) || members_evidence_.removed_ids.contains(id)) continue;
      restriction_descriptions_.push_back(
          fmt::format("member {} is not in the restored cluster, so it is removed", id));
    }
  }

  void keep_later_restrictions() {
    const RestoredState restored{{summary_.records,
                                  source_index_,
                                  summary_.chosen_index,
                                  true,
                                  source_.get_state().epoch(),
                                  {},
                                  find_repeated_restrictions(source_)},
                                 records_,
                                 cache_epoch_,
                                 source_.get_history(),
                                 source_epoch_ != source_.get_state().epoch()};
    LaterRestrictions restrictions =
        find_later_restrictions(restored, files_.list_survivors(), files_.list_later_unrelated_maps(),
                                history_.counters.command_index, history_.time_ms);
    if (!restrictions.inputs.replaced.empty() && !options_.prefers_cache) {
      throw std::runtime_error(fmt::format(
          "the newest --cache is of another history, which {} the source's commands from log index {}; to keep "
          "those, replace --cache with --min-epoch {}; to keep the cached map, with only the source's fences and "
          "revocations, pass --prefer-cache",
          restrictions.cache_lineage.earlier_ranges ? "lacks" : "may lack", restrictions.inputs.replaced.begin()->first,
          cache_epoch_.value_or(0)));
    }
    restrictions.inputs.omitted_entries = omitted_entries_;
    restrictions.cache_lineage.first_epoch = history_.counters.epoch;
    cache_lineage_ = encode_cache_lineage(restrictions.cache_lineage);
    write_record(map::join_parts({replica::kRestoreInputsKeyPrefix, map::format_key_number(history_.counters.pool_id)}),
                 encode_restore_inputs(history_.counters.command_index, restrictions.inputs));
    for (const pb::Write& write : restrictions.start_state_writes)
      start_state_size_.replace_record(write.key(), records_.find_record(write.key()), get_written_value(write));
    add_writes(restrictions.start_state_writes);
    std::ranges::copy(restrictions.descriptions, std::back_inserter(restriction_descriptions_));
    if (restrictions.writes.empty()) return;
    add_writes(restrictions.writes);
    rebuild_derived_records();
  }

  // A client is protected only while its owner has a system record, which no cache and no survivor has supplied.
  void register_owners() {
    std::set<std::string, std::less<>> token_names;
    records_.scan_records(map::kTokenPrefix, {}, [&](std::string_view, std::string_view value) {
      if (const auto* token = map::decode_record<fb::Token>(value)) token_names.insert(token->name()->str());
      return true;
    });
    std::set<std::string> owner_keys;
    records_.scan_records(map::kClientPrefix, {}, [&](std::string_view key, std::string_view value) {
      const auto* client = map::decode_record<fb::Client>(value);
      if (client == nullptr || summary_.records.find_record(key) == value) return true;
      if (const std::string_view name = map::to_view(client->owner()); token_names.contains(name))
        owner_keys.insert(map::join_parts({map::kOwnerPrefix, name}));
      return true;
    });
    records_.scan_records(map::kFenceOwnerPrefix, {}, [&](std::string_view key, std::string_view name) {
      if (summary_.records.find_record(key) != name && token_names.contains(name))
        owner_keys.insert(map::join_parts({map::kOwnerPrefix, name}));
      return true;
    });
    fb::OwnerT owner;
    owner.version = history_.counters.command_index;
    for (const std::string& key : owner_keys) {
      if (!records_.find_record(key)) write_record(key, map::encode_record(owner));
    }
  }

  void rebuild_derived_records() {
    auto derived = sandbox::rebuild_derived_records(records_, sandbox::get_embedded_module());
    if (!derived && derived.error().code == ErrorCode::kFailedPrecondition) {
      print_warning("the source's module would misread later records, so the restore finalizes the upgrade");
      derived = sandbox::activate_embedded_module(records_, sandbox::get_embedded_module());
    }
    if (!derived)
      throw std::runtime_error("cannot rebuild the indexes of the restored map: " + derived.error().message);
    add_writes(derived->writes());
  }

  void pause_cluster() {
    fb::FlagT flag;
    flag.version = history_.counters.command_index;
    flag.flag = "pause";
    flag.scope = "cluster";
    write_record(map::make_flag_key(flag.flag, flag.scope), map::encode_record(flag));
  }

  void replace_members() {
    for (const auto& [id, address] : read_member_addresses(records_)) write_record(map::make_member_key(id), {});
    for (const auto& [id, endpoint] : members_) {
      write_record(map::make_member_key(id),
                   encode_member(id, endpoint, history_.counters.command_index, cache_lineage_));
    }
  }

  // Keeps the revocations of every earlier history, except those of relays that were added again.
  void restore_revocations() {
    for (const MemberId id : history_.former_member_ids) {
      const std::string key = make_revocation_key(make_member_name(id));
      if (members_.contains(id) || revocations_.find_record(key)) continue;
      revocations_.put_record(key, map::encode_revocation(make_member_name(id), "removed", history_.time_ms));
    }
    revocations_.scan_records({}, {}, [&](std::string_view key, std::string_view value) {
      if (const std::string_view subject = key.substr(kRevocationPrefix.size());
          subject.starts_with(kRelayNamePrefix)) {
        const std::string relay_key = map::make_relay_key(subject.substr(kRelayNamePrefix.size()));
        const auto* relay = map::find_decoded<fb::Relay>(records_, relay_key);
        const auto* revocation = map::decode_record<fb::Revocation>(value);
        if (relay != nullptr && revocation != nullptr && relay->version() > revocation->version()) return true;
        write_record(relay_key, std::nullopt);
      }
      write_record(key, value);
      return true;
    });
  }

  void skip_pool_ids() {
    const PoolId first_id = read_totals(source_.get_installed_records()).last_pool_id + 1;
    fb::TotalsT totals = read_totals(records_);
    totals.last_pool_id = history_.counters.pool_id;
    write_record(module::kTotalsKey, map::encode_record(totals));
    write_record(map::join_parts({map::kLostPoolIdsPrefix, map::format_key_number(totals.last_pool_id)}),
                 map::format_key_number(first_id));
    write_record(map::join_parts({kRestoreSourceKeyPrefix, map::format_key_number(totals.last_pool_id)}),
                 std::to_string(source_index_));
  }

  // The records that only later restores read must not take the space of the source's budget, or of its reserves.
  void raise_budget() {
    pb::MapBudget budget = decode_map_budget(records_.find_record(kMapBudgetKey));
    const MapSize size{static_cast<int64_t>(records_.get_record_count()),
                       static_cast<int64_t>(records_.get_byte_count())};
    if (size.record_count <= budget.max_records() && size.byte_count <= budget.max_bytes()) return;
    budget.set_max_records(budget.max_records() + start_state_size_.record_count);
    budget.set_max_bytes(budget.max_bytes() + start_state_size_.byte_count);
    write_record(kMapBudgetKey, sandbox::encode_map_budget(budget, size));
    restriction_descriptions_.push_back(fmt::format("the budget of the map is raised to {} records and {} bytes",
                                                    budget.max_records(), budget.max_bytes()));
  }

  const NodeConfig& config_;
  const RestoreOptions& options_;
  const store::StateStore& source_;       // Valid until the restore finishes.
  const replica::StoreSummary& summary_;  // Of the source.
  const replica::EntryHashes& omitted_entries_;
  const SurvivingFiles& files_;
  const uint64_t source_epoch_ = source_.get_installed_epoch();
  const uint64_t source_index_ = source_.get_state().installed_command_index();
  RecordSet records_ = summary_.records;  // Those of the source, with the writes of `history_`.
  std::vector<replica::CounterObservation> observations_;
  RecordSet revocations_;
  MemberEvidence members_evidence_;
  std::map<MemberId, net::Endpoint> members_;
  std::vector<std::string> restriction_descriptions_;
  std::optional<uint64_t> cache_epoch_;
  std::string cache_lineage_;
  MapSize start_state_size_{};
  replica::NewHistory history_;
};

// Omits the log entries that a later ballot has replaced, from the source of `restore` too.
SurvivingFiles read_surviving_files(const NodeConfig& config, const RestoreOptions& options,
                                    const std::vector<Cache>& caches, replica::MemberRestore& restore) {
  const auto read_directories = [&] {
    SurvivingFiles files(restore);
    files.add_directory(config.file.parent_path());
    for (const fs::path& directory : options.member_directories) files.add_directory(directory);
    return files;
  };
  SurvivingFiles files = read_directories();
  std::vector<EpochState> cached_states;
  std::ranges::transform(caches, std::back_inserter(cached_states), &Cache::state);
  replica::EntryHashes hashes;
  for (const auto& [path, position] : files.find_replaced_entries(cached_states)) {
    print_warning(fmt::format("a later ballot has replaced the log of {} from entry {}, so those entries are omitted",
                              path.string(), position.index()));
    hashes.insert(position.hash());
  }
  if (hashes.empty()) return files;
  restore.omit_log_entries(hashes);
  return read_directories();
}

}  // namespace

void restore_cluster(const NodeConfig& config, const RestoreOptions& options) {
  switch_to_owner(config.file.parent_path(), RootAccess::kKeep);
  lock_node(config);
  std::vector<Cache> caches;
  caches.reserve(options.cache_directories.size());
  for (const fs::path& directory : options.cache_directories)
    caches.push_back(read_cache(directory, config.cluster_id));
  for (const fs::path& directory : options.member_directories)
    SurvivingFiles::check_member_directory(directory, config.cluster_id);
  replica::MemberRestore restore(config, options.backup_file);
  const SurvivingFiles files = read_surviving_files(config, options, caches, restore);
  if (!options.accepts_damaged_store) files.check_damaged_stores(find_newest_state(caches));
  RestorePlan plan(config, restore, files, options);
  plan.add_caches(caches);
  replica::NewHistory history = plan.make_history();
  plan.check_own_key();
  if (!options.accepts_failing_record) plan.check_records();
  // The member's files change from here on, so the operator must get the result and its warnings.
  for (const int signal_number : {SIGHUP, SIGINT, SIGTERM}) std::signal(signal_number, SIG_IGN);
  restore.finish_restore(std::move(history), plan.get_members(), files.get_stores());
  try {
    files.copy_survivors(config.file.parent_path());
  } catch (const std::system_error& error) {
    print_warning(fmt::format("{}; keep each --member-dir, because a later restore needs it again", error.what()));
  }
  try {
    // Only the store that the restore has replaced shows which entries of the previous file the source has lifted.
    replica::remove_lifted_revocations(config.file.parent_path(), plan.get_records());
  } catch (const std::runtime_error& error) {
    print_warning(fmt::format("{}; a restore before the first quorum may revive a lifted denial", error.what()));
  }
  fmt::print("{}\n", plan.describe_restore(Json::object()).dump(2));
  plan.print_advice();
}

}  // namespace clustermap::server

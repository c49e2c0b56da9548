#include "restore.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "client/cache_files.h"
#include "client/high_water_mark.h"
#include "file_owner.h"
#include "initial_records.h"
#include "later_restrictions.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "map/revocation_record.h"
#include "module/indexes.h"
#include "net/event_loop.h"
#include "node.h"
#include "replica/restore.h"
#include "replica/server/member_files.h"
#include "replica/server/recorded_tokens.h"
#include "replica/server/revocations.h"
#include "sandbox/activation.h"
#include "sandbox/embedded_module.h"

namespace clustermap::server {
namespace {

namespace fs = std::filesystem;
using Json = nlohmann::ordered_json;

struct Cache {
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
  return {std::move(state), mark, replica::read_change_time_ms(directory)};
}

// config.toml may predate a membership change, so the voters that the member last recorded take precedence.
std::map<MemberId, net::Endpoint> find_last_voters(const NodeConfig& config) {
  const auto recorded = replica::read_recorded_members(config);
  if (!recorded) return config.members;
  std::map<MemberId, net::Endpoint> voters{*config.members.find(config.member_id)};
  for (const pb::PaxosMember& member : recorded->members()) {
    if (member.learner()) continue;
    const auto endpoint = net::parse_endpoint(member.address());
    if (!endpoint) throw std::runtime_error("members.bin: " + endpoint.error().message);
    voters[member.id()] = config.members.contains(member.id()) ? config.members.at(member.id()) : *endpoint;
  }
  return voters;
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
  RestorePlan(const NodeConfig& config, const replica::MemberRestore& restore, EpochNumber min_epoch)
      : config_(config), restore_(restore), source_(restore.get_source()), records_(source_.get_installed_records()) {
    history_.time_ms = net::get_unix_time_ms();
    observations_.push_back({{.epoch = min_epoch}, history_.time_ms});
    add_observation(records_, source_.get_counters(), restore.get_source_time_ms());
    observations_.back().is_source = true;
    add_member_directory(config.file.parent_path(), replica::get_data_directory(config).get_path());
  }

  void add_member_directory(const fs::path& directory, const fs::path& data_directory) {
    restore_.visit_surviving_stores(data_directory, [&](const store::StateStore& store, int64_t time_ms) {
      add_observation(store.get_installed_records(), store.get_counters(), time_ms);
      survivors_.push_back(
          {store.get_installed_records(), store.get_state().installed_command_index(), store.get_installed_epoch()});
      const auto& removed_ids = store.get_state().removed_member_ids();
      history_.former_member_ids.insert(removed_ids.begin(), removed_ids.end());
    });
    if (auto [command_index, records] = replica::read_recorded_tokens(directory); command_index != 0) {
      survivors_.push_back({std::move(records), command_index});
    }
    if (const auto observation = replica::read_counter_observation(directory)) observations_.push_back(*observation);
    const pb::WriteSet write_set = replica::read_recorded_revocations(directory);
    for (const pb::Write& write : write_set.writes()) add_revocation(write.key(), write.value());
  }

  // Takes the published records of the newest cache, if it is newer than the source.
  void add_caches(const std::vector<Cache>& caches) {
    for (const Cache& cache : caches) {
      add_observation(cache.state.records, {.epoch = cache.high_water_mark}, cache.change_time_ms);
    }
    const auto newest = std::ranges::max_element(caches, {}, [](const Cache& cache) { return cache.state.epoch; });
    if (newest == caches.end()) return;
    if (newest->state.epoch <= source_.get_state().epoch()) {
      return print_warning(fmt::format("no cache is newer than the source's epoch {}, so none supplies records",
                                       source_.get_state().epoch()));
    }
    cache_epoch_ = newest->state.epoch;
    replace_published_records(newest->state.records);
  }

  replica::NewHistory make_history() {
    history_.counters = replica::compute_first_counters(observations_, history_.time_ms);
    keep_later_restrictions();
    pause_cluster();
    replace_members();
    restore_revocations();
    skip_pool_ids();
    history_.description = describe_restore({{"type", "cluster.restore"}}).dump();
    return history_;
  }

  Json describe_restore(Json fields) const {
    fields["epoch"] = uint64_t{history_.counters.epoch};
    fields["log_index"] = uint64_t{history_.counters.command_index};
    fields["source_epoch"] = source_epoch_;
    fields["cache_epoch"] = cache_epoch_ ? Json(*cache_epoch_) : Json();
    for (const auto& [id, endpoint] : config_.members) {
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
    for (const std::string& description : restriction_descriptions_) print_warning(description);
    print_warning(fmt::format(
        "review the tokens with `clustermapctl token list`: one that was created after epoch {} is unknown, "
        "and one whose revocation no member's directory shows is valid again",
        source_epoch_));
  }

 private:
  void add_observation(const RecordSet& records, store::HistoryCounters counters, int64_t time_ms) {
    counters.pool_id = std::max(counters.pool_id, find_last_pool_id(records));
    observations_.push_back({counters, time_ms});
    for (const auto& [id, address] : read_member_addresses(records)) history_.former_member_ids.insert(id);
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

  void keep_later_restrictions() {
    LaterRestrictions restrictions =
        find_later_restrictions({records_, source_index_, cache_epoch_.value_or(source_epoch_)}, survivors_,
                                history_.counters.command_index, history_.time_ms);
    if (restrictions.writes.empty()) return;
    add_writes(restrictions.writes);
    restriction_descriptions_ = std::move(restrictions.descriptions);
    rebuild_derived_records();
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
    for (const auto& [id, endpoint] : config_.members) {
      write_record(map::make_member_key(id), encode_member(id, endpoint, history_.counters.command_index));
    }
  }

  // Keeps the revocations of every earlier history, except those of current members and of relays that were added
  // again.
  void restore_revocations() {
    for (const auto& [id, endpoint] : config_.members) {
      if (!revocations_.find_record(make_revocation_key(make_member_name(id)))) continue;
      print_warning(fmt::format(
          "member {0} was removed, and its certificate is valid again because this member's files list it; run "
          "`clustermapctl member remove {0}` unless that is intended",
          id));
    }
    for (const MemberId id : history_.former_member_ids) {
      const std::string key = make_revocation_key(make_member_name(id));
      if (revocations_.find_record(key)) continue;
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
    for (const auto& [id, endpoint] : config_.members) write_record(make_revocation_key(make_member_name(id)), {});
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

  const NodeConfig& config_;
  const replica::MemberRestore& restore_;
  const store::StateStore& source_;  // Valid until the restore finishes.
  const uint64_t source_epoch_ = source_.get_installed_epoch();
  const uint64_t source_index_ = source_.get_state().installed_command_index();
  RecordSet records_;  // Those of the source, with the writes of `history_`.
  std::vector<replica::CounterObservation> observations_;
  RecordSet revocations_;
  std::vector<SurvivingRecords> survivors_;
  std::vector<std::string> restriction_descriptions_;
  std::optional<uint64_t> cache_epoch_;
  replica::NewHistory history_;
};

}  // namespace

void restore_cluster(NodeConfig config, const RestoreOptions& options) {
  switch_to_owner(config.file.parent_path(), RootAccess::kKeep);
  lock_node(config);
  std::vector<Cache> caches;
  caches.reserve(options.cache_directories.size());
  for (const fs::path& directory : options.cache_directories)
    caches.push_back(read_cache(directory, config.cluster_id));
  config.members = find_last_voters(config);
  replica::MemberRestore restore(config, options.backup_file);
  RestorePlan plan(config, restore, options.min_epoch);
  for (const fs::path& directory : options.member_directories) plan.add_member_directory(directory, directory / "data");
  plan.add_caches(caches);
  restore.finish_restore(plan.make_history());
  fmt::print("{}\n", plan.describe_restore(Json::object()).dump(2));
  plan.print_advice();
}

}  // namespace clustermap::server

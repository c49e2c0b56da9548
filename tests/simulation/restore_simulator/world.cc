#include "world.h"

#include <fmt/core.h>

#include "base/encoding.h"
#include "map/keys.h"
#include "map/revocation_record.h"
#include "module/indexes.h"
#include "protocol/generation_records.h"

namespace clustermap::restore_simulation {
namespace {

constexpr DaemonId kInitialDaemonCount = 4;

void put_member(RecordSet& records, MemberId id, CommandIndex version) {
  fb::MemberT member;
  member.version = version;
  member.id = id;
  member.address = fmt::format("map{}:7100", id);
  records.put_record(map::make_member_key(id), map::encode_record(member));
}

void put_revocation(RecordSet& records, const std::string& subject) {
  records.put_record(make_revocation_key(subject), map::encode_revocation(subject, "revoked", 0));
}

PoolId read_last_pool_id(const RecordSet& records) {
  const auto* totals = map::find_decoded<fb::Totals>(records, module::kTotalsKey);
  return totals == nullptr ? 0 : totals->last_pool_id();
}

void seal_state(State& state) { state.hash = compute_epoch_hash(++state.epoch, get_published_digests(state.records)); }

}  // namespace

std::vector<std::string> list_keys(const RecordSet& records, std::string_view prefix) {
  std::vector<std::string> keys;
  records.scan_records(prefix, {}, [&](std::string_view key, std::string_view /*value*/) {
    keys.emplace_back(key);
    return true;
  });
  return keys;
}

void check_promise(bool condition, const std::string& violation) {
  if (!condition) throw std::runtime_error(violation);
}

bool has_unsealed_writes(const State& state) {
  return compute_epoch_hash(state.epoch, get_published_digests(state.records)) != state.hash;
}

World::World(uint64_t seed) : random_(seed), log_{{{}, 1}} {
  commit_change([this](RecordSet& records, CommandIndex version) {
    for (MemberId id = 1; id <= last_member_id; ++id) put_member(records, id, version);
    // The other chains start with a cluster of release 0.5.
    Writes writes;
    if (draw_chance(75)) add_generation_writes(writes, create_generation(now_ms, 0, draw_bytes()));
    apply_writes(records, writes);
  });
  log_.erase(log_.begin(), log_.end() - 1);
  for (DaemonId id = 0; id < kInitialDaemonCount; ++id) set_daemon_state(id, /*is_up=*/true);
  copies.push_back(make_store(log_.size(), log_.size()));
}

std::string World::draw_bytes() { return std::string(to_view(compute_sha256({std::to_string(random_())}))); }

std::set<MemberId> World::list_members() const {
  std::set<MemberId> ids;
  for (const std::string& key : list_keys(get_state().records, map::kMemberPrefix))
    ids.insert(map::parse_key_number(key));
  return ids;
}

std::set<DaemonId> World::list_up_daemons() const {
  std::set<DaemonId> ids;
  for (const std::string& key : list_keys(get_state().records, map::kDaemonPrefix)) {
    if (map::find_decoded<fb::Daemon>(get_state().records, key)->up()) ids.insert(map::parse_key_number(key));
  }
  return ids;
}

State World::derive_state(const State& previous, const Change& change) {
  State state = previous;
  change(state.records, ++state.command_index);
  state.chain_hash = draw_bytes();
  if (get_published_digests(state.records) != get_published_digests(previous.records)) {
    const std::string name = encode_hex(state.chain_hash.substr(0, 8));
    state.records.put_record(map::join_parts({kEffectPrefix, name}), "1");
    state.records.put_record(map::join_parts({kResultPrefix, name}), std::to_string(state.epoch + 1));
  }
  ++state.block_count;
  ++state.log_index;
  state.time_ms = now_ms;
  state.commands = {fmt::format("command {}", uint64_t{state.command_index})};
  return state;
}

void World::commit_change(const Change& change) {
  advance_time(300, 3000);
  const SectionDigests digests = get_published_digests(get_state().records);
  State state = derive_state(get_state(), change);
  if (get_published_digests(state.records) != digests) {
    // The seal may be an entry of its own.
    if (draw_chance(30)) {
      log_.push_back({state, ballot_});
      state.commands.clear();
      ++state.log_index;
    }
    seal_state(state);
    if (!is_restoring(state.records) && !is_on_second_branch_) record_epoch(state.epoch);
  }
  epoch_hashes_[state.epoch] = state.hash;
  chain_hashes_[state.block_count] = state.chain_hash;
  log_.push_back({state, ballot_});
  for (auto& [id, daemon] : daemons) {
    if (daemon.is_connected && draw_chance(80)) try_feed_daemon(daemon);
  }
}

// A generation uses few epochs here, so one below those of an earlier generation counts as a repetition too.
void World::record_epoch(EpochNumber epoch) {
  const std::string generation = encode_generation(read_generation(get_state().records));
  for (const auto& [other_generation, last_epoch] : last_epochs_) {
    if (epoch <= last_epoch) on_repeated_number(fmt::format("epoch {}", uint64_t{epoch}), other_generation);
  }
  last_epochs_[generation] = epoch;
}

void World::record_pool_id(PoolId pool_id) {
  const auto [entry, is_new] =
      pool_generations_.try_emplace(pool_id, encode_generation(read_generation(get_state().records)));
  if (!is_new) on_repeated_number(fmt::format("pool id {}", pool_id), entry->second);
}

bool World::try_feed_daemon(Daemon& daemon) {
  const State& state = get_state();
  if (is_restoring(state.records) || state.epoch < daemon.high_water_mark ||
      !check_generation_order(read_generation(daemon.cache.records), read_generation(state.records)) ||
      (state.epoch == daemon.cache.epoch && state.hash != daemon.cache.hash))
    return false;
  if (daemon.cache.epoch != state.epoch) daemon.previous_cache = daemon.cache;
  daemon.cache = {state.epoch, state.hash, state.records};
  daemon.cache.records.copy_section(Section::kSystem, {});
  // A snapshot has only its own hash and its parent's.
  daemon.epoch_hashes = {draw_chance(30) ? epoch_hashes_.lower_bound(state.epoch - 1) : epoch_hashes_.begin(),
                         epoch_hashes_.end()};
  daemon.high_water_mark = state.epoch;
  daemon.mark_hash = draw_chance(50) ? state.hash : "";
  daemon.has_reliable_mark = true;
  return true;
}

Input World::make_store(size_t chosen_count, size_t accepted_count) const {
  const Entry& last = log_[accepted_count - 1];
  Input store{.name = fmt::format("store at {} of {}", chosen_count, accepted_count),
              .chosen = log_[chosen_count - 1].state,
              .last_position = {last.ballot, last.state.log_index},
              .change_time_ms = now_ms};
  store.epoch_hashes = {epoch_hashes_.begin(), epoch_hashes_.lower_bound(store.chosen.epoch)};
  store.chain_hashes = {chain_hashes_.begin(), chain_hashes_.lower_bound(store.chosen.block_count)};
  if (is_restoring(store.chosen.records) && accepted_count > 1) store.restoring_commands = {"a command"};
  for (size_t index = chosen_count; index < accepted_count; ++index) {
    if (!log_[index].is_empty) store.pending.push_back(log_[index].state);
  }
  return store;
}

void World::write_directory(MemberDirectory& directory, size_t chosen_count, size_t accepted_count) const {
  const bool is_replaced = directory.store && !read_ancestry(get_state().records).sources().empty() &&
                           read_generation(directory.store->chosen.records) != read_generation(get_state().records);
  if (is_replaced) directory.archives.emplace_back(*directory.store).is_archive = true;
  const State& state = directory.store.emplace(make_store(chosen_count, accepted_count)).chosen;
  directory.revocations = state.records;
  if (directory.counters && directory.counters->counters.epoch >= state.epoch) return;
  const PoolId skipped_pool_id = read_restore_state(state.records).highest_skipped_pool_id();
  directory.counters = {{state.epoch, state.command_index, skipped_pool_id}, state.time_ms, 100};
}

// The entry lifts every fence, so it does harm if a restore applies it.
void World::accept_unchosen_entry(MemberDirectory& directory) {
  write_directory(directory, log_.size(), log_.size());
  State state = derive_state(get_state(), [](RecordSet& records, CommandIndex version) {
    for (const std::string& key : list_keys(records, map::kBlocklistPrefix)) records.delete_record(key);
    records.put_record(kUnchosenEntryKey, std::to_string(version));
  });
  seal_state(state);
  unchosen_chain_hashes.insert(state.chain_hash);
  directory.store->last_position = {ballot_, state.log_index};
  directory.store->pending = {state};
  directory.is_cut_off = true;
}

void World::commit_restriction(const std::string& key, bool is_record_present, const Change& change) {
  commit_change(change);
  if (draw_chance(20)) return;
  const std::set<DaemonId> up_ids = list_up_daemons();
  const auto has_confirmed = [this](DaemonId id) { return daemons[id].is_connected && try_feed_daemon(daemons[id]); };
  if (std::ranges::all_of(up_ids, has_confirmed)) restrictions[key] = {is_record_present, up_ids};
}

void World::set_daemon_state(DaemonId id, bool is_up) {
  if (is_up && !try_feed_daemon(daemons[id])) return;
  daemons[id].is_connected = is_up;
  commit_change([&](RecordSet& records, CommandIndex version) {
    fb::DaemonT daemon;
    daemon.version = version;
    daemon.id = id;
    daemon.host = daemon.rack = "host";
    daemon.up = is_up;
    records.put_record(map::make_daemon_key(id), map::encode_record(daemon));
  });
}

void World::change_access() {
  const std::string name = encode_hex(draw_bytes());
  const auto draw_key = [&](std::string_view prefix) {
    std::vector<std::string> keys = list_keys(get_state().records, prefix);
    return keys.empty() ? map::join_parts({prefix, name}) : draw_element(keys);
  };
  const auto delete_key = [](const std::string& key) {
    return [key](RecordSet& records, CommandIndex /*version*/) { records.delete_record(key); };
  };
  switch (draw_below(8)) {
    case 0:
      return commit_change([&](RecordSet& records, CommandIndex version) {
        const std::string& hash = *token_hashes.insert(draw_bytes()).first;
        fb::TokenT token;
        token.version = version;
        token.name = name;
        token.role = fb::Role::Operator;
        token.token_sha256.assign(hash.begin(), hash.end());
        records.put_record(map::make_token_key(hash), map::encode_record(token));
      });
    case 1:
      return commit_change(delete_key(draw_key(map::kTokenPrefix)));
    case 2:
      return commit_change(
          [&](RecordSet& records, CommandIndex) { records.put_record(map::make_client_key(name), "key"); });
    case 3:
      if (const std::string key = draw_key(map::kClientPrefix); get_state().records.find_record(key))
        commit_restriction(key, /*is_record_present=*/false, delete_key(key));
      return;
    case 4:
      return commit_restriction(make_revocation_key(name), /*is_record_present=*/true,
                                [&](RecordSet& records, CommandIndex) { put_revocation(records, name); });
    case 5: {
      const std::string key = draw_key(map::kBlocklistPrefix);
      restrictions.erase(key);
      return commit_change(delete_key(key));
    }
    default:
      // An orchestrator fences an instance of an absent client.
      const std::string key = map::make_instance_blocklist_key(name, "instance");
      commit_restriction(key, /*is_record_present=*/true, [&](RecordSet& records, CommandIndex version) {
        fb::BlocklistEntryT entry;
        entry.version = version;
        entry.client = name;
        entry.owner = "orchestrator";
        records.put_record(key, map::encode_record(entry));
        records.put_record(map::join_parts({map::kFenceOwnerPrefix, name}), entry.owner);
      });
  }
}

void World::change_topology() {
  std::set<MemberId> member_ids = list_members();
  if (!has_generation(get_state().records) && draw_chance(15)) {
    commit_change([this](RecordSet& records, CommandIndex) {
      Writes writes;
      add_generation_writes(writes, create_generation(now_ms, 0, draw_bytes()));
      apply_writes(records, writes);
    });
  } else if (member_ids.size() < 5 && draw_chance(60)) {
    commit_change([this](RecordSet& records, CommandIndex version) { put_member(records, ++last_member_id, version); });
  } else if (member_ids.size() > 1 && draw_chance(15)) {
    const MemberId id = draw_element(member_ids);
    write_directory(directories[id], log_.size(), log_.size());
    commit_change([&](RecordSet& records, CommandIndex) {
      records.delete_record(map::make_member_key(id));
      put_revocation(records, make_member_name(id));
    });
  } else {
    commit_change([this](RecordSet& records, CommandIndex version) {
      fb::TotalsT totals;
      fb::PoolT pool;
      pool.version = version;
      pool.id = totals.last_pool_id = read_last_pool_id(records) + 1;
      pool.name = "pool";
      records.put_record(map::make_pool_key(pool.id), map::encode_record(pool));
      records.put_record(module::kTotalsKey, map::encode_record(totals));
      record_pool_id(pool.id);
    });
  }
}

void World::inject_member_fault() {
  std::set<MemberId> member_ids = list_members();
  MemberDirectory& directory = directories[draw_element(member_ids)];
  if (draw_chance(50)) return copies.push_back(make_store(log_.size(), log_.size()));
  if (std::exchange(directory.is_cut_off, false)) return;
  write_directory(directory, log_.size(), log_.size());
  directory.is_cut_off = true;
  if (draw_chance(50)) return;
  accept_unchosen_entry(directory);
  if (draw_chance(30)) copies.push_back(*directory.store);
  log_.push_back({get_state(), ++ballot_, true});
  ++log_.back().state.log_index;
}

void World::inject_daemon_fault() {
  const auto id = static_cast<DaemonId>(draw_below(daemons.size() + 1));
  const bool is_known = daemons.contains(id);
  if (!is_known || !daemons[id].is_connected) return set_daemon_state(id, /*is_up=*/true);
  switch (draw_below(5)) {
    case 0:
      return set_daemon_state(id, /*is_up=*/false);
    case 1:
      daemons[id].is_connected = false;
      return;
    case 2:
      daemons[id] = {};
      return;
    case 3:
      // Its map files are corrupt or lag, and its high-water mark stays.
      daemons[id].cache = draw_chance(50) ? State() : daemons[id].previous_cache;
      return;
    default:
      // Its disk returns to a snapshot, so it cannot prove its high-water mark.
      const State& state = draw_element(copies).chosen;
      daemons[id] = {.cache = {state.epoch, state.hash, state.records}, .high_water_mark = state.epoch};
      daemons[id].cache.records.copy_section(Section::kSystem, {});
  }
}

void World::run_random_step() {
  const uint64_t kind = draw_below(10);
  if (kind < 5) return change_access();
  if (kind < 7) return change_topology();
  kind < 9 ? inject_member_fault() : inject_daemon_fault();
}

void World::fork_generation() {
  if (log_.size() < 2 || !has_generation(log_.front().state.records)) return;
  has_forked = is_on_second_branch_ = true;
  for (const MemberId id : list_members()) {
    if (directories[id].is_cut_off || draw_chance(60)) continue;
    write_directory(directories[id], log_.size(), log_.size());
    directories[id].is_cut_off = true;
  }
  // The rollback keeps the members and the daemons' states, whose changes need more than a bare majority's log.
  const auto get_topology = [this] { return std::pair(list_members(), list_up_daemons()); };
  const auto topology = get_topology();
  for (uint64_t count = 1 + draw_below(4); count > 0 && log_.size() > 1; --count) {
    const Entry entry = log_.back();
    log_.pop_back();
    if (get_topology() == topology) continue;
    log_.push_back(entry);
    break;
  }
  // The new leader seals the writes that it finds.
  State state = get_state();
  epoch_hashes_.erase(epoch_hashes_.upper_bound(state.epoch), epoch_hashes_.end());
  chain_hashes_.erase(chain_hashes_.upper_bound(state.block_count), chain_hashes_.end());
  if (has_unsealed_writes(state)) seal_state(state);
  epoch_hashes_[state.epoch] = state.hash;
  for (auto& [id, daemon] : daemons) daemon.is_connected &= daemon.high_water_mark <= state.epoch;
  state.commands.clear();
  ++state.log_index;
  log_.push_back({state, ++ballot_});
  for (uint64_t count = 1 + draw_below(8); count > 0; --count) change_access();
  if (draw_chance(30)) copies.push_back(make_store(log_.size(), log_.size()));
}

void World::apply_restoring_command(MemberId member_id) {
  const std::string key = map::make_client_key(encode_hex(draw_bytes()));
  commit_change([&](RecordSet& records, CommandIndex) { records.put_record(key, "key"); });
  write_directory(directories[member_id], log_.size(), log_.size());
}

void World::lose_majority() {
  bool has_unchosen_entry = false;
  for (const MemberId id : list_members()) {
    MemberDirectory& directory = directories[id];
    if (!directory.is_cut_off) {
      const size_t accepted_count = log_.size() - draw_below(std::min<size_t>(log_.size(), 3));
      write_directory(directory, accepted_count - draw_below(std::min<size_t>(accepted_count, 3)), accepted_count);
      if (!has_unchosen_entry && draw_chance(10)) accept_unchosen_entry(directory);
      has_unchosen_entry |= directory.is_cut_off;
    }
    if (draw_chance(40)) directory = {};
    if (draw_chance(30)) directory = {.counters = directory.counters, .revocations = directory.revocations};
    if (draw_chance(10)) directory = {.store = draw_element(copies)};
  }
  // The daemons' disks were too slow or too full for the last epoch, so only their high-water marks show it.
  if (draw_chance(15)) {
    for (auto& [id, daemon] : daemons) daemon.cache = daemon.previous_cache;
  }
  advance_time(2000, draw_chance(50) ? 20'000 : 36'000'000);
}

void World::start_generation(const restore::Plan& plan, MemberId member_id, int64_t clock_time_ms) {
  State state{plan.counters.epoch - 1, {}, plan.records, plan.counters.command_index, draw_bytes(), 1, clock_time_ms};
  // As the store does. The checks of the plan have permitted any other result without an effect.
  for (const std::string& key : list_keys(state.records, kResultPrefix)) {
    if (std::stoull(std::string(*state.records.find_record(key))) > plan.selection.common_history.last_epoch ||
        !state.records.find_record(map::join_parts({kEffectPrefix, key.substr(kResultPrefix.size())})))
      state.records.delete_record(key);
  }
  state.block_count = plan.selection.base_state->block_count + 1;
  seal_state(state);
  log_ = {{state, ++ballot_}};
  is_on_second_branch_ = false;
  epoch_hashes_ = {{state.epoch, state.hash}};
  chain_hashes_ = {{state.block_count, state.chain_hash}};
  for (const auto& [id, address] : plan.member_addresses) directories[id].is_cut_off = false;
  write_directory(directories[member_id], 1, 1);
}

void World::finish_restore(const pb::WriteSet& writes) {
  commit_change([&](RecordSet& records, CommandIndex) {
    apply_writes(records, writes.writes());
    records.delete_record(kUnchosenEntryKey);
  });
  // A disk snapshot of the unfinished restore is a rollback within this generation, which the members detect.
  log_.erase(log_.begin(), log_.end() - 1);
}

}  // namespace clustermap::restore_simulation

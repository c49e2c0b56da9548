#include "restore/plan.h"

#include <fmt/ranges.h>

#include "base/check.h"
#include "base/leader_priority.h"
#include "map/copies.h"
#include "map/keys.h"
#include "map/revocation_record.h"
#include "map/snapshots.h"
#include "map/token_hash.h"
#include "map/tombstones.h"
#include "module/indexes.h"
#include "protocol/generation_records.h"
#include "restore/record_scans.h"
#include "restore/system_records.h"

namespace clustermap::restore {
namespace {

// Covers the skew between the clocks of members.
constexpr int64_t kMaxClockLagMs = 60'000;
// With a correct clock, the first epoch of a restore leads it by less than this.
constexpr int64_t kMaxRestoreLeadMs = 1000;
constexpr std::string_view kOmissionReason = "omitted by a restore";

fb::TotalsT read_totals(const RecordSet& records) {
  const auto* totals = map::find_decoded<fb::Totals>(records, module::kTotalsKey);
  return totals == nullptr ? fb::TotalsT() : map::unpack_record(*totals);
}

// A cache has neither totals nor a command index, so its records give lower bounds of both.
Counters read_counters(const State& state) {
  Counters counters{state.epoch, state.command_index, read_totals(state.records).last_pool_id};
  visit_records<fb::Pool>(state.records, map::kPoolPrefix, [&](std::string_view, const fb::Pool& pool) {
    counters.pool_id = std::max(counters.pool_id, pool.id());
  });
  visit_records<fb::Member>(state.records, map::kMemberPrefix, [&](std::string_view, const fb::Member& member) {
    counters.command_index = std::max<uint64_t>(counters.command_index, member.version());
  });
  // The snapshot ids continue from the first command index, which a batch of allocations can overtake.
  visit_records<fb::SnapshotCounter>(
      state.records, map::kSnapshotCounterPrefix, [&](std::string_view, const fb::SnapshotCounter& counter) {
        counters.command_index = std::max<uint64_t>(counters.command_index, counter.last_id());
      });
  return counters;
}

const State& get_last_state(const Input& input) { return input.pending.empty() ? input.chosen : input.pending.back(); }

// A lost generation may have used any number up to the true time, and no file need show that.
Status check_clock(const Evidence& evidence, int64_t now_ms) {
  for (const Input& input : evidence.inputs) {
    const int64_t lag_ms = get_last_state(input).time_ms - now_ms;
    if (lag_ms <= kMaxClockLagMs) continue;
    return Error{ErrorCode::kFailedPrecondition,
                 fmt::format("this machine's clock is {} s behind the last command of {}, so the restore could reuse "
                             "epochs and pool ids; set the clock, or if that command's time was wrong, pass "
                             "--min-epoch with the highest epoch that any subscriber has",
                             lag_ms / 1000, input.name),
                 "--min-epoch"};
  }
  return {};
}

void choose_numbers(Plan& plan, const Evidence& evidence, const Decisions& decisions, const Environment& environment) {
  std::vector<CounterObservation> observations = evidence.observations;
  uint64_t highest_number = decisions.min_generation_number;
  for (const Input& input : evidence.inputs) {
    const State& state = get_last_state(input);
    // The files may be a recent copy of an old state.
    const int64_t time_ms = state.time_ms == 0 ? input.change_time_ms : std::min(input.change_time_ms, state.time_ms);
    observations.push_back(
        {.counters = read_counters(state), .time_ms = time_ms, .is_source = &input == plan.selection.base});
    highest_number = std::max(highest_number, read_generation(state.records).number);
  }
  for (CounterObservation& observation : observations) {
    // This clock cannot tell for how long a generation with a later clock has run since.
    if (std::cmp_greater(observation.counters.epoch / kMaxEpochsPerMs, environment.now_ms + kMaxRestoreLeadMs))
      observation.min_elapsed_ms = kMaxClockLagMs;
  }
  observations.push_back({decisions.minimum, environment.now_ms});
  plan.counters = compute_first_counters(observations, environment.now_ms);
  // A file that shows only an epoch of this generation then bounds its number too.
  highest_number = std::max<uint64_t>(highest_number, plan.counters.epoch - 1);
  plan.generation = create_generation(environment.now_ms, highest_number, environment.random_bytes);
}

// Returns the revocation with the highest version for each subject, since a relay can be added and removed again.
RecordSet collect_revocations(const Evidence& evidence, const RecordSet& source_records) {
  RecordSet revocations;
  const auto get_rank = [](const fb::Revocation& revocation) {
    return std::pair(map::to_view(revocation.reason()) != kOmissionReason, revocation.version());
  };
  const auto add_revocations = [&](const RecordSet& records) {
    visit_records<fb::Revocation>(records, kRevocationPrefix, [&](std::string_view key, const fb::Revocation& record) {
      const auto* known = map::find_decoded<fb::Revocation>(revocations, key);
      if (known == nullptr || get_rank(record) > get_rank(*known))
        revocations.put_record(key, *records.find_record(key));
    });
  };
  add_revocations(source_records);
  for (const Input& input : evidence.inputs) add_revocations(input.chosen.records);
  std::ranges::for_each(evidence.revocations, add_revocations);
  return revocations;
}

Status choose_members(Plan& plan, const RecordSet& revocations, const Decisions& decisions,
                      const Environment& environment) {
  const auto make_error = [](std::string message) {
    return Error{ErrorCode::kFailedPrecondition, std::move(message), "--members"};
  };
  std::map<MemberId, std::string> addresses = environment.configured_addresses;
  std::set<MemberId> member_ids = decisions.member_ids;
  visit_records<fb::Member>(plan.records, map::kMemberPrefix, [&](std::string_view, const fb::Member& member) {
    addresses.try_emplace(member.id(), member.address()->str());
    if (decisions.member_ids.empty() && !plan.selection.source->learner_ids.contains(member.id()))
      member_ids.insert(member.id());
  });
  if (!member_ids.contains(environment.member_id)) {
    return make_error(
        fmt::format("the members are {}, and this is member {}; pass --members, or restore on one of them",
                    fmt::join(member_ids, ","), environment.member_id));
  }
  for (const MemberId id : member_ids) {
    if (!addresses.contains(id)) {
      return make_error(
          fmt::format("--members lists {}, but neither the source nor [members] in config.toml has its address", id));
    }
    const auto* revocation = map::find_decoded<fb::Revocation>(revocations, make_revocation_key(make_member_name(id)));
    if (revocation != nullptr && map::to_view(revocation->reason()) != kOmissionReason) {
      return make_error(fmt::format("member {} was removed, and an id is never reused; pass --members without it", id));
    }
    if (revocation != nullptr && decisions.member_ids.empty()) {
      return make_error(
          fmt::format("an earlier restore has omitted member {}; pass --members, with or without it", id));
    }
    plan.member_addresses[id] = addresses[id];
  }
  return {};
}

void replace_members(Plan& plan, RecordSet& revocations, const Evidence& evidence, int64_t now_ms) {
  const auto add_former_member = [&](std::string_view /*key*/, const fb::Member& member) {
    if (plan.member_addresses.contains(member.id())) return;
    plan.former_member_ids.insert(member.id());
    const std::string name = make_member_name(member.id());
    if (revocations.find_record(make_revocation_key(name))) return;
    revocations.put_record(make_revocation_key(name),
                           map::encode_revocation(name, std::string(kOmissionReason), now_ms));
  };
  visit_records<fb::Member>(plan.records, map::kMemberPrefix, add_former_member);
  for (const Input& input : evidence.inputs)
    visit_records<fb::Member>(input.chosen.records, map::kMemberPrefix, add_former_member);
  std::map<MemberId, fb::MemberT> source_members;
  visit_records<fb::Member>(plan.records, map::kMemberPrefix, [&](std::string_view, const fb::Member& member) {
    source_members[member.id()] = map::unpack_record(member);
  });
  delete_records(plan.records, map::kMemberPrefix);
  delete_records(plan.records, kLeaderPriorityPrefix);
  for (const auto& [id, address] : plan.member_addresses) {
    fb::MemberT member;
    member.version = plan.counters.command_index;
    member.id = id;
    member.address = address;
    member.site = source_members[id].site;
    member.leader_priority = source_members[id].leader_priority;
    if (member.leader_priority != kDefaultLeaderPriority)
      plan.records.put_record(make_leader_priority_key(id), std::to_string(member.leader_priority));
    plan.records.put_record(map::make_member_key(id), map::encode_record(member));
    plan.records.delete_record(make_revocation_key(make_member_name(id)));
    revocations.delete_record(make_revocation_key(make_member_name(id)));
  }
}

void add_revocations(Plan& plan, const RecordSet& revocations) {
  visit_records<fb::Revocation>(revocations, {}, [&](std::string_view key, const fb::Revocation& revocation) {
    const std::string_view subject = key.substr(kRevocationPrefix.size());
    if (subject.starts_with(kRelayNamePrefix)) {
      const std::string relay_key = map::make_relay_key(subject.substr(kRelayNamePrefix.size()));
      const auto* relay = map::find_decoded<fb::Relay>(plan.records, relay_key);
      // `relay.add` has readmitted it.
      if (relay != nullptr && relay->version() > revocation.version()) return;
      plan.records.delete_record(relay_key);
    }
    if (!plan.records.find_record(key))
      plan.warnings.push_back(
          fmt::format("{} is revoked, although not in the source: {}", subject, map::to_view(revocation.reason())));
    plan.records.put_record(key, *revocations.find_record(key));
  });
}

// No input proves that a token was not revoked later, so none keeps its secret. Returns the names.
std::set<std::string, std::less<>> replace_tokens(Plan& plan, const std::string& admin_token_sha256) {
  std::map<std::string, fb::TokenT> tokens;
  visit_records<fb::Token>(plan.records, map::kTokenPrefix, [&](std::string_view, const fb::Token& record) {
    const auto [entry, is_new] = tokens.try_emplace(record.name()->str(), map::unpack_record(record));
    // A rotation with an overlap has left two records.
    if (!is_new && map::get_token_rank(record.version(), record.expires_at_ms()) >
                       map::get_token_rank(entry->second.version, entry->second.expires_at_ms))
      entry->second = map::unpack_record(record);
  });
  plan.admin_token_name = fmt::format("restore-{}", plan.generation.number);
  tokens[plan.admin_token_name].role = fb::Role::Admin;
  delete_records(plan.records, map::kTokenPrefix);
  std::set<std::string, std::less<>> names;
  for (auto& [name, token] : tokens) {
    const std::string digest =
        name == plan.admin_token_name ? admin_token_sha256 : map::make_void_token_hash(names.size());
    token.version = plan.counters.command_index;
    token.name = *names.insert(name).first;
    token.token_sha256.assign(digest.begin(), digest.end());
    plan.records.put_record(map::make_token_key(digest), map::encode_record(token));
  }
  return names;
}

// `pool.create` may name a skipped id, under which the daemons may still store a lost pool's objects.
void skip_pool_ids(Plan& plan) {
  fb::TotalsT totals = read_totals(plan.records);
  CHECK_INVARIANT(plan.counters.pool_id >= totals.last_pool_id);
  plan.records.put_record(map::join_parts({map::kLostPoolIdsPrefix, map::format_key_number(plan.counters.pool_id)}),
                          map::format_key_number(totals.last_pool_id + 1));
  totals.last_pool_id = plan.counters.pool_id;
  plan.records.put_record(module::kTotalsKey, map::encode_record(totals));
}

// snapshot.allocate returns no id above both its command's index and the clock, and the first index exceeds those.
void skip_snapshot_ids(Plan& plan) {
  const uint64_t first_index = plan.counters.command_index;
  const auto skip_ids = [&](std::string_view key, fb::SnapshotCounterT counter) {
    counter.version = first_index;
    counter.last_id = std::max(counter.last_id, first_index);
    plan.records.put_record(key, map::encode_record(counter));
  };
  const auto skip_stored_ids = [&](std::string_view key, const fb::SnapshotCounter& counter) {
    skip_ids(key, map::unpack_record(counter));
  };
  if (!plan.records.find_record(map::kInitialSnapshotCounterKey)) skip_ids(map::kInitialSnapshotCounterKey, {});
  visit_records<fb::SnapshotCounter>(plan.records, map::kInitialSnapshotCounterKey, skip_stored_ids);
  visit_records<fb::SnapshotCounter>(plan.records, map::kSnapshotCounterPrefix, skip_stored_ids);
}

// Returns the part of a declaration of loss that covers only the boots before that of `up_from_epoch`.
EpochNumber limit_lost_epoch(EpochNumber lost_epoch, EpochNumber up_from_epoch) {
  return std::min<uint64_t>(lost_epoch, std::max<uint64_t>(up_from_epoch, 1) - 1);
}

// Any disk may have booted in the hidden epochs and hold the only copy of a write, so the source proves of none that
// it is lost, unused or retired, or that its process has stopped.
void assume_hidden_boots(Plan& plan) {
  std::set<DaemonId> lost_ids;
  visit_records<fb::Daemon>(plan.records, map::kDaemonPrefix, [&](std::string_view key, const fb::Daemon& record) {
    fb::DaemonT daemon = map::unpack_record(record);
    const bool is_lost = !daemon.up && map::is_disk_lost(daemon, daemon.lost_epoch);
    const bool is_unused = !daemon.up && daemon.instance_id.empty() && !daemon.public_key.empty();
    if (!is_lost && !is_unused && daemon.stopped_boot_epoch == 0) return;
    daemon.stopped_boot_epoch = 0;
    if (is_lost) lost_ids.insert(daemon.id);
    if (is_unused) daemon.instance_id = map::kUnknownInstanceId;
    daemon.lost_epoch = limit_lost_epoch(daemon.lost_epoch, daemon.up_from_epoch);
    daemon.disk_lost_epoch = limit_lost_epoch(daemon.disk_lost_epoch, daemon.up_from_epoch);
    daemon.version = plan.counters.command_index;
    plan.records.put_record(key, map::encode_record(daemon));
  });
  visit_records<fb::Tombstone>(
      plan.records, map::kTombstonePrefix, [&](std::string_view key, const fb::Tombstone& record) {
        fb::TombstoneT tombstone = map::unpack_record(record);
        if (tombstone.disks.empty()) return;
        for (const auto& disk : tombstone.disks) {
          if (map::is_disk_lost(*disk->daemon, record.lost_epoch())) lost_ids.insert(tombstone.id);
          disk->daemon->disk_lost_epoch = limit_lost_epoch(disk->daemon->disk_lost_epoch, disk->daemon->up_from_epoch);
          tombstone.lost_epoch = limit_lost_epoch(tombstone.lost_epoch, disk->daemon->up_from_epoch);
          disk->daemon->lost_epoch = limit_lost_epoch(disk->daemon->lost_epoch, disk->daemon->up_from_epoch);
          disk->daemon->stopped_boot_epoch = 0;
        }
        // Peering asks every daemon that has a record, but a removed one only about the epochs before its tombstone's.
        if (!plan.records.find_record(map::make_daemon_key(tombstone.id)))
          tombstone.disks.back()->epoch = plan.counters.epoch;
        tombstone.version = plan.counters.command_index;
        plan.records.put_record(key, map::encode_record(tombstone));
      });
  if (lost_ids.empty()) return;
  plan.warnings.push_back(
      fmt::format("daemons {} are no longer marked lost, because they may have served after the source; start them, "
                  "or repeat `clustermapctl daemon mark-lost`",
                  fmt::join(lost_ids, ",")));
}

void start_restoring(Plan& plan) {
  const Selection& selection = plan.selection;
  pb::RestoreState state;
  state.set_source_epoch(selection.ancestor.epoch());
  state.set_source_time_ms(selection.chosen_time_ms);
  state.set_has_discarded_changes(selection.has_discarded_changes);
  state.set_highest_skipped_pool_id(plan.counters.pool_id);
  visit_records<fb::Daemon>(plan.records, map::kDaemonPrefix, [&](std::string_view, const fb::Daemon& daemon) {
    if (daemon.up()) state.add_up_daemon_ids(daemon.id());
  });
  pb::Ancestry::Source ancestor = selection.ancestor;
  ancestor.set_next_epoch(plan.counters.epoch);
  Writes writes;
  add_restoring_writes(writes, plan.generation, selection.state->records, ancestor, state);
  fb::FlagT flag;
  flag.version = plan.counters.command_index;
  flag.flag = "pause";
  flag.scope = "cluster";
  add_write(writes, map::make_flag_key(flag.flag, flag.scope), map::encode_record(flag));
  apply_writes(plan.records, writes);
}

}  // namespace

Result<Plan> plan_restore(const Evidence& evidence, const Decisions& decisions, const Environment& environment) {
  Result<Selection> selection = select_source(evidence, decisions);
  if (!selection) return selection.error();
  if (const Status status = check_clock(evidence, environment.now_ms); !status && decisions.minimum.epoch == 0)
    return status.error();
  Plan plan{.selection = *std::move(selection)};
  plan.warnings = plan.selection.warnings;
  plan.records = plan.selection.state->records;
  plan.records.copy_section(Section::kSystem, plan.selection.base_state->records);
  RecordSet revocations = collect_revocations(evidence, plan.records);
  if (const Status status = choose_members(plan, revocations, decisions, environment); !status) return status.error();
  choose_numbers(plan, evidence, decisions, environment);
  replace_members(plan, revocations, evidence, environment.now_ms);
  add_revocations(plan, revocations);
  restore_owners(plan, replace_tokens(plan, environment.admin_token_sha256));
  delete_discarded_imports(plan);
  skip_pool_ids(plan);
  skip_snapshot_ids(plan);
  assume_hidden_boots(plan);
  start_restoring(plan);
  return plan;
}

}  // namespace clustermap::restore

#include "restore/judgement.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>
#include <span>

#include "map/keys.h"
#include "map/record_codec.h"
#include "map/removed_key.h"

namespace clustermap::restore {
namespace {

using Answer = pb::PositionReport::Answer;

constexpr size_t kMaxNamedDaemonCount = 10;

uint64_t get_generation_number(const Answer& answer) {
  return decode_generation(answer.position().generation()).value_or(Generation()).number;
}

bool has_whole_map(const Answer& answer) {
  return !answer.position().hash().empty() && answer.position().sections() == kPublishedSections;
}

// The epochs of a generation are totally ordered, so a later one that the source has covers a mark without a hash.
bool is_conflict(const pb::Ancestry& ancestry, const pb::PositionReport& report, const pb::MapPosition& position) {
  const auto covers_mark = [&](const Answer& other) {
    return other.position().generation() == position.generation() && other.position().epoch() >= position.epoch() &&
           descends_from(ancestry, other.position());
  };
  if (descends_from(ancestry, position)) return false;
  return !position.hash().empty() || position.generation().empty() ||
         std::ranges::none_of(report.answers(), covers_mark);
}

bool is_unverified(const pb::Ancestry& ancestry, EpochNumber source_epoch, const pb::MapPosition& position) {
  const pb::Ancestry::Source* source = find_source(ancestry, position);
  return source != nullptr && source->epoch() == source_epoch && !position.hash().empty() &&
         position.epoch() + kMaxEarlierHashCount >= source_epoch && find_hash_prefix(*source, position.epoch()).empty();
}

std::optional<MinimumCounters> find_minimum_counters(const Generation& generation, EpochNumber first_epoch,
                                                     PoolId skipped_pool_id, const pb::PositionReport& report) {
  MinimumCounters highest;
  for (const Answer& answer : report.answers()) {
    highest.epoch = std::max<uint64_t>(highest.epoch, answer.position().epoch());
    highest.generation_number = std::max(highest.generation_number, get_generation_number(answer));
    highest.pool_id = std::max(highest.pool_id, answer.position().highest_pool_id());
  }
  const bool is_reached = highest.epoch + 1 >= first_epoch || highest.generation_number >= generation.number ||
                          highest.pool_id > skipped_pool_id;
  return is_reached ? std::optional(highest) : std::nullopt;
}

// Returns the key of a record that still authorizes a subscriber, or an empty string.
std::string find_authorizing_record(const RecordReader& records) {
  std::string found_key;
  const auto scan_for_key = [&](std::string_view prefix, const auto& is_authorizing) {
    records.scan_records(prefix, {}, [&](std::string_view key, std::string_view value) {
      if (found_key.empty() && is_authorizing(value)) found_key = key;
      return found_key.empty();
    });
  };
  const auto is_usable = [](std::string_view keys) { return !keys.empty() && keys != map::kRemovedPublicKey; };
  for (const std::string_view prefix : {map::kRelayPrefix, map::kAgentPrefix})
    scan_for_key(prefix, [](std::string_view) { return true; });
  scan_for_key(map::kDaemonPrefix, [&](std::string_view value) {
    const auto* daemon = map::decode_record<fb::Daemon>(value);
    return daemon != nullptr && is_usable(map::to_view(daemon->public_key()));
  });
  scan_for_key(map::kClientPrefix, [&](std::string_view value) {
    const auto* client = map::decode_record<fb::Client>(value);
    return client != nullptr && is_usable(map::to_view(client->public_keys()));
  });
  return found_key;
}

std::string describe_possible_loss(const pb::RestoreState& state) {
  return fmt::format("changes after epoch {} ({:%FT%TZ}) may be lost, also fences and revocations",
                     state.source_epoch(), fmt::gmtime(state.source_time_ms() / 1000));
}

std::string describe_conflict(const Answer& answer) {
  return fmt::format("{} on host {} holds epoch {}, which the restored map does not descend from{}",
                     answer.subscriber(), answer.host(), answer.position().epoch(),
                     answer.is_unknown() ? " (the restored map does not list its key)" : "");
}

std::string describe_incompleteness(const Judgement& judgement) {
  if (judgement.state.has_discarded_changes() || !judgement.conflicts.empty()) return "changes are discarded";
  if (!judgement.unverified_answers.empty()) {
    const Answer& answer = judgement.unverified_answers.front();
    return fmt::format("the source lacks the hash of epoch {}, which {} on host {} holds", answer.position().epoch(),
                       answer.subscriber(), answer.host());
  }
  const std::span<const DaemonId> ids = judgement.missing_daemon_ids;
  if (ids.empty()) return "no daemon was up that could confirm the restored map";
  return fmt::format("{} of {} daemons have not answered with a reliable high-water mark ({}{})", ids.size(),
                     judgement.state.up_daemon_ids_size(),
                     fmt::join(ids.first(std::min(ids.size(), kMaxNamedDaemonCount)), ", "),
                     ids.size() > kMaxNamedDaemonCount ? ", ..." : "");
}

EpochNumber get_highest_conflicting_epoch(const Judgement& judgement) {
  EpochNumber epoch = 0;
  for (const Answer& answer : judgement.conflicts) epoch = std::max<uint64_t>(epoch, answer.position().epoch());
  return epoch;
}

Step make_cache_step(const Judgement& judgement) {
  // No file may have the newest epoch, if only a relay or a client with a part of the map holds it.
  const auto cached_answer = std::ranges::find_if(judgement.conflicts, [&](const Answer& other) {
    return has_whole_map(other) && other.position().epoch() > judgement.state.source_epoch();
  });
  const Answer& answer = cached_answer == judgement.conflicts.end() ? judgement.conflicts.front() : *cached_answer;
  const std::string source =
      has_whole_map(answer)
          ? fmt::format("the cache directory of {} on host {}", answer.subscriber(), answer.host())
          : fmt::format("a store, a backup or an agent's cache that has epoch {}", answer.position().epoch());
  return {
      fmt::format("clustermapd backup restore --config config.toml --cache DIRECTORY --source DIRECTORY --members {}",
                  fmt::join(judgement.member_ids, ",")),
      "on a stopped member, restores again; DIRECTORY is a copy of " + source};
}

Step make_counters_step(const MinimumCounters& minimum) {
  return {fmt::format("clustermapd backup restore --config config.toml --min-epoch {} --min-generation {} "
                      "--min-pool-id {}",
                      uint64_t{minimum.epoch}, minimum.generation_number, minimum.pool_id),
          "on a stopped member, restores the same map with counters above those of every subscriber"};
}

std::vector<Step> list_incomplete_steps(const Judgement& judgement) {
  std::string command = "clustermapctl restore finish";
  if (!judgement.conflicts.empty())
    command += fmt::format(" --discard-through {}", uint64_t{get_highest_conflicting_epoch(judgement)});
  return {{command + " --remove-keys keys.jsonl",
           "moves the keys of clients, agents and daemons, and the relays, to a command file for review"},
          {command + " --accept-loss", "keeps every key, although some may have been revoked or fenced since"}};
}

Error make_finish_error(std::string field, const std::string& reason, const std::vector<Step>& steps) {
  std::string message = reason;
  for (const Step& step : steps) message += fmt::format("; `{}` {}", step.command, step.effect);
  return {ErrorCode::kFailedPrecondition, std::move(message), std::move(field)};
}

}  // namespace

Judgement judge_restore(const RecordReader& records, const pb::PositionReport& report) {
  Judgement judgement{.state = read_restore_state(records)};
  const pb::Ancestry ancestry = read_ancestry(records);
  for (const Answer& answer : report.answers()) {
    if (is_conflict(ancestry, report, answer.position())) {
      judgement.conflicts.push_back(answer);
    } else if (is_unverified(ancestry, judgement.state.source_epoch(), answer.position())) {
      judgement.unverified_answers.push_back(answer);
    }
  }
  std::ranges::sort(judgement.conflicts, std::greater(), [](const Answer& answer) {
    return std::tuple(answer.position().epoch(), has_whole_map(answer), !answer.is_unknown());
  });
  const std::set<DaemonId> reliable_ids(report.reliable_daemon_ids().begin(), report.reliable_daemon_ids().end());
  std::ranges::set_difference(judgement.state.up_daemon_ids(), reliable_ids,
                              std::back_inserter(judgement.missing_daemon_ids));
  records.scan_records(map::kMemberPrefix, {}, [&](std::string_view key, std::string_view) {
    judgement.member_ids.push_back(map::parse_key_number(key));
    return true;
  });
  const EpochNumber first_epoch = ancestry.sources().empty() ? 0 : ancestry.sources().rbegin()->next_epoch();
  judgement.minimum_counters =
      find_minimum_counters(read_generation(records), first_epoch, judgement.state.highest_skipped_pool_id(), report);
  return judgement;
}

Result<pb::WriteSet> plan_finish(const RecordReader& records, const Judgement& judgement,
                                 const FinishRequest& request) {
  if (get_highest_conflicting_epoch(judgement) > request.discarded_epoch)
    return make_finish_error("discard_through", describe_judgement(judgement), list_next_steps(judgement));
  if (judgement.minimum_counters && !request.is_forced) {
    return make_finish_error("force",
                             "a subscriber has an epoch, a generation or a pool id that this generation would repeat, "
                             "so a clock is or was wrong; with force, it stays stale until its cache is deleted",
                             {make_counters_step(*judgement.minimum_counters)});
  }
  pb::RestoreState state = judgement.state;
  state.set_outcome(judgement.is_complete() ? pb::RestoreState::COMPLETE : request.incomplete_outcome);
  if (state.outcome() == pb::RestoreState::PENDING) {
    return make_finish_error("incomplete", describe_incompleteness(judgement) + ", so " + describe_possible_loss(state),
                             list_incomplete_steps(judgement));
  }
  if (const std::string key = state.outcome() == pb::RestoreState::KEYS_REMOVED ? find_authorizing_record(records) : "";
      !key.empty()) {
    return make_finish_error("incomplete", fmt::format("record {} still authorizes a subscriber", key),
                             list_incomplete_steps(judgement));
  }
  state.set_has_discarded_changes(state.has_discarded_changes() || !judgement.conflicts.empty());
  state.clear_up_daemon_ids();
  pb::WriteSet write_set;
  add_write(*write_set.mutable_writes(), kRestoreStateKey, state.SerializeAsString());
  add_write(*write_set.mutable_writes(), kRestoringKey, std::nullopt);
  return write_set;
}

std::string describe_judgement(const Judgement& judgement) {
  if (!judgement.conflicts.empty()) return describe_conflict(judgement.conflicts.front());
  if (judgement.is_complete())
    return "every daemon that was up has answered, so no fence that one of them confirmed is lost";
  return describe_incompleteness(judgement) + ", so " + describe_possible_loss(judgement.state);
}

std::vector<Step> list_next_steps(const Judgement& judgement) {
  std::vector<Step> steps;
  // A conflict below the source is of a shorter branch or a discarded generation, so its cache would lose more.
  if (!judgement.conflicts.empty() && get_highest_conflicting_epoch(judgement) > judgement.state.source_epoch())
    steps.push_back(make_cache_step(judgement));
  if (judgement.minimum_counters) {
    steps.push_back(make_counters_step(*judgement.minimum_counters));
    return steps;
  }
  if (judgement.conflicts.empty() && judgement.can_become_complete()) {
    steps.push_back({"clustermapctl restore finish", judgement.is_complete()
                                                         ? "feeds the subscribers"
                                                         : "waits for those daemons, and then feeds the subscribers"});
  }
  if (!judgement.is_complete()) std::ranges::move(list_incomplete_steps(judgement), std::back_inserter(steps));
  return steps;
}

}  // namespace clustermap::restore

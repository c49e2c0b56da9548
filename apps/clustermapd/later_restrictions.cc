#include "later_restrictions.h"

#include <fmt/ranges.h>

#include <map>
#include <nlohmann/json.hpp>

#include "audited_withdrawals.h"
#include "base/encoding.h"
#include "base/features.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "replica/history_keys.h"
#include "shared_credentials.h"
#include "start_states.h"

namespace clustermap::server {
namespace {

constexpr size_t kMaxListedNames = 10;
constexpr std::string_view kKeptClientsTitle = "clients that keep their later keys and restrictions";
constexpr std::string_view kConflictingClientsTitle =
    "clients that two histories changed differently, and that you must grant again";

constexpr std::string_view kKeptAgentsTitle = "agents that stay removed or keep their later key";
constexpr std::string_view kConflictingAgentsTitle =
    "agents whose key two histories may have set differently, and that you must add again";

// By key.
using Records = std::map<std::string, std::string>;

template <typename Table>
void visit_tables(const RecordSet& records, std::string_view prefix, const auto& visitor) {
  records.scan_records(prefix, {}, [&](std::string_view key, std::string_view value) {
    if (const auto* record = map::decode_record<Table>(value)) visitor(key, value, *record);
    return true;
  });
}

// The records of one token, client, agent or daemon in one state. `records` is empty if it does not exist there.
struct Credential {
  Records records;
  uint64_t version = 0;  // The command that last changed it. 0 after a repair.
  std::string access{};  // The fields that decide who may do what.
};

using Tokens = std::map<std::string, Credential>;  // By name.

Tokens group_tokens(const RecordSet& records) {
  Tokens tokens;
  visit_tables<fb::Token>(records, map::kTokenPrefix, [&](auto key, auto value, const fb::Token& token) {
    Credential& credential = tokens[token.name()->str()];
    credential.records.emplace(key, value);
    credential.version = std::max(credential.version, token.version());
    credential.access += value;
  });
  return tokens;
}

// A restore has copied the state of `version` from a survivor. A client's copy has `copy_version`.
struct Origin {
  uint64_t version = 0;
  uint64_t copy_version = 0;
};

Origin read_origin(const RecordSet& records, std::string_view origin_key) {
  const auto text = records.find_record(origin_key);
  if (!text) return {};
  const auto origin = nlohmann::json::parse(*text);
  return {origin.at("version"), origin.at("copy_version")};
}

// The source, or a survivor.
struct State : SurvivingRecords {
  explicit State(const SurvivingRecords& state)
      : SurvivingRecords(state), lineage(read_lineage(records, chosen_index)), tokens(group_tokens(records)) {}

  // Returns the last command that both are known to contain.
  uint64_t find_last_shared_index(const State& other) const {
    return std::min(find_divergence_index(records, other.records), uint64_t{chosen_index});
  }
  bool descends_from(const State& other) const {
    return (has_published_sections || !other.has_published_sections) &&
           other.command_index <= find_last_shared_index(other);
  }
  // Whether the published records had the writes of the command `version`.
  bool had_published_version(uint64_t version) const {
    return (contains_index(lineage.ranges, version) && !contains_index(lineage.inputs.replaced, version)) ||
           contains_index(lineage.inputs.cached, version);
  }
  IndexRanges list_published_ranges() const {
    IndexRanges ranges = subtract_ranges(lineage.ranges, lineage.inputs.replaced);
    ranges.insert(lineage.inputs.cached.begin(), lineage.inputs.cached.end());
    return ranges;
  }

  Lineage lineage;
  Tokens tokens;
};

// Names one credential in every state.
struct Subject {
  std::string name;  // For the operator.
  std::string origin_key;
  std::string start_key;
  bool is_published = true;
  std::function<Credential(const RecordSet&, const Tokens&)> read_credential;
};

// A survivor's state of a credential.
struct Change {
  const State* state;
  Credential credential;
  bool is_concurrent = false;  // The restored state has a change of access that the survivor lacks.
  bool is_outdated = false;    // That change is newer, and this one is no deletion.
};

std::string encode_access(const fb::Client& record) {
  fb::ClientT client = map::unpack_record(record);
  client.version = 0;
  return map::encode_record(client);
}

std::string encode_access(const auto& agent_or_daemon) {
  return std::string(map::to_view(agent_or_daemon.public_key()));
}

// The result refers to `name`.
Subject make_token_subject(const std::string& name) {
  return {"token " + name, map::join_parts({replica::kTokenOriginKeyPrefix, name}),
          map::join_parts({replica::kTokenStartKeyPrefix, name}), false,
          [&name](const RecordSet&, const Tokens& tokens) {
            return tokens.contains(name) ? tokens.at(name) : Credential();
          }};
}

// The result refers to `key`.
template <typename Table>
Subject make_record_subject(std::string_view key) {
  return {std::string(key), map::join_parts({replica::kRecordOriginKeyPrefix, key}),
          map::join_parts({replica::kRecordStartKeyPrefix, key}), true, [key](const RecordSet& records, const Tokens&) {
            const auto* record = map::find_decoded<Table>(records, key);
            if (record == nullptr) return Credential();
            return Credential{{{std::string(key), std::string(*records.find_record(key))}},
                              record->version(),
                              encode_access(*record)};
          }};
}

auto read_assignment(const fb::ClientT& client) { return std::pair(client.is_assigned, client.instance_ids); }
auto read_public_keys(const fb::ClientT& client) { return client.public_keys; }
auto read_agent_key(const fb::AgentT& agent) { return agent.public_key; }

// Commands of a restored history that no audit trail shows. Each may have repeated a restriction that `records` had
// from the start of `range`, which is the start of that history.
struct UnauditedCommands {
  const RecordSet* records;
  IndexRange range;
  const State* state = nullptr;  // That of `records`, unless they are a cache's.
};

int64_t get_expiry_time_ms(const fb::BlocklistEntry& entry) {
  return entry.expires_at_ms() == 0 ? INT64_MAX : entry.expires_at_ms();
}

class RestrictionFinder {
 public:
  RestrictionFinder(const RestoredState& restored, std::span<const SurvivingRecords> survivors,
                    CommandIndex first_index)
      : source_(restored.source),
        records_(restored.records),
        history_(restored.history),
        epoch_(restored.cache_epoch.value_or(restored.source.epoch)),
        first_index_(first_index) {
    std::vector<State> states(survivors.begin(), survivors.end());
    const CacheLineage cache = read_cache_lineage(records_, source_.lineage);
    earlier_surviving_ranges_ = cache.surviving_ranges;
    set_earlier_epochs(cache, restored);
    if (restored.cache_epoch) {
      cache_range_ = cache.range;
      // A deletion leaves no version, but the cache has every chosen command of an earlier epoch of its history.
      for (const State& state : states) {
        if (state.has_published_sections && state.epoch < *restored.cache_epoch &&
            contains_index({*state.lineage.ranges.rbegin()}, cache_range_->first))
          cache_range_->second = std::max<uint64_t>(cache_range_->second, state.chosen_index);
      }
      continues_source_ = contains_index({*source_.lineage.ranges.rbegin()}, cache_range_->first);
      inputs_.cached = cache.earlier_ranges.value_or(IndexRanges());
      inputs_.cached.insert(*cache_range_);
      if (cache.earlier_ranges) earlier_ranges_ = inputs_.cached;
      if (!continues_source_) find_replaced_ranges(states);
      // The cache lacks the source's last fences and revocations.
      if (!inputs_.replaced.empty()) states.push_back(source_);
      read_withdrawals(restored.history);
    } else if (source_.lineage.unrecorded_input_end == 0) {
      earlier_ranges_ = source_.list_published_ranges();
    }
    for (const State& state : states) {
      if (state.has_published_sections) add_input(state);
      // Only the newest state of a branch knows what was created again, and which fences were lifted.
      const auto is_successor = [&](const State& other) {
        return other.descends_from(state) && (!state.descends_from(other) || &other < &state);
      };
      if ((!continues_source_ || !source_.descends_from(state)) && std::ranges::none_of(states, is_successor))
        survivors_.push_back(state);
    }
    states_ = std::move(states);
    states_.push_back(source_);
    find_unaudited_commands();
  }

  void restrict_tokens() {
    for (const auto& [name, token] : source_.tokens) {
      const Subject subject = make_token_subject(name);
      const std::vector<Change> changes = list_changes(subject);
      if (changes.empty() || changes.front().is_outdated) continue;
      const Credential& later = changes.front().credential;
      for (const auto& [key, value] : token.records) add_write(writes_, key, std::nullopt);
      for (const auto& [key, value] : later.records) add_write(writes_, key, value);
      const bool is_revoked = later.records.empty();
      if (is_revoked) add_write(writes_, map::join_parts({map::kOwnerPrefix, name}), std::nullopt);
      record_origin(subject, later);
      names_[is_revoked ? "tokens that stay revoked" : "tokens that keep their later secret"].push_back(name);
    }
  }

  void restrict_clients() {
    visit_changes<fb::Client>(
        map::kClientPrefix, [&](std::string_view key, const Subject& subject, const std::vector<Change>& changes) {
          const std::string name(key.substr(map::kClientPrefix.size()));
          const Change& newest = changes.front();
          const bool is_revoked = newest.credential.records.empty();
          // The newest change may lack another history's change of a key, a grant or an assignment.
          if (is_revoked || !std::ranges::all_of(changes, [&](const Change& other) {
                return !other.is_concurrent && other.credential.access == newest.credential.access;
              })) {
            names_[is_revoked ? "clients that stay revoked" : kConflictingClientsTitle].push_back(name);
            return add_write(writes_, key, std::nullopt);
          }
          names_[kKeptClientsTitle].push_back(name);
          fb::ClientT client = map::unpack_record(*map::find_decoded<fb::Client>(newest.state->records, key));
          client.version = first_index_;
          std::erase_if(client.grants, [&](const fb::Grant& grant) {
            return !records_.find_record(map::make_pool_key(grant.pool_id()));
          });
          add_write(writes_, key, map::encode_record(client));
          record_origin(subject, newest.credential);
          const std::string feature_key = make_feature_key(Feature::kClientAssignment);
          if (client.is_assigned && !records_.find_record(feature_key)) {
            add_write(writes_, feature_key, newest.state->records.find_record(feature_key));
          }
        });
  }

  // A repetition counts as a change of its field, so it conflicts with another value from a history that lacks it.
  void revoke_conflicting_clients() {
    RecordSet result = records_;
    apply_writes(result, writes_);
    const auto revoke_client = [&](const std::string& key) {
      delete_conflicting_record(result, key, map::kClientPrefix, kKeptClientsTitle, kConflictingClientsTitle);
    };
    const auto check_field = [&](const State& state, const auto& command_indexes, const auto& read_field) {
      for (const auto& repetition : command_indexes) {
        if (contradicts_repetition<fb::Client>(result, state.records, repetition, read_field))
          revoke_client(repetition.first);
      }
    };
    for (const State& state : states_) {
      check_field(state, state.repetitions.assignments, read_assignment);
      check_field(state, state.repetitions.public_keys, read_public_keys);
    }
    visit_unaudited_conflicts<fb::Client>(result, map::kClientPrefix, read_assignment,
                                          [&](const std::string& key, const fb::Client& repeated) {
                                            if (repeated.is_assigned()) revoke_client(key);
                                          });
    visit_unaudited_conflicts<fb::Client>(result, map::kClientPrefix, read_public_keys,
                                          [&](const std::string& key, const fb::Client&) { revoke_client(key); });
  }

  void restrict_agents() {
    visit_changes<fb::Agent>(
        map::kAgentPrefix, [&](std::string_view key, const Subject& subject, const std::vector<Change>& changes) {
          if (changes.front().is_outdated) return;
          names_[kKeptAgentsTitle].emplace_back(key.substr(map::kAgentPrefix.size()));
          const bool is_removed = changes.front().credential.records.empty();
          add_write(writes_, key, is_removed ? std::nullopt : changes.front().state->records.find_record(key));
          record_origin(subject, changes.front().credential);
        });
  }

  // As for any two changes of an agent's key, the newest wins.
  void keep_repeated_agent_keys() {
    RecordSet result = records_;
    apply_writes(result, writes_);
    for (const State& state : states_) {
      for (const auto& repetition : state.repetitions.agent_keys) {
        const auto& [key, command_index] = repetition;
        if (!contradicts_repetition<fb::Agent>(result, state.records, repetition, read_agent_key) ||
            map::find_decoded<fb::Agent>(result, key)->version() > command_index)
          continue;
        fb::AgentT agent = map::unpack_record(*map::find_decoded<fb::Agent>(state.records, key));
        agent.version = command_index;
        result.put_record(key, map::encode_record(agent));
        add_write(writes_, key, result.find_record(key));
        record_origin(make_record_subject<fb::Agent>(key), {{}, command_index});
        names_["agents that keep the key that was added again"].push_back(key.substr(map::kAgentPrefix.size()));
      }
    }
    // Without the command, it is unknown which key is the newest.
    visit_unaudited_conflicts<fb::Agent>(
        result, map::kAgentPrefix, read_agent_key, [&](const std::string& key, const fb::Agent&) {
          delete_conflicting_record(result, key, map::kAgentPrefix, kKeptAgentsTitle, kConflictingAgentsTitle);
        });
  }

  // The later key would boot an empty disk as if it had the data, so the operator must repeat the command.
  void restrict_daemons(int64_t time_ms) {
    visit_changes<fb::Daemon>(
        map::kDaemonPrefix, [&](std::string_view key, const Subject&, const std::vector<Change>& changes) {
          const fb::Daemon& record = *map::find_decoded<fb::Daemon>(records_, key);
          const auto has_other_key = [&](const Change& change) {
            const auto* later = map::find_decoded<fb::Daemon>(change.state->records, key);
            return (later == nullptr ? "" : map::to_view(later->public_key())) != map::to_view(record.public_key());
          };
          if (record.public_key() == nullptr || std::ranges::none_of(changes, has_other_key)) return;
          fb::DaemonT daemon = map::unpack_record(record);
          daemon.version = first_index_;
          daemon.public_key.clear();
          if (std::exchange(daemon.up, false)) daemon.down_since_ms = time_ms;
          daemon.down_reason = fb::DownReason::Replaced;
          add_write(writes_, key, map::encode_record(daemon));
          names_["daemons that have no key until you repeat their replacement or removal"].push_back(
              std::to_string(daemon.id));
        });
  }

  // An entry counts unless a state that had it has lifted or replaced it. Of the others, the last to expire wins.
  void add_fences(std::span<const RecordSet> unrelated_maps) {
    std::map<std::string, fb::BlocklistEntryT> entries;
    std::map<std::string, int64_t> expiry_times_ms;
    const auto add_entry = [&](std::string_view key, const fb::BlocklistEntry& entry, uint64_t version) {
      const auto* restored = map::find_decoded<fb::BlocklistEntry>(records_, key);
      const bool is_restored_current = restored != nullptr && !is_fence_replaced(key, restored->version());
      int64_t& expiry_time_ms =
          expiry_times_ms.try_emplace(std::string(key), is_restored_current ? get_expiry_time_ms(*restored) : INT64_MIN)
              .first->second;
      if (get_expiry_time_ms(entry) <= expiry_time_ms) return;
      expiry_time_ms = get_expiry_time_ms(entry);
      (entries[std::string(key)] = map::unpack_record(entry)).version = version;
    };
    for (const State& survivor : survivors_) {
      visit_tables<fb::BlocklistEntry>(survivor.records, map::kBlocklistPrefix, [&](auto key, auto, const auto& entry) {
        if (!had_restored_map_fence(entry.version()) && !is_fence_replaced(key, entry.version()))
          add_entry(key, entry, entry.version());
      });
    }
    for (const State& state : states_) {
      for (const auto& [key, command_index] : state.repetitions.fences) {
        if (is_repeated_fence_replaced(state.records, key, command_index)) continue;
        add_entry(key, *map::find_decoded<fb::BlocklistEntry>(state.records, key), first_index_);
      }
    }
    for (const UnauditedCommands& commands : unaudited_commands_) {
      visit_tables<fb::BlocklistEntry>(
          *commands.records, map::kBlocklistPrefix, [&](auto key, auto, const auto& entry) {
            if (entry.version() <= commands.range.first && !records_.find_record(key) &&
                !is_repeated_fence_replaced(*commands.records, key, commands.range.second) &&
                !is_fence_lifted_later(commands, key, entry.version()))
              add_entry(key, entry, first_index_);
          });
    }
    for (const RecordSet& records : unrelated_maps) {
      visit_tables<fb::BlocklistEntry>(records, map::kBlocklistPrefix,
                                       [&](auto key, auto, const auto& entry) { add_entry(key, entry, first_index_); });
    }
    for (const auto& [key, entry] : entries) {
      add_write(writes_, key, map::encode_record(entry));
      names_["later blocklist entries"].push_back(key.substr(map::kBlocklistPrefix.size()));
    }
  }

  // Only its owner may lift the fences of an absent client. A cache does not name that owner.
  void keep_fence_owners() {
    RecordSet result = records_;
    apply_writes(result, writes_);
    std::map<uint64_t, const RecordSet*, std::greater<>> newest_records{{source_.command_index, &source_.records}};
    if (cache_range_) newest_records.emplace(cache_range_->second, &records_);
    for (const State& survivor : survivors_) {
      if (survivor.has_published_sections) newest_records[survivor.command_index] = &survivor.records;
    }
    visit_tables<fb::BlocklistEntry>(result, map::kBlocklistPrefix, [&](auto, auto, const fb::BlocklistEntry& entry) {
      const std::string_view name = map::to_view(entry.client());
      if (name.empty() || result.find_record(map::make_client_key(name))) return;
      const std::string key = map::join_parts({map::kFenceOwnerPrefix, name});
      for (const auto& [command_index, records] : newest_records) {
        const auto* client = map::find_decoded<fb::Client>(*records, map::make_client_key(name));
        const auto owner = client != nullptr ? map::to_view(client->owner()) : records->find_record(key);
        if (owner && !owner->empty()) add_write(writes_, key, owner);
        if (owner) return;
      }
    });
  }

  void record_start_states() {
    RecordSet result = records_;
    apply_writes(result, writes_);
    const Tokens result_tokens = group_tokens(result);
    const auto record_subject = [&](const Subject& subject) {
      std::vector<StartState> states = read_start_states(source_.records, subject.start_key);
      const bool is_deleted = subject.read_credential(result, result_tokens).records.empty();
      const uint64_t absence_epoch = subject.read_credential(records_, source_.tokens).records.empty() ? epoch_ : 0;
      for (const RecordSet* records : {&source_.records, &records_}) {
        const Credential credential = read_credential(subject, *records, source_.tokens);
        if (credential.access.empty()) continue;
        states.push_back({source_.command_index, get_version(credential, source_),
                          compute_access_digest(credential.access), is_deleted, absence_epoch});
      }
      if (absence_epoch != 0) add_shared_start_state(subject, states);
      // The cache has a copy of a version whose command it otherwise replaces.
      if (const Credential kept = read_credential(subject, result, result_tokens);
          subject.is_published && contains_index(inputs_.replaced, kept.version) &&
          read_origin(result, subject.origin_key).version < kept.version)
        record_origin(subject, kept);
      if (!states.empty()) add_write(start_state_writes_, subject.start_key, encode_start_states(states));
    };
    for (const auto& [name, token] : source_.tokens) record_subject(make_token_subject(name));
    visit_subjects<fb::Client>(map::kClientPrefix, record_subject);
    visit_subjects<fb::Agent>(map::kAgentPrefix, record_subject);
    visit_subjects<fb::Daemon>(map::kDaemonPrefix, record_subject);
  }

  LaterRestrictions take_restrictions() {
    CacheLineage lineage{.range = {first_index_, first_index_},
                         .earlier_ranges = earlier_ranges_,
                         .surviving_ranges = inputs_.surviving,
                         .earlier_epochs = earlier_epochs_,
                         .final_epochs = final_epochs_};
    lineage.surviving_ranges.merge(earlier_surviving_ranges_);
    LaterRestrictions restrictions{std::move(writes_), {}, std::move(inputs_), std::move(start_state_writes_), lineage};
    for (const auto& [title, names] : names_) {
      if (names.empty()) continue;
      restrictions.descriptions.push_back(
          fmt::format("{} ({}): {}{}", title, names.size(),
                      fmt::join(std::span(names).first(std::min(names.size(), kMaxListedNames)), ", "),
                      names.size() > kMaxListedNames ? ", ..." : ""));
    }
    return restrictions;
  }

 private:
  void set_earlier_epochs(const CacheLineage& cache, const RestoredState& restored) {
    earlier_epochs_ = cache.earlier_epochs;
    if (cache.first_epoch <= epoch_) earlier_epochs_.emplace(cache.first_epoch, epoch_);
    final_epochs_ = cache.final_epochs;
    if (restored.cache_epoch || !restored.has_unsealed_epoch) final_epochs_.insert(epoch_);
  }

  // Finds the commands of the source that a cache of another history lacks.
  void find_replaced_ranges(const std::vector<State>& states) {
    if (!earlier_ranges_) {
      if (try_find_divergence_in_stores(states)) return;
      // A command after the last version that the cache shows may be absent from it, so it counts as absent.
      inputs_.cached.merge(find_shared_ranges(records_, source_.list_published_ranges()));
    }
    inputs_.replaced =
        subtract_ranges(subtract_ranges(source_.lineage.ranges, source_.lineage.inputs.replaced), inputs_.cached);
  }

  // Returns false unless one of `states` is of the cache's history, and shows where that left the source's.
  bool try_find_divergence_in_stores(const std::vector<State>& states) {
    bool is_found = false;
    for (const State& state : states) {
      const uint64_t shared_index = state.find_last_shared_index(source_);
      const IndexRanges cache_ranges{*cache_range_};
      // 0 means that the point of divergence is unknown.
      if (shared_index == 0 || subtract_ranges(cache_ranges, state.lineage.ranges) == cache_ranges) continue;
      is_found = true;
      for (const auto& [first, last] : source_.lineage.ranges) {
        if (last > shared_index) inputs_.replaced.emplace(std::max(first, shared_index + 1), last);
      }
    }
    return is_found;
  }

  void find_unaudited_commands() {
    for (const State& state : states_) {
      if (!state.has_published_sections) continue;
      const IndexRanges kept_ranges = subtract_ranges(state.lineage.ranges, state.lineage.inputs.replaced);
      for (const IndexRange& range :
           subtract_ranges(kept_ranges, {{state.repetitions.unaudited_index + 1, UINT64_MAX - 1}})) {
        if (range.first != 1 && range.first < range.second)
          unaudited_commands_.push_back({&state.records, range, &state});
      }
      // An earlier restore has these commands only from a cache.
      for (const IndexRange& range : state.lineage.inputs.cached) {
        if (range.first != 1 && !contains_index(state.lineage.ranges, range.second) &&
            !contains_index(state.lineage.inputs.surviving, range.second) && !has_store(range, 0))
          unaudited_commands_.push_back({&state.records, range, &state});
      }
    }
    if (cache_range_ && cache_range_->first != 1 && !has_store(*cache_range_, epoch_))
      unaudited_commands_.push_back({&records_, *cache_range_});
  }

  // Whether the source or a surviving store is of the history of `range`, and has reached its end and `epoch`.
  bool has_store(const IndexRange& range, uint64_t epoch) const {
    return std::ranges::any_of(states_, [&](const State& state) {
      return state.has_published_sections && state.epoch >= epoch &&
             subtract_ranges({range}, {*state.lineage.ranges.rbegin()}).empty();
    });
  }

  // Calls `visitor` with the key and the value of each record whose field a history may have repeated, if `result` has
  // another value of the field from before that history.
  template <typename Table>
  void visit_unaudited_conflicts(const RecordSet& result, std::string_view prefix, const auto& read_field,
                                 const auto& visitor) const {
    for (const UnauditedCommands& commands : unaudited_commands_) {
      visit_tables<Table>(*commands.records, prefix, [&](std::string_view key, auto value, const Table& record) {
        if (record.version() > commands.range.first || result.find_record(key) == value) return;
        const Subject subject = make_record_subject<Table>(key);
        uint64_t version = read_credential(subject, result, {}).version;
        if (version == first_index_) version = read_origin(result, subject.origin_key).version;
        if (version < commands.range.first &&
            contradicts_repetition<Table>(result, *commands.records, {std::string(key), commands.range.second},
                                          read_field))
          visitor(std::string(key), record);
      });
    }
  }

  void delete_conflicting_record(RecordSet& result, const std::string& key, std::string_view prefix,
                                 std::string_view kept_title, std::string_view conflicting_title) {
    const std::string name = key.substr(prefix.size());
    std::erase(names_[kept_title], name);
    names_[conflicting_title].push_back(name);
    Writes deletion;
    add_write(deletion, key, std::nullopt);
    apply_writes(result, deletion);
    writes_.MergeFrom(deletion);
  }

  // The cache lacks `subject`. If it replaces the source's version, only a state that both histories had tells a later
  // restore that the cache's history has deleted it. `states` end with the source's.
  void add_shared_start_state(const Subject& subject, std::vector<StartState>& states) {
    if (states.empty() || !contains_index(inputs_.replaced, states.back().version)) return;
    const IndexRanges shared_ranges =
        subtract_ranges(subtract_ranges(source_.lineage.ranges, source_.lineage.inputs.replaced), inputs_.replaced);
    const uint64_t absence_index = find_recreation_index(subject);
    if (shared_ranges.empty() || absence_index > shared_ranges.rbegin()->second ||
        has_cache_started_with(subject, Credential()))
      return;
    if (!shared_credentials_) shared_credentials_.emplace(history_, shared_ranges, find_first_unshared_epoch());
    if (!shared_credentials_->may_contain_key(subject.name, absence_index)) return;
    StartState shared = states.back();
    shared.version = shared_ranges.rbegin()->second;
    if (const auto known = std::ranges::find(states, shared.version, &StartState::version); known != states.end())
      shared.access_digest = known->access_digest;
    states.push_back(std::move(shared));
  }

  // Returns an epoch of the source from which the cache has no writes, or UINT64_MAX.
  uint64_t find_first_unshared_epoch() const {
    const auto next_range = earlier_epochs_.upper_bound({source_.epoch, UINT64_MAX});
    if (next_range == earlier_epochs_.begin()) return UINT64_MAX;
    const uint64_t shared_epoch = std::prev(next_range)->second;
    // Otherwise, the cache may also descend from unsealed commands of the next epoch.
    return final_epochs_.contains(shared_epoch) ? shared_epoch + 1 : shared_epoch + 2;
  }

  void add_input(const State& state) {
    const Lineage lineage = read_lineage(state.records, state.command_index);
    for (const IndexRanges& ranges : {lineage.ranges, lineage.inputs.cached, lineage.inputs.surviving})
      inputs_.surviving.insert(ranges.begin(), ranges.end());
  }

  // A copy is as old as its origin, although a restore gave it a later version.
  Credential read_credential(const Subject& subject, const RecordSet& records, const Tokens& tokens) const {
    Credential credential = subject.read_credential(records, tokens);
    const auto apply_origin = [&](const State& state) {
      const Origin origin = read_origin(state.records, subject.origin_key);
      if (credential.version != 0 && origin.copy_version == credential.version) credential.version = origin.version;
    };
    apply_origin(source_);
    std::ranges::for_each(survivors_, apply_origin);
    return credential;
  }

  Credential read_credential(const Subject& subject, const State& state) const {
    return read_credential(subject, state.records, state.tokens);
  }

  bool had_version(const State& state, const Subject& subject, uint64_t version) const {
    return (subject.is_published ? state.had_published_version(version) || had_cached_copy(state, subject, version)
                                 : contains_index(state.lineage.ranges, version)) ||
           read_origin(state.records, subject.origin_key).version >= version;
  }

  // A cache has the copies that an earlier restore made from a survivor, but not their origins.
  bool had_cached_copy(const State& state, const Subject& subject, uint64_t version) const {
    if (state.lineage.inputs.cached.empty() || contains_index(state.lineage.inputs.replaced, version)) return false;
    const auto has_origin = [&](const State& other) {
      const Origin origin = read_origin(other.records, subject.origin_key);
      return origin.version == version && contains_index(state.lineage.inputs.cached, origin.copy_version);
    };
    return has_origin(source_) || std::ranges::any_of(survivors_, has_origin) ||
           std::ranges::any_of(read_start_states(state.records, subject.start_key),
                               [&](const StartState& start) { return start.version == version; });
  }

  // A deletion and a repair leave no version, so they count as the last command of `state`.
  static uint64_t get_version(const Credential& credential, const State& state) {
    return credential.version == 0 ? uint64_t{state.command_index} : credential.version;
  }

  bool had_source_credential(const State& survivor, const Subject& subject, const Credential& credential) const {
    if (credential.records.empty()) return false;
    return had_source_version(survivor, subject, get_version(credential, source_)) ||
           (find_divergence_index(source_.records, survivor.records) == UINT64_MAX &&
            survivor.chosen_index >= source_.command_index);
  }

  bool had_source_version(const State& survivor, const Subject& subject, uint64_t version) const {
    if (subject.is_published && contains_index(survivor.lineage.inputs.replaced, version))
      return had_version(survivor, subject, version);
    // A version from a survivor or a cache is of another branch, however low it is.
    const bool is_copied = !contains_index(source_.lineage.ranges, version) &&
                           (version >= source_.lineage.unrecorded_input_end ||
                            read_origin(source_.records, subject.origin_key).version == version);
    if (!is_copied && version <= survivor.find_last_shared_index(source_)) return true;
    // With a slow clock, another branch may have used the source's indexes for other commands.
    if (contains_index(source_.lineage.ranges, version)) {
      return (subject.is_published && (contains_index(survivor.lineage.inputs.cached, version) ||
                                       had_cached_copy(survivor, subject, version))) ||
             read_origin(survivor.records, subject.origin_key).version == version;
    }
    return had_version(survivor, subject, version);
  }

  // Whether the restored state descends from the command `version`, or from a restore that read it.
  bool includes_version(const Subject& subject, uint64_t version) const {
    const auto has_read_version = [&](const State& state) {
      return had_version(state, subject, version) || contains_index(state.lineage.inputs.surviving, version);
    };
    if (has_read_version(source_) || (subject.is_published && contains_index(earlier_surviving_ranges_, version)))
      return true;
    if (!subject.is_published || !cache_range_) return false;
    return contains_index(inputs_.cached, version) || std::ranges::any_of(survivors_, [&](const State& state) {
             return contains_index(state.lineage.ranges, cache_range_->second) && has_read_version(state);
           });
  }

  // Returns the first index of the last history that started without `subject`, if a command of the source's lineage
  // has created it since, or else 0. Every lower version is that of an earlier credential with the same name.
  uint64_t find_recreation_index(const Subject& subject) const {
    const std::vector<StartState> states = read_start_states(source_.records, subject.start_key);
    uint64_t recreation_index = 0;
    uint64_t source_index = 0;
    for (const IndexRange& range : source_.lineage.ranges) {
      const auto is_inherited = [&](const StartState& state) {
        return !state.is_deleted && state.source_index >= source_index &&
               (state.version < range.first || !contains_index(source_.lineage.ranges, state.version));
      };
      if (range.first > source_.lineage.unrecorded_input_end && std::ranges::none_of(states, is_inherited))
        recreation_index = range.first;
      source_index = range.second;
    }
    return recreation_index;
  }

  // Returns the newest known state of `subject` that both the source and `survivor` had.
  std::optional<StartState> find_shared_state(const State& survivor, const Subject& subject,
                                              const Credential& in_source) const {
    if (had_source_credential(survivor, subject, in_source))
      return StartState{.access_digest = compute_access_digest(in_source.access)};
    const uint64_t divergence_index = find_divergence_index(source_.records, survivor.records);
    std::optional<StartState> shared;
    const auto add_state = [&](const StartState& state) {
      // The credential of an earlier restore may have been deleted before the divergence.
      if (state.source_index >= divergence_index && (!shared || state.version > shared->version)) shared = state;
    };
    // The source's credential was created after each of these had ended.
    std::set<uint64_t> deleted_versions;
    for (const StartState& state : read_start_states(source_.records, subject.start_key)) {
      if (state.is_deleted && !in_source.records.empty()) deleted_versions.insert(state.version);
      if (!state.is_deleted && had_source_version(survivor, subject, state.version)) add_state(state);
    }
    const uint64_t recreation_index = in_source.records.empty() || cache_range_ ? 0 : find_recreation_index(subject);
    for (const StartState& state : read_start_states(survivor.records, subject.start_key)) {
      // The survivor's withdrawal still applies to a recreation with the same access.
      if (state.version < recreation_index && state.access_digest != compute_access_digest(in_source.access)) continue;
      const bool is_replaced = subject.is_published && contains_index(survivor.lineage.inputs.replaced, state.version);
      if (state.is_deleted && deleted_versions.contains(state.version) && !cache_range_) continue;
      if (!is_replaced && had_version(source_, subject, state.version)) add_state(state);
    }
    return shared;
  }

  // If release 0.4 or earlier made the branch, nothing shows whether `survivor` has withdrawn `subject` or never had
  // it.
  void report_unrecorded_start(const State& survivor, const Subject& subject) {
    const uint64_t divergence_index = find_divergence_index(source_.records, survivor.records);
    if (std::max(source_.lineage.unrecorded_input_end, survivor.lineage.unrecorded_input_end) <= divergence_index)
      return;
    // Every member that took part in that restore has archived its store.
    if (survivor.path.filename() == "store" && source_.lineage.unrecorded_input_end > divergence_index) {
      throw std::runtime_error(fmt::format(
          "the store {} may have withdrawn {}, which changed after a restore by release 0.4 or earlier; restore from "
          "the backup that that restore used, or move the store away to restore without its revocations",
          survivor.path.string(), subject.name));
    }
    auto& names =
        names_["credentials to review, which the other branch of a restore by release 0.4 may have withdrawn"];
    if (names.empty() || names.back() != subject.name) names.push_back(subject.name);
  }

  // Whether `survivor` lacks `subject` because it left a history before that created the source's copy of it.
  bool has_branched_before_creation(const State& survivor, const Subject& subject, const Credential& in_source) const {
    const uint64_t origin_version = read_origin(source_.records, subject.origin_key).version;
    if (in_source.version < origin_version || survivor.lineage.unrecorded_input_end != 0) return false;
    const std::vector<StartState> states = read_start_states(survivor.records, subject.start_key);
    return std::ranges::any_of(survivor.lineage.ranges, [&](const IndexRange& range) {
      const auto has_both_indexes = [&](const IndexRange& input) {
        return input.first <= range.second && range.second < origin_version && origin_version <= input.second;
      };
      return std::ranges::any_of(source_.lineage.inputs.surviving, has_both_indexes) &&
             std::ranges::all_of(states, [&](const StartState& state) { return state.source_index < range.second; });
    });
  }

  // Whether `survivor` started from a cache without `subject`, and a successor of that cache has created `restored`.
  bool has_cache_before_creation(const State& survivor, const Subject& subject, const Credential& restored) const {
    const std::vector<StartState> states = read_start_states(survivor.records, subject.start_key);
    const auto last_state = std::ranges::max_element(states, {}, &StartState::source_index);
    if (last_state == states.end() || !contains_index(earlier_epochs_, last_state->absence_epoch)) return false;
    // A store that only the survivor's restore has read may have shown a second deletion.
    return std::ranges::all_of(survivor.lineage.inputs.surviving, [&](const IndexRange& input) {
      const auto has_input = [&](const State& state) { return contains_index(state.lineage.ranges, input.second); };
      return !contains_index({input}, restored.version) || has_input(source_) ||
             std::ranges::any_of(survivors_, has_input);
    });
  }

  // Whether a restore of `survivor` replaced the source's state of `subject` with a cache's, and `credential`, the
  // survivor's state, has other access. A cache without `subject` proves nothing, because it may never have had it.
  bool has_replaced_source_state(const State& survivor, const Subject& subject, const Credential& credential,
                                 const Credential& in_source) const {
    if (in_source.records.empty() || credential.access == in_source.access) return false;
    const IndexRanges& replaced = survivor.lineage.inputs.replaced;
    std::vector<StartState> states = read_start_states(survivor.records, subject.start_key);
    std::erase_if(states, [&](const StartState& state) { return !contains_index(replaced, state.version); });
    const auto last_state = std::ranges::max_element(states, {}, &StartState::source_index);
    if (last_state == states.end() || last_state->absence_epoch != 0 ||
        last_state->source_index < find_divergence_index(source_.records, survivor.records))
      return false;
    return contains_index(replaced, in_source.version) ||
           (had_version(source_, subject, last_state->version) &&
            last_state->version >= find_recreation_index(subject) &&
            last_state->access_digest != compute_access_digest(credential.access));
  }

  // `survivor` never had `restored`. Returns its change of access since the last state that they shared, if any.
  std::optional<Change> find_branch_change(const State& survivor, const Subject& subject, const Credential& restored,
                                           const Credential& in_source) {
    const Credential credential = read_credential(subject, survivor);
    const uint64_t version = get_version(credential, survivor);
    if (credential.access == restored.access || includes_version(subject, version)) return std::nullopt;
    // A cache may have replaced the copy with an earlier credential.
    const bool may_be_cached = subject.is_published && (cache_range_ || !source_.lineage.inputs.replaced.empty());
    if (credential.records.empty() && !may_be_cached && has_branched_before_creation(survivor, subject, in_source))
      return std::nullopt;
    const auto shared = find_shared_state(survivor, subject, in_source);
    // The survivor's restore read the cached credential without keeping it, and a command has replaced it since.
    if (!shared && in_source.records.empty() && credential.version > restored.version &&
        contains_index(survivor.lineage.inputs.surviving, restored.version))
      return Change{&survivor, credential, /*is_concurrent=*/true};
    if (!shared) report_unrecorded_start(survivor, subject);
    if (!shared || compute_access_digest(credential.access) == shared->access_digest) return std::nullopt;
    const bool is_concurrent = compute_access_digest(restored.access) != shared->access_digest;
    return Change{&survivor, credential, is_concurrent,
                  is_concurrent && !credential.records.empty() && version < restored.version};
  }

  // A survivor that started with another branch's cache lacks the restored state, but may have withdrawn a change.
  void add_withdrawals(const Subject& subject, std::vector<Change>& changes) const {
    for (const State& survivor : survivors_) {
      if (!survivor.has_published_sections || survivor.lineage.inputs.cached.empty() ||
          std::ranges::count(changes, &survivor, &Change::state) > 0)
        continue;
      const Credential credential = read_credential(subject, survivor);
      const uint64_t version = get_version(credential, survivor);
      const std::vector<StartState> states = read_start_states(survivor.records, subject.start_key);
      const auto withdrawn = std::ranges::find_if(changes, [&](const Change& change) {
        const Credential& other = change.credential;
        return !change.is_outdated && other.version < version && other.access != credential.access &&
               std::ranges::count(states, compute_access_digest(other.access), &StartState::access_digest) > 0;
      });
      if (withdrawn != changes.end()) *withdrawn = {&survivor, credential, withdrawn->is_concurrent};
    }
  }

  // Adds the changes of the survivors that share no version with the source, because a cache replaced it.
  void add_cached_changes(const Subject& subject, const Credential& restored, const Credential& in_source,
                          std::vector<Change>& changes) const {
    for (const State& survivor : survivors_) {
      if (!subject.is_published || !survivor.has_published_sections || survivor.lineage.inputs.replaced.empty() ||
          std::ranges::count(changes, &survivor, &Change::state) > 0)
        continue;
      const Credential credential = read_credential(subject, survivor);
      const uint64_t version = get_version(credential, survivor);
      if (credential.access == restored.access || includes_version(subject, version) ||
          !has_replaced_source_state(survivor, subject, credential, in_source) ||
          has_cache_before_creation(survivor, subject, restored) || find_shared_state(survivor, subject, in_source))
        continue;
      const bool is_outdated = !credential.records.empty() && version < restored.version;
      changes.push_back({&survivor, credential, /*is_concurrent=*/true, is_outdated});
    }
  }

  void read_withdrawals(const store::History& history) {
    unread_ranges_ = subtract_ranges(inputs_.replaced, earlier_surviving_ranges_);
    withdrawals_ = find_audited_withdrawals(history, unread_ranges_);
    // The trail lacks the commands that the source has from an earlier restore's cache.
    if (!subtract_ranges(subtract_ranges(source_.lineage.inputs.cached, inputs_.cached), earlier_surviving_ranges_)
             .empty())
      withdrawals_.has_all_record_keys = withdrawals_.has_all_agent_keys = false;
  }

  // Whether a restore of the source's lineage that the cache lacks started with other access than `in_source`.
  bool has_changed_since_unread_restore(const Subject& subject, const Credential& in_source) const {
    std::vector<StartState> states = read_start_states(source_.records, subject.start_key);
    std::erase_if(states, [&](const StartState& state) {
      const auto next_range = source_.lineage.ranges.upper_bound({state.source_index, UINT64_MAX});
      return next_range == source_.lineage.ranges.end() || !contains_index(unread_ranges_, next_range->first);
    });
    uint64_t shared_version = 0;
    for (const StartState& state : states) {
      if (contains_index(inputs_.cached, state.version)) shared_version = std::max(shared_version, state.version);
    }
    return std::ranges::any_of(states, [&](const StartState& state) {
      return state.version >= shared_version && state.access_digest != compute_access_digest(in_source.access);
    });
  }

  // Whether a store of the cache's history shows that it never started with other access than `in_source`.
  bool has_cache_started_with(const Subject& subject, const Credential& in_source) const {
    return std::ranges::any_of(states_, [&](const State& state) {
      if (!state.has_published_sections || state.lineage.unrecorded_input_end != 0 ||
          state.lineage.ranges.rbegin()->first != cache_range_->first)
        return false;
      const std::vector<StartState> states = read_start_states(state.records, subject.start_key);
      if (states.empty()) return in_source.records.empty();
      return std::ranges::all_of(states, [&](const StartState& start) {
        return start.access_digest == compute_access_digest(in_source.access);
      });
    });
  }

  // Returns the source's change if a command that a preferred cache lacks has, or may have, withdrawn access.
  std::optional<Change> find_source_withdrawal(const Subject& subject, const Credential& restored,
                                               const Credential& in_source) const {
    if (unread_ranges_.empty() || !subject.is_published || in_source.access == restored.access) return std::nullopt;
    Change change{&source_, in_source, /*is_concurrent=*/true};
    const std::string& key = restored.records.begin()->first;
    if (!in_source.records.empty()) {
      const uint64_t version = get_version(in_source, source_);
      if (contains_index(inputs_.cached, version) || contains_index(earlier_surviving_ranges_, version) ||
          (!earlier_ranges_ && !contains_index(unread_ranges_, version)))
        return std::nullopt;
      // Each version of a client is a change of access.
      if (key.starts_with(map::kClientPrefix)) return change;
      // An agent keeps the cache's key, unless the source had that key and has replaced it. A newer version proves
      // nothing, because it may be a change of the rack.
      if (key.starts_with(map::kAgentPrefix)) {
        if (withdrawals_.agent_keys.contains({key, encode_base64(restored.access)}) ||
            std::ranges::count(read_start_states(source_.records, subject.start_key),
                               compute_access_digest(restored.access), &StartState::access_digest) > 0)
          return change;
        if (withdrawals_.has_all_agent_keys || has_cache_started_with(subject, in_source)) return std::nullopt;
        return Change{&source_, Credential(), /*is_concurrent=*/true};
      }
    }
    if (withdrawals_.record_keys.contains(key) || has_changed_since_unread_restore(subject, in_source) ||
        (!withdrawals_.has_all_record_keys && !has_cache_started_with(subject, in_source)))
      return change;
    return std::nullopt;
  }

  // The change of a state that descends from the source supersedes the source's.
  void add_source_withdrawal(const Subject& subject, const Credential& restored, const Credential& in_source,
                             std::vector<Change>& changes) const {
    auto withdrawal = find_source_withdrawal(subject, restored, in_source);
    if (!withdrawal) return;
    bool is_superseded = false;
    for (Change& change : changes) {
      if (!change.state->descends_from(source_)) continue;
      change.is_outdated = false;
      is_superseded = true;
    }
    if (!is_superseded) changes.push_back(std::move(*withdrawal));
  }

  // Returns the changes of the survivors that had `subject`, without those that the restored state or another one has
  // superseded. A deletion is first, and otherwise the newest. In any other survivor, an absence is no revocation.
  std::vector<Change> list_changes(const Subject& subject) {
    const Credential restored = read_credential(subject, records_, source_.tokens);
    const Credential in_source = read_credential(subject, source_);
    std::vector<Change> changes;
    for (const State& survivor : survivors_) {
      if (subject.is_published && !survivor.has_published_sections) continue;
      Credential credential = read_credential(subject, survivor);
      const bool has_same_version = subject.is_published && credential.version == restored.version;
      if (credential.records == restored.records || (has_same_version && restored.version != 0)) continue;
      const bool had_restored = restored.records == in_source.records
                                    ? had_source_credential(survivor, subject, in_source)
                                    : contains_index(survivor.lineage.ranges, cache_range_->second) ||
                                          (restored.version != 0 && had_version(survivor, subject, restored.version));
      if (!had_restored && has_cache_before_creation(survivor, subject, restored)) continue;
      // A history that had an earlier state of it has deleted it, and has outlived the restored state.
      const bool is_later_deletion = credential.records.empty() && survivor.chosen_index > restored.version &&
                                     had_source_credential(survivor, subject, in_source);
      if (had_restored || is_later_deletion) {
        changes.push_back({&survivor, std::move(credential)});
      } else if (auto change = find_branch_change(survivor, subject, restored, in_source)) {
        changes.push_back(std::move(*change));
      }
    }
    if (subject.is_published && !changes.empty()) add_withdrawals(subject, changes);
    add_cached_changes(subject, restored, in_source, changes);
    add_source_withdrawal(subject, restored, in_source, changes);
    std::vector<Change> current_changes;
    std::ranges::copy_if(changes, std::back_inserter(current_changes), [&](const Change& change) {
      const uint64_t version = change.credential.version;
      return version == 0 || std::ranges::none_of(changes, [&](const Change& other) {
               return other.credential.version > version && had_version(*other.state, subject, version);
             });
    });
    std::ranges::sort(current_changes, std::greater(), [](const Change& change) {
      return std::tuple(change.credential.records.empty(), get_version(change.credential, *change.state),
                        change.state->lineage.inputs.surviving.empty());
    });
    // Of an original and its copies, only the first remains.
    const auto copies =
        std::ranges::unique(current_changes, {}, [](const Change& change) { return change.credential.version; });
    current_changes.erase(copies.begin(), copies.end());
    return current_changes;
  }

  // Calls `visitor` with the key, the subject and the changes of each published record that a survivor has changed.
  template <typename Table>
  void visit_changes(std::string_view prefix, const auto& visitor) {
    visit_tables<Table>(records_, prefix, [&](std::string_view key, std::string_view, const Table&) {
      const Subject subject = make_record_subject<Table>(key);
      if (const std::vector<Change> changes = list_changes(subject); !changes.empty()) visitor(key, subject, changes);
    });
  }

  // Visits each subject that the source or the cache has.
  template <typename Table>
  void visit_subjects(std::string_view prefix, const auto& visitor) const {
    visit_tables<Table>(records_, prefix,
                        [&](auto key, auto, const Table&) { visitor(make_record_subject<Table>(key)); });
    visit_tables<Table>(source_.records, prefix, [&](auto key, auto, const Table&) {
      if (!records_.find_record(key)) visitor(make_record_subject<Table>(key));
    });
  }

  void record_origin(const Subject& subject, const Credential& credential) {
    if (credential.version == 0) return;
    const nlohmann::json origin{{"version", credential.version}, {"copy_version", uint64_t{first_index_}}};
    add_write(writes_, subject.origin_key, origin.dump());
  }

  static bool had_fence(const State& state, uint64_t version) {
    return state.had_published_version(version) || contains_index(state.lineage.inputs.surviving, version);
  }

  bool had_restored_map_fence(uint64_t version) const {
    if (contains_index(inputs_.cached, version)) return true;
    return continues_source_ && (had_fence(source_, version) || version < source_.lineage.unrecorded_input_end);
  }

  bool is_fence_replaced(std::string_view key, uint64_t version) const {
    return std::ranges::any_of(survivors_, [&](const State& survivor) {
      const auto* entry = map::find_decoded<fb::BlocklistEntry>(survivor.records, key);
      return survivor.has_published_sections && (entry == nullptr || entry->version() != version) &&
             had_fence(survivor, version);
    });
  }

  // Whether `records_` descend from the command, or from a restore that read it.
  bool had_restored_map_command(uint64_t command_index) const {
    return had_restored_map_fence(command_index) || contains_index(earlier_surviving_ranges_, command_index);
  }

  // Whether `result` has another value of a field that `repeating_map` has repeated, and no state with that value had
  // the command.
  template <typename Table>
  bool contradicts_repetition(const RecordSet& result, const RecordSet& repeating_map,
                              const RepeatedRestrictions::CommandIndexes::value_type& repetition,
                              const auto& read_field) const {
    const auto* record = map::find_decoded<Table>(result, repetition.first);
    const auto has_result_field = [&](const RecordSet& records) {
      const auto* other = map::find_decoded<Table>(records, repetition.first);
      return other != nullptr && read_field(map::unpack_record(*other)) == read_field(map::unpack_record(*record));
    };
    const auto has_replaced_field = [&](const State& other) {
      return had_fence(other, repetition.second) && has_result_field(other.records);
    };
    return record != nullptr && !has_result_field(repeating_map) && std::ranges::none_of(states_, has_replaced_field) &&
           !(had_restored_map_command(repetition.second) && has_result_field(records_));
  }

  // Whether a state that had the repetition `command_index` has lifted or replaced the entry `key` of `repeating_map`.
  bool is_repeated_fence_replaced(const RecordSet& repeating_map, std::string_view key, uint64_t command_index) const {
    const auto has_other_entry = [&](const RecordSet& records) {
      return records.find_record(key) != repeating_map.find_record(key);
    };
    return (had_restored_map_command(command_index) && has_other_entry(records_)) ||
           std::ranges::any_of(states_, [&](const State& other) {
             return other.has_published_sections && had_fence(other, command_index) && has_other_entry(other.records);
           });
  }

  // Whether a command after `commands` has lifted their entry `key` of `version`. Without an audit trail, that follows
  // if a state had the entry, and differs from theirs only by later commands. A cache's last command is unknown.
  bool is_fence_lifted_later(const UnauditedCommands& commands, std::string_view key, uint64_t version) const {
    return std::ranges::any_of(states_, [&](const State& other) {
      if (!other.has_published_sections || other.records.find_record(key)) return false;
      const auto removal = other.repetitions.lifted_fences.find(std::string(key));
      if (removal != other.repetitions.lifted_fences.end() && removal->second > commands.range.second) return true;
      if (commands.state == nullptr || other.lineage.unrecorded_input_end != 0 ||
          other.lineage.inputs.cached != commands.state->lineage.inputs.cached || !other.had_published_version(version))
        return false;
      const IndexRanges own_ranges =
          subtract_ranges(other.list_published_ranges(), commands.state->list_published_ranges());
      return !own_ranges.empty() && own_ranges.begin()->first > commands.range.second;
    });
  }

  const State source_;
  const RecordSet& records_;
  const store::History& history_;  // Of `source_`.
  const uint64_t epoch_;           // Of `records_`.
  const uint64_t first_index_;
  IndexRanges earlier_epochs_;            // Those from which `records_` are known to descend.
  std::set<uint64_t> final_epochs_;       // As in CacheLineage.
  IndexRanges earlier_surviving_ranges_;  // What the restores from which `records_` descend have read.
  std::optional<IndexRange> cache_range_;
  std::optional<IndexRanges> earlier_ranges_;  // The commands from which `records_` descend, if all are known.
  bool continues_source_ = true;               // False if the cache is of another history than the source.
  std::vector<State> survivors_;
  std::vector<State> states_;  // Also the source, and the survivors that have a successor.
  RestoreInputs inputs_;
  IndexRanges unread_ranges_;       // The source's commands that neither the cache nor one of its restores had.
  AuditedWithdrawals withdrawals_;  // Among `unread_ranges_`.
  std::vector<UnauditedCommands> unaudited_commands_;
  std::optional<SharedCredentials> shared_credentials_;  // Read at the first use.
  Writes writes_;
  Writes start_state_writes_;
  std::map<std::string_view, std::vector<std::string>> names_;  // By what happened to them.
};

}  // namespace

LaterRestrictions find_later_restrictions(const RestoredState& restored, std::span<const SurvivingRecords> survivors,
                                          std::span<const RecordSet> unrelated_maps, CommandIndex first_index,
                                          int64_t time_ms) {
  RestrictionFinder finder(restored, survivors, first_index);
  finder.restrict_tokens();
  finder.restrict_clients();
  finder.revoke_conflicting_clients();
  finder.restrict_agents();
  finder.keep_repeated_agent_keys();
  finder.restrict_daemons(time_ms);
  finder.add_fences(unrelated_maps);
  finder.keep_fence_owners();
  finder.record_start_states();
  return finder.take_restrictions();
}

}  // namespace clustermap::server

#include "clustermap-sim/checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "clustermap-sim/control_protocol.h"
#include "clustermap-sim/workload.h"
#include "map/keys.h"
#include "map/record_codec.h"

namespace clustermap::sim {
namespace {

using enum Effect::Operation;

std::vector<const Command*> sort_by_log_index(const Commands& commands) {
  std::vector<const Command*> sorted;
  sorted.reserve(commands.size());
  for (const Command& command : commands) sorted.push_back(&command);
  std::ranges::sort(sorted, {}, [](const Command* command) { return command->outcome.log_index; });
  return sorted;
}

// Which records exist after the commands so far.
class PresenceModel {
 public:
  explicit PresenceModel(const RecordReader& initial_records) : initial_records_(initial_records) {}

  CommandStatus predict_status(const Command& command) const {
    if (command.expectation == Expectation::kRefused || command.expectation == Expectation::kFaultBeforeCommit) {
      return CommandStatus::kRefused;
    }
    const bool is_applicable = std::ranges::all_of(command.effects, [this](const Effect& effect) {
      return effect.operation == kPut || is_present(effect.key) == (effect.operation == kDelete);
    });
    return command.expectation == Expectation::kValid && is_applicable ? CommandStatus::kApplied
                                                                       : CommandStatus::kRejected;
  }

  void apply_command(const Command& command) {
    for (const Effect& effect : command.effects) changed_records_[effect.key] = effect.operation != kDelete;
  }

 private:
  bool is_present(std::string_view key) const {
    const auto entry = changed_records_.find(key);
    return entry == changed_records_.end() ? initial_records_.find_record(key).has_value() : entry->second;
  }

  const RecordReader& initial_records_;
  std::unordered_map<std::string_view, bool> changed_records_;
};

void check_status(const Command& command, CommandStatus expected_status, Violations& violations) {
  const Outcome& outcome = command.outcome;
  const bool expects_fault =
      command.expectation == Expectation::kFaultBeforeCommit || command.expectation == Expectation::kFaultAfterCommit;
  if (outcome.status == CommandStatus::kUnknown) {
    add_violation(violations, "unknown_resolves", describe_command(command));
  } else if (!outcome.is_unavailable &&
             (outcome.status != expected_status || expects_fault != (outcome.error_code == "fault"))) {
    add_violation(violations, "expected_status",
                  fmt::format("expected {} {} a fault, but {}", kStatusNames[static_cast<size_t>(expected_status)],
                              expects_fault ? "with" : "without", describe_command(command)));
  }
}

// Compares each epoch with the newest applied command on every record that the epoch or its commands change.
class EffectChecker {
 public:
  EffectChecker(const Commands& commands, const RecordReader& initial_records, Violations& violations)
      : commands_(sort_by_log_index(commands)), violations_(violations) {
    for (const Command& command : commands) {
      if (!command.is_applied()) expect_initial_records(command, initial_records);
    }
    std::erase_if(commands_, [](const Command* command) { return !command->is_applied(); });
  }

  void check_epoch(const EpochTransition& transition) {
    for (const std::string_view key : advance_to_epoch(transition.epoch)) check_record(transition, key);
    transition.visit_changed_keys({}, [&](std::string_view key) {
      check_record(transition, key);
      if (key.find(kForbiddenName) == std::string_view::npos) return;
      add_violation(violations_, "failed_command_writes_nothing",
                    fmt::format("epoch {} holds the record '{}'", transition.epoch, key));
    });
  }

  void check_all_published() {
    if (next_index_ == commands_.size()) return;
    add_violation(violations_, "applied_in_map",
                  "no epoch was published although " + describe_command(*commands_[next_index_]));
  }

 private:
  struct Write {
    const Command* command;
    const Effect* effect;
  };

  // The records of a failed command keep their initial values until another command is applied to them.
  void expect_initial_records(const Command& command, const RecordReader& initial_records) {
    for (const Effect& effect : command.effects) {
      const auto value = initial_records.find_record(effect.key);
      initial_effects_.push_back(value ? Effect{kPut, effect.key, read_marker(effect.key, *value)}
                                       : Effect{kDelete, effect.key});
      newest_writes_[effect.key] = {&command, &initial_effects_.back()};
    }
  }

  // Returns the keys that the commands up to `epoch` write.
  std::set<std::string_view> advance_to_epoch(EpochNumber epoch) {
    std::set<std::string_view> keys;
    for (; next_index_ < commands_.size() && commands_[next_index_]->outcome.epoch <= epoch; ++next_index_) {
      for (const Effect& effect : commands_[next_index_]->effects) {
        if (effect.key.starts_with(kUnpublishedPrefix)) continue;
        newest_writes_[effect.key] = {commands_[next_index_], &effect};
        keys.insert(effect.key);
      }
    }
    return keys;
  }

  void check_record(const EpochTransition& transition, std::string_view key) {
    const auto entry = newest_writes_.find(key);
    if (entry == newest_writes_.end()) return;
    const auto [command, effect] = entry->second;
    const std::optional<std::string_view> value = transition.records.find_record(key);
    const bool has_expected_marker = !value || !effect->marker || effect->marker == read_marker(key, *value);
    if (value.has_value() == (effect->operation != kDelete) && has_expected_marker) return;
    add_violation(violations_, command->is_applied() ? "applied_in_map" : "failed_command_writes_nothing",
                  fmt::format("record '{}' of epoch {} contradicts its newest command; {}", key, transition.epoch,
                              describe_command(*command)));
    newest_writes_.erase(entry);
  }

  std::vector<const Command*> commands_;
  size_t next_index_ = 0;
  std::deque<Effect> initial_effects_;
  std::unordered_map<std::string_view, Write> newest_writes_;
  Violations& violations_;
};

}  // namespace

void check_outcomes(const Commands& commands, const RecordReader& initial_records, Violations& violations) {
  PresenceModel model(initial_records);
  CommandIndex previous_index = 0;
  EpochNumber previous_epoch = 0;
  for (const Command* command : sort_by_log_index(commands)) {
    const Outcome& outcome = command->outcome;
    check_status(*command, model.predict_status(*command), violations);
    if (!command->is_applied() && outcome.status != CommandStatus::kRejected) continue;
    if (outcome.log_index <= previous_index || (command->is_applied() && outcome.epoch < previous_epoch)) {
      add_violation(violations, "log_order",
                    fmt::format("after log_index {} and epoch {}, {}", previous_index, previous_epoch,
                                describe_command(*command)));
    }
    previous_index = outcome.log_index;
    if (!command->is_applied()) continue;
    previous_epoch = outcome.epoch;
    model.apply_command(*command);
  }
  const auto is_unavailable = [](const Command& command) { return command.outcome.is_unavailable; };
  if (!commands.empty() && std::ranges::all_of(commands, is_unavailable)) {
    add_violation(violations, "progress", "the service was never available; " + describe_command(commands.back()));
  }
}

void check_effects(const Commands& commands, const History& history, Violations& violations) {
  const EpochState& initial_state = history.front().state;
  EffectChecker checker(commands, initial_state.records, violations);
  // A command that changes nothing may name the initial epoch.
  checker.check_epoch({initial_state.epoch, initial_state.records, initial_state.records, nullptr});
  replay_history(history, [&](const EpochTransition& transition) { checker.check_epoch(transition); });
  checker.check_all_published();
}

LivenessChanges find_liveness_changes(const History& history, DaemonId daemon_count) {
  LivenessChanges changes;
  replay_history(history, [&](const EpochTransition& transition) {
    transition.visit_changed_keys(map::kDaemonPrefix, [&](std::string_view key) {
      const auto* before = map::find_decoded<fb::Daemon>(transition.previous_records, key);
      const auto* after = map::find_decoded<fb::Daemon>(transition.records, key);
      if (before == nullptr || after == nullptr || after->id() >= daemon_count) return;
      const bool has_booted = after->up_from_epoch() != before->up_from_epoch();
      if (before->up() && (!after->up() || has_booted)) changes.downs.emplace(after->id(), transition.epoch);
      if (has_booted) changes.boots.emplace(after->id(), transition.epoch);
    });
  });
  return changes;
}

void check_down_daemons(const LivenessChanges& changes, const std::set<DaemonId>& failed_ids, Violations& violations) {
  for (const auto& [id, epoch] : changes.downs) {
    if (failed_ids.contains(id)) continue;
    add_violation(violations, "exactly_failed_down", fmt::format("running daemon {} went down in epoch {}", id, epoch));
  }
  for (const DaemonId id : failed_ids) {
    if (changes.downs.count(id) == 1) continue;
    add_violation(violations, "exactly_failed_down",
                  fmt::format("failed daemon {} went down {} times", id, changes.downs.count(id)));
  }
}

}  // namespace clustermap::sim

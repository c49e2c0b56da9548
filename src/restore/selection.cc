#include "restore/selection.h"

#include <fmt/ranges.h>

#include "base/check.h"
#include "protocol/generation_records.h"

namespace clustermap::restore {
namespace {

using Inputs = std::vector<const Input*>;

Generation get_generation(const Input& input) { return read_generation(input.chosen.records); }

// A store with unsealed writes follows a cache of its last sealed epoch, and precedes one of the next.
std::pair<EpochNumber, CommandIndex> get_order(const Input* input) {
  return {input->chosen.epoch, input->chosen.command_index};
}

Error make_decision_error(const char* option, std::string message) {
  return {ErrorCode::kFailedPrecondition, std::move(message), option};
}

std::string describe_inputs(const Inputs& inputs) {
  std::string text;
  for (const Input* input : inputs) {
    const uint64_t number = get_generation(*input).number;
    text +=
        fmt::format("\n  {}: {}, epoch {}{}", input->name,
                    number == 0 ? "release 0.5 or earlier" : fmt::format("generation {}", number),
                    uint64_t{input->chosen.epoch}, is_restoring(input->chosen.records) ? ", unfinished restore" : "");
  }
  return text;
}

// Omits each archive that the restore of a later generation has superseded, so that it needs no second decision.
Inputs list_current_inputs(const Evidence& evidence) {
  uint64_t highest_number = 0;
  for (const Input& input : evidence.inputs) highest_number = std::max(highest_number, get_generation(input).number);
  Inputs inputs;
  for (const Input& input : evidence.inputs) {
    if (!input.is_archive || get_generation(input).number == highest_number) inputs.push_back(&input);
  }
  return inputs;
}

// Returns inputs whose chosen states are totally ordered.
Result<Inputs> list_candidates(const Evidence& evidence, const Decisions& decisions) {
  const Inputs current = list_current_inputs(evidence);
  const Input& named = decisions.source_index ? evidence.inputs.at(*decisions.source_index) : *current.front();
  const Generation generation = get_generation(named);
  const auto is_comparable = [&](const Input* input) {
    return input == &named || (generation && get_generation(*input) == generation);
  };
  if (!decisions.source_index && !std::ranges::all_of(current, is_comparable)) {
    return make_decision_error("--source",
                               "the inputs are not of one generation; pass --source with the one that "
                               "served the daemons last:" +
                                   describe_inputs(current));
  }
  if (decisions.ignores_newer_inputs) return Inputs{&named};
  Inputs candidates;
  for (const Input& input : evidence.inputs) {
    if (!is_comparable(&input)) continue;
    const auto other =
        std::ranges::find_if(candidates, [&](const Input* earlier) { return have_diverged(*earlier, input); });
    if (other != candidates.end()) {
      return make_decision_error("--ignore-newer-inputs",
                                 "two inputs are on different branches of one generation, and each has changes that "
                                 "the other lacks; pass --source with the one whose changes to keep, and "
                                 "--ignore-newer-inputs:" +
                                     describe_inputs({*other, &input}));
    }
    candidates.push_back(&input);
  }
  return candidates;
}

// Returns the state of `input` that is the chosen state of `newest`, or null if its log does not lead there.
const State* find_matching_state(const Input& input, const Input& newest) {
  const auto is_match = [&](const State& state) {
    return state.epoch == newest.chosen.epoch && state.hash == newest.chosen.hash &&
           (newest.is_cache || state.chain_hash == newest.chosen.chain_hash);
  };
  if (is_match(input.chosen)) return &input.chosen;
  const auto state = std::ranges::find_if(input.pending, is_match);
  return state == input.pending.end() ? nullptr : &*state;
}

// Selects the most advanced log that has the newest chosen state, or else the cache that has it.
Selection select_chosen_state(const Inputs& candidates) {
  const Input& newest = **std::ranges::max_element(candidates, {}, get_order);
  const auto get_rank = [](const Input* input) { return std::pair(input->last_position, !input->is_damaged); };
  Selection selection{.source = &newest, .state = &newest.chosen};
  for (const Input* input : candidates) {
    const State* state = input->is_cache ? nullptr : find_matching_state(*input, newest);
    if (state == nullptr || (selection.base != nullptr && get_rank(input) <= get_rank(selection.base))) continue;
    selection = {.source = input, .state = state, .base = input, .base_state = state};
  }
  return selection;
}

// Returns the ancestry that ends with the selected state.
pb::Ancestry extend_ancestry(const Selection& selection) {
  pb::Ancestry ancestry = read_ancestry(selection.state->records);
  *ancestry.add_sources() = selection.ancestor;
  return ancestry;
}

// No secret and no restriction comes from the base of a cache, and no request id from after their common history, so
// any store or backup is safe.
void select_cache_base(Selection& selection, const Evidence& evidence) {
  const pb::Ancestry ancestry = extend_ancestry(selection);
  const auto get_rank = [&](const Input& input) {
    return std::tuple(!input.is_cache, get_generation(input) == get_generation(*selection.source),
                      find_common_history(input, ancestry).last_epoch, input.chosen.command_index);
  };
  selection.base = &*std::ranges::max_element(evidence.inputs, {}, get_rank);
  selection.base_state = &selection.base->chosen;
  selection.common_history = find_common_history(*selection.base, ancestry);
}

Status decide_pending_entries(Selection& selection, PendingDecision decision) {
  const Input& source = *selection.source;
  const auto is_later = [&](const State& state) { return state.log_index > selection.state->log_index; };
  const std::span pending(std::ranges::find_if(source.pending, is_later), source.pending.end());
  std::string commands;
  for (const State& state : pending) {
    for (const std::string& command : state.commands) commands += "\n  " + command;
  }
  if (!commands.empty()) {
    const std::string subject = fmt::format("the log of {} has results that are not known to be chosen", source.name);
    if (decision == PendingDecision::kNone) {
      return make_decision_error("--pending-entries",
                                 subject +
                                     ". Each may have been acknowledged, or cancelled; pass --pending-entries "
                                     "apply or --pending-entries discard:" +
                                     commands);
    }
    const bool is_discarded = decision == PendingDecision::kDiscard;
    selection.warnings.push_back(
        fmt::format("{}, and are {}:{}", subject, is_discarded ? "discarded" : "applied", commands));
    selection.has_discarded_changes |= is_discarded;
    if (is_discarded) return {};
  }
  for (const State& state : pending) {
    if (state.epoch > selection.state->epoch) selection.ancestor.add_hashes(state.hash);
    selection.ancestor.add_chain_hashes(state.chain_hash);
    selection.state = selection.base_state = &state;
  }
  CHECK_INVARIANT(selection.state->epoch + 1 == selection.ancestor.epoch() + selection.ancestor.hashes_size());
  return {};
}

// A damaged store has lost nothing that counts if the source is intact and has reached the store's last synced epoch.
Status decide_damages(Selection& selection, const Evidence& evidence, bool accepts_damaged_store) {
  for (const Damage& damage : evidence.damages) {
    selection.warnings.push_back(damage.description);
    if (!selection.source->is_damaged && damage.synced_epoch != 0 && selection.ancestor.epoch() >= damage.synced_epoch)
      continue;
    if (!accepts_damaged_store) {
      return make_decision_error("--accept-damaged-store",
                                 damage.description +
                                     "; add a --member-dir or a --cache that has its last epoch, or "
                                     "pass --accept-damaged-store");
    }
    selection.has_discarded_changes = true;
  }
  return {};
}

// Whether `state` has writes after its last epoch that the selected state lacks. No epoch's hash covers them.
bool has_other_unsealed_writes(const State& state, const Selection& selection) {
  const State& selected = *selection.state;
  const bool is_cache = state.command_index == 0;
  if (is_cache || state.epoch < selection.source->chosen.epoch ||
      read_generation(state.records) != read_generation(selected.records))
    return false;
  // The system records of a cache are those of its base.
  const State& base = *selection.base_state;
  const auto is_ancestor = [&](const State& pending) {
    return pending.log_index <= base.log_index && pending.chain_hash == state.chain_hash;
  };
  const bool precedes_base = state.command_index <= selection.base->chosen.command_index ||
                             std::ranges::any_of(selection.base->pending, is_ancestor);
  for (size_t index = 0; index < kSectionCount; ++index) {
    const auto section = static_cast<Section>(index);
    const bool is_cached = selection.source->is_cache && section != Section::kSystem;
    if (precedes_base && !is_cached) continue;
    if (state.records.get_section_digest(section) != (is_cached ? selected : base).records.get_section_digest(section))
      return true;
  }
  return false;
}

void note_discarded_inputs(Selection& selection, const Evidence& evidence, const Inputs& candidates) {
  const pb::Ancestry ancestry = extend_ancestry(selection);
  const auto is_lost = [&](const State& state) {
    pb::MapPosition position;
    position.set_generation(encode_generation(read_generation(state.records)));
    position.set_epoch(state.epoch);
    position.set_hash(state.hash);
    position.set_sections(kPublishedSections);
    return !descends_from(ancestry, position) || has_other_unsealed_writes(state, selection);
  };
  Inputs discarded;
  std::string commands;
  for (const Input* input : list_current_inputs(evidence)) {
    if (std::ranges::count(candidates, input) > 0) continue;
    const bool has_diverged =
        get_generation(*input) == get_generation(*selection.source) && have_diverged(*input, *selection.source);
    // A pending state may have been acknowledged.
    if (!has_diverged && !is_lost(input->chosen) && std::ranges::none_of(input->pending, is_lost)) continue;
    // An unfinished restore has fed no subscriber, so only its own commands are lost.
    if (is_restoring(input->chosen.records) && input->restoring_commands.empty()) continue;
    discarded.push_back(input);
    for (const std::string& command : input->restoring_commands) commands += "\n  " + command;
  }
  if (discarded.empty()) return;
  selection.has_discarded_changes = true;
  selection.warnings.push_back("the source lacks changes of these inputs, which are discarded:" +
                               describe_inputs(discarded));
  if (!commands.empty())
    selection.warnings.push_back("repeat these commands, which an unfinished restore has applied:" + commands);
}

// A claim proves a fork even if no input has the other branch, and if its subscriber does not answer.
void note_claimed_branches(Selection& selection, const Evidence& evidence) {
  for (const Input& input : evidence.inputs) {
    if (get_generation(input) != get_generation(*selection.source)) continue;
    for (const Claim& claim : input.claims) {
      const std::string_view prefix = find_hash_prefix(selection.ancestor, claim.epoch);
      if (!prefix.empty() && claim.hash.starts_with(prefix)) continue;
      selection.has_discarded_changes = true;
      selection.warnings.push_back(fmt::format(
          "{} holds epoch {} of another branch than {}, which the source lacks; to keep that branch instead, restore "
          "again from its cache",
          claim.subscriber, uint64_t{claim.epoch}, input.name));
      return;
    }
  }
}

}  // namespace

Result<Selection> select_source(const Evidence& evidence, const Decisions& decisions) {
  if (std::ranges::all_of(evidence.inputs, &Input::is_cache)) {
    std::string message = "no store or backup holds an epoch; pass --file or --member-dir";
    for (const Damage& damage : evidence.damages) message += "\n  " + damage.description;
    return make_decision_error("--file", message);
  }
  const Result<Inputs> candidates = list_candidates(evidence, decisions);
  if (!candidates) return candidates.error();
  Selection selection = select_chosen_state(*candidates);
  selection.ancestor = describe_source(*selection.source, *selection.state);
  if (selection.base == nullptr) select_cache_base(selection, evidence);
  if (read_generation(selection.base_state->records) == read_generation(selection.state->records) &&
      selection.base_state->epoch <= std::min(selection.state->epoch, selection.common_history.last_epoch))
    selection.chosen_time_ms = selection.base_state->time_ms;
  if (selection.source->is_stale) {
    selection.warnings.push_back(fmt::format(
        "{} was saved without quorum, so it may lack commands from before its creation", selection.source->name));
  }
  if (const Status status = decide_damages(selection, evidence, decisions.accepts_damaged_store); !status)
    return status.error();
  if (const Status status = decide_pending_entries(selection, decisions.pending_entries); !status)
    return status.error();
  if (const auto& commands = selection.source->unresolved_commands; !commands.empty()) {
    selection.warnings.push_back(fmt::format(
        "no input has the result of these commands, so they are not applied:\n  {}", fmt::join(commands, "\n  ")));
  }
  note_discarded_inputs(selection, evidence, *candidates);
  note_claimed_branches(selection, evidence);
  return selection;
}

}  // namespace clustermap::restore

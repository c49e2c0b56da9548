#include "plan_checks.h"

#include "map/keys.h"
#include "protocol/generation_records.h"
#include "replica/generation_guard.h"
#include "restore/record_scans.h"

namespace clustermap::restore_simulation {
namespace {

// Ignores the commands that `state` has not sealed, unless `includes_unsealed`.
bool has_all_effects(const RecordSet& records, const State& state, bool includes_unsealed) {
  return std::ranges::all_of(list_keys(state.records, kEffectPrefix), [&](const std::string& key) {
    const auto epoch = state.records.find_record(map::join_parts({kResultPrefix, key.substr(kEffectPrefix.size())}));
    return records.find_record(key) || (!includes_unsealed && epoch && std::stoull(std::string(*epoch)) > state.epoch);
  });
}

// Whether the source has the hash of the epoch of `state`, or is not later.
bool can_compare_epochs(const Input& source, const State& state) {
  return read_generation(source.chosen.records) == read_generation(state.records) &&
         (state.epoch >= source.chosen.epoch || source.epoch_hashes.contains(state.epoch));
}

replica::GenerationFacts make_facts(const Input& store) {
  const State& chosen = store.chosen;
  replica::GenerationFacts facts{.has_log = true, .has_voted = true, .last_position = store.last_position};
  facts.stamp.set_generation(encode_generation(read_generation(chosen.records)));
  facts.position.set_generation(facts.stamp.generation());
  facts.position.set_epoch(chosen.epoch);
  facts.position.set_hash(chosen.hash);
  facts.position.set_sections(kPublishedSections);
  facts.installed_results = {chosen.command_index, chosen.epoch + (has_unsealed_writes(chosen) ? 1 : 0),
                             chosen.chain_hash};
  const State* previous = &chosen;
  for (const State& state : store.pending) {
    if (!state.commands.empty()) facts.pending_results = {state.command_index, previous->epoch + 1, state.chain_hash};
    previous = &state;
  }
  return facts;
}

}  // namespace

void check_inputs(const World& world, const restore::Evidence& evidence, const restore::Plan& plan,
                  Statistics& statistics) {
  const Input& source = *plan.selection.source;
  if (plan.selection.has_discarded_changes) return;
  for (const Input& input : evidence.inputs) {
    if (!has_generation(input.chosen.records) || (input.is_archive && &input != &source)) continue;
    const bool is_same_generation = read_generation(input.chosen.records) == read_generation(source.chosen.records);
    if (!is_same_generation && input.restoring_commands.empty()) continue;
    if (has_all_effects(plan.records, input.chosen, /*includes_unsealed=*/true)) continue;
    // A cache has no chain hashes, so it shows nothing about unsealed results.
    const bool is_undetectable =
        world.has_forked && is_same_generation &&
        (!can_compare_epochs(source, input.chosen) || has_all_effects(plan.records, input.chosen, !source.is_cache));
    check_promise(is_undetectable, "a command of " + input.name + " is discarded without a decision");
    ++statistics["input discarded: a fork that the source's cache does not show"];
  }
}

void check_system_records(const World& world, const restore::Plan& plan, Statistics& statistics) {
  const restore::Selection& selection = plan.selection;
  for (const std::string& key : list_keys(plan.records, kResultPrefix)) {
    const uint64_t epoch = std::stoull(std::string(*plan.records.find_record(key)));
    const bool has_effect =
        plan.records.find_record(map::join_parts({kEffectPrefix, key.substr(kResultPrefix.size())})).has_value();
    if (epoch > selection.common_history.last_epoch) {
      ++statistics[has_effect ? "request id released: its command is kept" : "request id released"];
      check_promise(!has_effect || world.has_forked || !can_compare_epochs(*selection.source, *selection.base_state),
                    "the request id of a kept command is released");
    } else if (!has_effect) {
      check_promise(world.has_forked && (epoch > selection.base_state->epoch ||
                                         !can_compare_epochs(*selection.source, *selection.base_state)),
                    "the result of a discarded command is kept");
      ++statistics["request id kept: a fork that the source's cache does not show"];
    }
  }
  restore::visit_records<fb::BlocklistEntry>(plan.records, map::kBlocklistPrefix, [&](auto, const auto& entry) {
    check_promise(plan.records.find_record(map::join_parts({map::kFenceOwnerPrefix, map::to_view(entry.client())})) ==
                      map::to_view(entry.owner()),
                  "a fence has lost its owner");
  });
}

void check_survivors(const World& world, const restore::Evidence& evidence, const restore::Decisions& decisions,
                     const restore::Plan& plan, Statistics& statistics) {
  const Input& source = *plan.selection.source;
  pb::GenerationStamp stamp;
  stamp.set_generation(encode_generation(plan.generation));
  stamp.set_is_restored(true);
  *stamp.mutable_ancestry() = read_ancestry(plan.records);
  const auto is_joining = [&](const Input& store) {
    return replica::relate_peer(make_facts(store), stamp) == replica::PeerRelation::kSuperseding;
  };
  const auto is_of_source = [&](const Input& input) {
    return !input.is_cache && has_generation(input.chosen.records) &&
           read_generation(input.chosen.records) == read_generation(source.chosen.records);
  };
  for (const Input& input : evidence.inputs) {
    if (is_of_source(input) && !world.has_forked)
      check_promise(is_joining(input), "the member of the input " + input.name + " does not join");
  }
  for (const auto& [id, directory] : world.directories) {
    if (!directory.store || !is_of_source(*directory.store)) continue;
    const Input& store = *directory.store;
    const bool joins = is_joining(store);
    ++statistics[std::string(joins ? "survivor joins" : "survivor is ahead") +
                 (store.pending.empty() ? "" : ", with pending entries")];
    if (!joins) continue;
    if (!world.has_forked || can_compare_epochs(source, store.chosen)) {
      check_promise(has_all_effects(plan.records, store.chosen, /*includes_unsealed=*/!world.has_forked),
                    "a member joins a restore that lacks its chosen command");
    }
    if (world.has_forked || decisions.pending_entries == restore::PendingDecision::kDiscard) continue;
    for (const State& state : store.pending) {
      check_promise(world.unchosen_chain_hashes.contains(state.chain_hash) ||
                        has_all_effects(plan.records, state, /*includes_unsealed=*/true),
                    "a member joins a restore that lacks its acknowledged pending command");
    }
  }
}

}  // namespace clustermap::restore_simulation

#include "restore/selection.h"

#include <gmock/gmock.h>

#include "map/keys.h"
#include "protocol/generation_records.h"

// The cases that the simulation of restores does not draw.
namespace clustermap::restore {
namespace {

using testing::HasSubstr;

Input make_store(std::string name, EpochNumber epoch, std::string hash = "hash") {
  Input store{.name = std::move(name), .chosen = {.epoch = epoch, .hash = std::move(hash), .command_index = epoch + 0}};
  store.last_position = {1, epoch};
  Writes writes;
  add_generation_writes(writes, create_generation(1, 0, std::string(kGenerationIdBytes, 'a')));
  apply_writes(store.chosen.records, writes);
  return store;
}

TEST(SelectionTest, TwoMapsForOneEpochNeedAnExactSource) {
  const Evidence evidence{.inputs = {make_store("first", 5, "left"), make_store("second", 5, "right")}};
  EXPECT_EQ(select_source(evidence, {.source_index = 1}).error().field, "--ignore-newer-inputs");
  const auto selection = select_source(evidence, {.source_index = 1, .ignores_newer_inputs = true});
  EXPECT_EQ(selection->source->name, "second");
  EXPECT_TRUE(selection->has_discarded_changes);
}

TEST(SelectionTest, IgnoredInputIsDiscardedOnlyIfItIsNewer) {
  const Evidence evidence{.inputs = {make_store("older", 4), make_store("newer", 5)}};
  EXPECT_TRUE(select_source(evidence, {.source_index = 0, .ignores_newer_inputs = true})->has_discarded_changes);
  EXPECT_FALSE(select_source(evidence, {.source_index = 1, .ignores_newer_inputs = true})->has_discarded_changes);
}

TEST(SelectionTest, IgnoredInputIsDiscardedIfOnlyItsPendingStateIsNewer) {
  Evidence evidence{.inputs = {make_store("source", 4), make_store("ignored", 4)}};
  const Decisions decisions{.source_index = 0, .ignores_newer_inputs = true};
  EXPECT_FALSE(select_source(evidence, decisions)->has_discarded_changes);
  evidence.inputs[1].pending.push_back(make_store("ignored", 5).chosen);
  EXPECT_TRUE(select_source(evidence, decisions)->has_discarded_changes);
}

// Returns `state` after one more command, which writes `key` unless that is empty.
State add_unsealed_result(State state, const std::string& key) {
  if (!key.empty()) state.records.put_record(key, "value");
  ++state.command_index;
  ++state.log_index;
  state.chain_hash += "/" + key;
  state.commands = {"a command"};
  return state;
}

TEST(SelectionTest, IgnoredInputIsDiscardedIfOnlyItsUnsealedResultsAreNewer) {
  const Input sealed = make_store("sealed", 4);
  const Input cache{.is_cache = true, .chosen = {.epoch = 4, .hash = "hash", .records = sealed.chosen.records}};
  const auto make_later_store = [&](const std::string& key, bool is_chosen) {
    Input store = sealed;
    (is_chosen ? store.chosen : store.pending.emplace_back()) = add_unsealed_result(sealed.chosen, key);
    return store;
  };
  const auto is_discarded = [](const Input& source, const Input& ignored) {
    const Decisions decisions{
        .source_index = 0, .ignores_newer_inputs = true, .pending_entries = PendingDecision::kApply};
    return select_source({.inputs = {source, ignored}}, decisions)->has_discarded_changes;
  };
  const std::string fence_key = std::string(map::kBlocklistPrefix) + "fence";
  for (const bool is_chosen : {true, false}) {
    SCOPED_TRACE(is_chosen);
    const Input fenced = make_later_store(fence_key, is_chosen);
    EXPECT_TRUE(is_discarded(sealed, fenced));
    EXPECT_TRUE(is_discarded(cache, fenced));
    EXPECT_TRUE(is_discarded(sealed, make_later_store("s/record", is_chosen)));
    // The source's own pending entry is of another ballot.
    EXPECT_TRUE(is_discarded(make_later_store("s/record", false), fenced));
    EXPECT_FALSE(is_discarded(sealed, make_later_store("", is_chosen)));
    EXPECT_FALSE(is_discarded(cache, make_later_store("", is_chosen)));
    EXPECT_FALSE(is_discarded(fenced, sealed));
    EXPECT_FALSE(is_discarded(fenced, cache));
    Input latest = fenced;
    latest.pending.push_back(add_unsealed_result(is_chosen ? fenced.chosen : fenced.pending[0], "s/record"));
    EXPECT_FALSE(is_discarded(latest, fenced));
  }
}

TEST(SelectionTest, DamageIsCoveredByAnIntactSourceWithItsLastEpoch) {
  Evidence evidence{.inputs = {make_store("damaged", 5), make_store("intact", 5)}, .damages = {{"a damage", 5}}};
  evidence.inputs[0].is_damaged = true;
  EXPECT_EQ(select_source(evidence, {})->source->name, "intact");
  EXPECT_FALSE(select_source(evidence, {})->has_discarded_changes);

  for (const EpochNumber synced_epoch : {0, 6}) {
    evidence.damages[0].synced_epoch = synced_epoch;
    EXPECT_THAT(select_source(evidence, {}).error().message, HasSubstr("a damage"));
    EXPECT_TRUE(select_source(evidence, {.accepts_damaged_store = true})->has_discarded_changes);
  }
}

TEST(SelectionTest, CommandsWithoutAResultAreListedAndNeedNoDecision) {
  Evidence evidence{.inputs = {make_store("store", 5)}};
  evidence.inputs[0].unresolved_commands = {"a command"};
  EXPECT_THAT(select_source(evidence, {})->warnings, testing::ElementsAre(HasSubstr("a command")));
}

}  // namespace
}  // namespace clustermap::restore

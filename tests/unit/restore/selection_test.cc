#include "restore/selection.h"

#include <gmock/gmock.h>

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

#include "replica/generation_guard.h"

#include <gtest/gtest.h>

#include "base/generation.h"

namespace clustermap::replica {
namespace {

using enum PeerRelation;

constexpr uint64_t kSourceEpoch = 100;

pb::GenerationStamp make_stamp(uint64_t number, char random_byte = 'a') {
  pb::GenerationStamp stamp;
  stamp.set_generation(encode_generation(create_generation(0, number - 1, std::string(16, random_byte))));
  return stamp;
}

pb::GenerationStamp make_restored_stamp(uint64_t number, const pb::GenerationStamp& source_stamp) {
  pb::GenerationStamp stamp = make_stamp(number);
  stamp.set_is_restored(true);
  pb::Ancestry::Source& source = *stamp.mutable_ancestry()->add_sources();
  source.set_generation(source_stamp.generation());
  source.set_epoch(kSourceEpoch);
  source.set_next_epoch(10 * kSourceEpoch);
  return stamp;
}

GenerationFacts make_voter(const pb::GenerationStamp& stamp, uint64_t epoch = kSourceEpoch) {
  GenerationFacts facts{.stamp = stamp, .has_log = true, .has_voted = true};
  facts.position.set_generation(stamp.generation());
  facts.position.set_epoch(epoch);
  return facts;
}

TEST(GenerationGuardTest, AFirstStartAndAFinalizationSplitNoCluster) {
  EXPECT_EQ(relate_peer(make_voter({}, 0), make_stamp(10)), kCompatible);
  EXPECT_EQ(relate_peer(make_voter({}), make_stamp(10)), kCompatible);
  EXPECT_EQ(relate_peer(make_voter(make_stamp(10)), {}), kCompatible);
}

TEST(GenerationGuardTest, ARestoredMemberIgnoresEveryEarlierGeneration) {
  const GenerationFacts own = make_voter(make_restored_stamp(20, make_stamp(10)));
  for (const pb::GenerationStamp& peer : {pb::GenerationStamp(), make_stamp(10), make_stamp(20, 'b')})
    EXPECT_EQ(relate_peer(own, peer), kForeign);
  EXPECT_EQ(relate_peer(own, own.stamp), kCompatible);
}

TEST(GenerationGuardTest, AVoterGivesWayOnlyIfItLosesNothingAndHasNoMajority) {
  for (const pb::GenerationStamp& old_stamp : {make_stamp(10), pb::GenerationStamp()}) {
    const pb::GenerationStamp restored = make_restored_stamp(20, old_stamp);
    GenerationFacts own = make_voter(old_stamp);
    EXPECT_EQ(relate_peer(own, restored), kSuperseding);
    EXPECT_EQ(relate_peer(make_voter(old_stamp, kSourceEpoch + 1), restored), kForeign);
    own.may_reach_majority = true;
    EXPECT_EQ(relate_peer(own, restored), kForeign);
  }
}

TEST(GenerationGuardTest, AVoterWithAUsersResultThatTheRestoreLacksIsAhead) {
  pb::GenerationStamp restored = make_restored_stamp(20, make_stamp(10));
  pb::Ancestry::Source& source = *restored.mutable_ancestry()->mutable_sources(0);
  source.set_command_index(50);
  source.set_last_ballot(7);
  source.set_last_log_index(200);
  GenerationFacts own = make_voter(make_stamp(10));
  own.installed_results = {51, kSourceEpoch, "installed"};
  EXPECT_EQ(relate_peer(own, restored), kForeign);
  source.add_chain_hashes("installed");
  EXPECT_EQ(relate_peer(own, restored), kSuperseding);

  own.pending_results = {52, kSourceEpoch + 1, "pending"};
  own.last_position = {7, 201};
  EXPECT_EQ(relate_peer(own, restored), kForeign);
  own.last_position = {6, 201};
  EXPECT_EQ(relate_peer(own, restored), kSuperseding);
}

TEST(GenerationGuardTest, AGenerationThatIsRestoringGivesWayToTheNextRestore) {
  GenerationFacts own = make_voter(make_restored_stamp(20, make_stamp(10)), 10 * kSourceEpoch);
  own.may_reach_majority = true;
  EXPECT_EQ(relate_peer(own, make_restored_stamp(30, make_stamp(10))), kForeign);
  own.is_restoring = true;
  EXPECT_EQ(relate_peer(own, make_restored_stamp(30, make_stamp(10))), kSuperseding);
}

TEST(GenerationGuardTest, AVoterIgnoresAClusterThatWasInstalledAgain) {
  EXPECT_EQ(relate_peer(make_voter(make_stamp(10)), make_stamp(20)), kForeign);
}

TEST(GenerationGuardTest, AnEmptyMemberCopiesOneGenerationAtATime) {
  EXPECT_EQ(relate_peer({}, make_stamp(10)), kAdoptable);
  EXPECT_EQ(relate_peer({.stamp = make_stamp(10), .is_bound = true}, make_stamp(20)), kSuperseding);
  EXPECT_EQ(relate_peer({.stamp = make_stamp(20), .is_bound = true}, make_stamp(10)), kForeign);
  EXPECT_EQ(relate_peer({.is_bound = true}, make_stamp(10)), kSuperseding);
}

}  // namespace
}  // namespace clustermap::replica

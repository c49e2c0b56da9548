#include "restore/plan.h"

#include <gtest/gtest.h>

namespace clustermap::restore {
namespace {

constexpr int64_t kNowMs = 1'800'000'000'000;

EpochNumber plan_first_epoch(EpochNumber source_epoch, const Decisions& decisions) {
  const Evidence evidence{.inputs = {{.name = "store", .chosen = {.epoch = source_epoch}, .change_time_ms = kNowMs}}};
  const Environment environment{1, {{1, "map1:7100"}}, kNowMs, std::string(kGenerationIdBytes, 'a'), "hash"};
  return plan_restore(evidence, decisions, environment)->counters.epoch;
}

TEST(PlanTest, FirstEpochFollowsTheClock) { EXPECT_EQ(plan_first_epoch(5, {.member_ids = {1}}), uint64_t{kNowMs}); }

TEST(PlanTest, InputThatLeadsTheClockGetsAMarginOfOneMinute) {
  constexpr uint64_t kSourceEpoch = kNowMs + 30'000;
  EXPECT_GT(plan_first_epoch(kSourceEpoch, {.member_ids = {1}}), kSourceEpoch + 60'000);
}

TEST(PlanTest, ParentOfTheFirstEpochExceedsTheMinimum) {
  constexpr uint64_t kMinEpoch = 2 * kNowMs;
  EXPECT_EQ(plan_first_epoch(5, {.member_ids = {1}, .minimum = {.epoch = kMinEpoch}}) - 1, kMinEpoch + 1);
}

}  // namespace
}  // namespace clustermap::restore

#include "feed/publisher/write_budget.h"

#include <gtest/gtest.h>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

TEST(WriteBudgetTest, OnlyManyWritesRaiseTheEstimateOfARound) {
  WriteBudget budget(0.5, 0);
  const WriteBudget::Slice slow_slice{
      .elapsed_time = 10ms, .write_count = 10, .round_write_count = 10, .round_size = 100, .cost_factor = 1};
  budget.charge_slice(slow_slice, TimePoint(1h));
  EXPECT_LT(budget.estimate_own_round_time(100), 2ms);
  for (int count = 0; count < 300; ++count) budget.charge_slice(slow_slice, TimePoint(1h));
  EXPECT_GT(budget.estimate_own_round_time(100), 199ms);
}

}  // namespace
}  // namespace clustermap::feed

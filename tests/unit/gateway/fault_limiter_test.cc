#include "gateway/fault_limiter.h"

#include <gtest/gtest.h>

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

class FaultLimiterTest : public testing::Test {
 protected:
  // An empty `fault_kind` records applied commands.
  void record_results(int count, const std::string& fault_kind, uint64_t fuel_limit = 100'000) {
    pb::CommandResult result;
    result.set_principal("sender");
    if (!fault_kind.empty()) result.mutable_error()->mutable_fault()->set_kind(fault_kind);
    for (int index = 0; index < count; ++index) {
      result.set_command_index(++command_index);
      limiter.record_result(result, fuel_limit, now);
    }
  }

  FaultLimiter limiter{32};
  net::Clock::time_point now = net::Clock::now();
  CommandIndex command_index = 0;
};

TEST_F(FaultLimiterTest, LimitsOnlyTheSenderAndOnlyUntilTheDelayHasPassed) {
  record_results(2, "sandbox_failure");
  EXPECT_EQ(limiter.get_delay("sender", now), 0s);
  record_results(1, "sandbox_failure");
  EXPECT_EQ(limiter.get_delay("sender", now), 2667ms);
  EXPECT_EQ(limiter.get_delay("sender", now + 2667ms), 0s);
  EXPECT_EQ(limiter.get_delay("other", now), 0s);
}

TEST_F(FaultLimiterTest, DoesNotChargeForAnOrdinaryTrap) {
  record_results(10'000, "abort");
  EXPECT_EQ(limiter.get_delay("sender", now), 0s);
}

TEST_F(FaultLimiterTest, NeverLimitsASmallShareOfFaults) {
  for (int round = 0; round < 1000; ++round) {
    record_results(1, round % 12 == 0 ? "sandbox_failure" : "abort");
    ASSERT_EQ(limiter.get_delay("sender", now), 0s);
    record_results(49, "");
  }
}

TEST_F(FaultLimiterTest, ChargesMoreForALongerLoop) {
  record_results(100, "fuel_exhausted");
  EXPECT_EQ(limiter.get_delay("sender", now), 0s);
  record_results(1, "fuel_exhausted", 2'000'000'000);
  EXPECT_GT(limiter.get_delay("sender", now), 0s);
}

TEST_F(FaultLimiterTest, DoesNotChargeForARetry) {
  for (int attempt = 0; attempt < 100; ++attempt) {
    command_index = 0;
    record_results(1, "sandbox_failure");
  }
  EXPECT_EQ(limiter.get_delay("sender", now), 0s);
}

}  // namespace
}  // namespace clustermap::gateway

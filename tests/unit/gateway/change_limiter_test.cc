#include "gateway/change_limiter.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

constexpr size_t kChangeBytes = ChangeLimiter::kBytesPerChange;

pb::Command make_command(const std::string& principal, int number, bool is_priority = false) {
  pb::Command command;
  command.set_principal(principal);
  command.set_body(std::to_string(number));
  command.set_is_priority(is_priority);
  return command;
}

// For 10 s, "burst" sends 3,000 commands/s over five gateways and "steady" 200/s to one. Returns the admitted counts.
std::map<std::string, int> simulate_load(double subscriber_count) {
  std::vector<ChangeLimiter> limiters(5, ChangeLimiter(2'240'000));
  auto now = net::Clock::now();
  for (ChangeLimiter& limiter : limiters) limiter.update_capacity(subscriber_count, limiters.size(), now);
  std::map<std::string, int> admitted_counts;
  size_t change_count = 0;
  int command_count = 0;
  const auto send_command = [&](const std::string& principal, size_t gateway_index) {
    if (!limiters[gateway_index].try_admit_command(make_command(principal, ++command_count), kChangeBytes, now)) return;
    ++admitted_counts[principal];
    ++change_count;
  };
  for (size_t time_ms = 0; time_ms < 10'000; ++time_ms, now += 1ms) {
    for (size_t index = 0; index < 3; ++index) send_command("burst", (3 * time_ms + index) % limiters.size());
    if (time_ms % 5 == 0) send_command("steady", 0);
    if (time_ms % 50 != 0) continue;
    for (ChangeLimiter& limiter : limiters) limiter.record_epoch(change_count * kChangeBytes, now);
    change_count = 0;
  }
  return admitted_counts;
}

TEST(ChangeLimiterTest, GivesABurstOnlyTheCapacityThatOthersLeave) {
  auto counts = simulate_load(3200);
  EXPECT_EQ(counts["steady"], 2000);
  EXPECT_NEAR(counts["burst"], 5000, 300);
}

TEST(ChangeLimiterTest, AdmitsTheGuaranteedRateAboveTheCapacity) { EXPECT_EQ(simulate_load(20'000)["steady"], 2000); }

TEST(ChangeLimiterTest, DoesNotLimitASmallFleet) {
  EXPECT_EQ(simulate_load(0)["burst"], 30'000);
  EXPECT_EQ(simulate_load(400)["burst"], 30'000);
}

TEST(ChangeLimiterTest, ChargesASmallCommandForTheBytesThatItPublishes) {
  constexpr size_t kPublishedBytes = 20 * kChangeBytes;
  ChangeLimiter limiter(2'240'000);
  auto now = net::Clock::now();
  limiter.update_capacity(3200, 1, now);
  int admitted_count = 0;
  for (int number = 0; number < 2000; ++number, now += 5ms) {
    if (!limiter.try_admit_command(make_command("mover", number), kPublishedBytes, now)) continue;
    ++admitted_count;
    limiter.record_epoch(kPublishedBytes, now);
  }
  EXPECT_NEAR(admitted_count, 10 * 700 / 20.0, 20);
}

class ExhaustedLimiterTest : public testing::Test {
 protected:
  void SetUp() override {
    limiter.update_capacity(4000, 5, now);
    limiter.record_epoch(1000 * kChangeBytes, now);
    for (int number = 0; number < 200; ++number)
      limiter.try_admit_command(make_command("sender", number), kChangeBytes, now);
    ASSERT_FALSE(limiter.try_admit_command(make_command("sender", 200), kChangeBytes, now));
  }

  ChangeLimiter limiter{2'240'000};
  net::Clock::time_point now = net::Clock::now();
};

TEST_F(ExhaustedLimiterTest, AdmitsFourThousandFencesInThreeSeconds) {
  for (int number = 1; number <= 4000; ++number, now += 750us) {
    ASSERT_TRUE(limiter.try_admit_command(make_command("sender", number, /*is_priority=*/true), kChangeBytes, now))
        << number;
    if (number % 100 == 0) limiter.record_epoch(100 * kChangeBytes, now);
  }
}

TEST_F(ExhaustedLimiterTest, DoesNotCountRetries) {
  for (int attempt = 0; attempt < 10'000; ++attempt)
    limiter.try_admit_command(make_command("sender", 200), kChangeBytes, now);
  EXPECT_TRUE(limiter.try_admit_command(make_command("sender", 200), kChangeBytes, now + 500ms));
}

TEST_F(ExhaustedLimiterTest, LimitsAFloodOfFencesToo) {
  limiter.record_epoch(ChangeLimiter::kPriorityReserve * kChangeBytes, now);
  int admitted_count = 0;
  for (int number = 0; number < 1000; ++number) {
    admitted_count +=
        limiter.try_admit_command(make_command("sender", number, /*is_priority=*/true), kChangeBytes, now);
  }
  EXPECT_LT(admitted_count, 100);
  EXPECT_TRUE(limiter.try_admit_command(make_command("other", 0, /*is_priority=*/true), kChangeBytes, now));
}

}  // namespace
}  // namespace clustermap::gateway

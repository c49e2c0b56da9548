#include "gateway/change_limiter.h"

#include <gtest/gtest.h>

#include <map>
#include <vector>

namespace clustermap::gateway {
namespace {

using namespace std::chrono_literals;

// For 10 s, "burst" sends 3,000 commands/s over five gateways and "steady" 200/s to one. Returns the admitted counts.
std::map<std::string, int> simulate_load(double subscriber_count) {
  std::vector<ChangeLimiter> limiters(5, ChangeLimiter(2'240'000));
  auto now = net::Clock::now();
  for (ChangeLimiter& limiter : limiters) limiter.update_capacity(subscriber_count, limiters.size(), now);
  std::map<std::string, int> admitted_counts;
  size_t change_count = 0;
  const auto send_command = [&](const std::string& principal, size_t gateway_index) {
    if (!limiters[gateway_index].try_admit_command(principal, 100, now)) return;
    ++admitted_counts[principal];
    ++change_count;
  };
  for (size_t time_ms = 0; time_ms < 10'000; ++time_ms, now += 1ms) {
    for (size_t index = 0; index < 3; ++index) send_command("burst", (3 * time_ms + index) % limiters.size());
    if (time_ms % 5 == 0) send_command("steady", 0);
    if (time_ms % 50 != 0) continue;
    for (ChangeLimiter& limiter : limiters) limiter.record_epoch(change_count, now);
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

}  // namespace
}  // namespace clustermap::gateway

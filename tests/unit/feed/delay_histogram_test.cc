#include "feed/delay_histogram.h"

#include <gtest/gtest.h>

#include "feed/subtree_report.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

TEST(DelayHistogramTest, EstimatesWeightedQuantiles) {
  DelayHistogram histogram;
  EXPECT_EQ(histogram.estimate_quantile(0.99), 0ms);
  histogram.add_delay(11ms, 98);
  histogram.add_delay(700ms, 2);
  EXPECT_NEAR(histogram.estimate_quantile(0.5) / 1.0ms, 11, 1.5);
  EXPECT_NEAR(histogram.estimate_quantile(0.99) / 1.0ms, 700, 100);
  histogram.add_delay(1h, 1000);
  EXPECT_EQ(histogram.estimate_quantile(1), 100s);
}

TEST(DelayHistogramTest, AddsOnlyTheNewDelaysOfASubtreeWithTheDelayToIt) {
  DelayHistogram subtree;
  subtree.add_delay(900ms, 50);
  const DelayHistogram earlier = subtree;
  subtree.add_delay(2ms, 10);
  pb::DeliveryStatus status;
  subtree.encode_buckets(status);

  DelayHistogram total;
  total.add_histogram(DelayHistogram(status).subtract_histogram(earlier), 20ms);
  EXPECT_EQ(total.count_delays(), 10);
  EXPECT_NEAR(total.estimate_quantile(0.5) / 1.0ms, 22, 2.5);
  EXPECT_NEAR(total.get_sum_seconds(), 0.22, 1e-6);
}

TEST(DeliveryStatusTest, KeepsTheTenSlowestDownstreamsOnceEach) {
  pb::DeliveryStatus status;
  for (uint32_t lag_ms = 0; lag_ms < 30; ++lag_ms) add_if_slowest(status, "agent", std::to_string(lag_ms), lag_ms);
  add_if_slowest(status, "agent", "25", 100);
  add_if_slowest(status, "agent", "25", 50);
  ASSERT_EQ(status.slowest_size(), 10);
  EXPECT_EQ(status.slowest(0).name(), "25");
  EXPECT_EQ(status.slowest(0).lag_ms(), 100);
  EXPECT_EQ(status.slowest(1).name(), "29");
  EXPECT_EQ(status.slowest(9).name(), "20");
}

TEST(SlowestListTest, FailedRackHidesNoLaggingHost) {
  for (const uint32_t lagging_index : {0, 40}) {
    pb::DeliveryStatus status;
    for (uint32_t index = 0; index <= 40; ++index) {
      if (index == lagging_index) add_if_slowest(status, "agent", "slow-host", 900);
      add_if_slowest(status, index % 4 == 0 ? "agent" : "daemon", std::to_string(index), 60'000 + index, "unavailable");
    }
    ASSERT_EQ(status.slowest_size(), 10);
    EXPECT_EQ(status.slowest(0).name(), "40");
    EXPECT_EQ(status.slowest(9).name(), "slow-host");
  }
}

}  // namespace
}  // namespace clustermap::feed

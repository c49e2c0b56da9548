#include "feed/publisher/congestion_control.h"

#include <gtest/gtest.h>

#include <random>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

class CongestionControlTest : public testing::Test {
 protected:
  // `capacity` is the share of the full write rate that the link carries. Returns the share of lost writes.
  double run_link(double capacity, std::chrono::seconds duration, double random_loss = 0) {
    int loss_count = 0;
    const auto sample_count = duration / 1ms;
    for (int index = 0; index < sample_count; ++index) {
      const double loss = std::max(1 - capacity * control.get_slowdown(), random_loss);
      const bool is_lost = std::bernoulli_distribution(loss)(random_engine);
      loss_count += is_lost ? 1 : 0;
      control.add_sample(is_lost, now += 1ms);
    }
    return loss_count / static_cast<double>(sample_count);
  }

  CongestionControl control;
  TimePoint now;
  std::mt19937 random_engine;
};

TEST_F(CongestionControlTest, ConvergesOnTheCapacityAndRecovers) {
  run_link(0.4, 3s);
  EXPECT_LT(run_link(0.4, 60s), 0.01);
  EXPECT_NEAR(control.get_slowdown(), 2.8, 0.5);
  run_link(1, 30s);
  EXPECT_EQ(control.get_slowdown(), 1);
}

TEST_F(CongestionControlTest, IgnoresOccasionalLoss) {
  run_link(1, 60s, 0.0005);
  EXPECT_EQ(control.get_slowdown(), 1);
}

TEST_F(CongestionControlTest, SlowdownIsBounded) {
  run_link(0, 60s);
  EXPECT_EQ(control.get_slowdown(), 8);
}

}  // namespace
}  // namespace clustermap::feed

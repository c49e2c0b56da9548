#include "feed/publisher/round_controller.h"

#include <gtest/gtest.h>

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

class RoundControllerTest : public testing::Test {
 protected:
  void add_local_downstreams(int count, Identity::Kind kind = Identity::Kind::kClient) {
    Downstream downstream;
    downstream.identity.kind = kind;
    downstream.is_local = downstream.delivery.is_reported = true;
    for (; count > 0; --count) controller.count_downstream(downstream, 1);
  }

  // Returns the round in milliseconds.
  double run_updates(int count, Duration delay) {
    for (; count > 0; --count) {
      for (int index = 0; index < 10; ++index) controller.add_sample(delay);
      controller.update_round_time();
    }
    return std::chrono::duration<double, std::milli>(controller.get_round_time()).count();
  }

  PublisherSettings settings;
  RoundController controller{settings};
};

TEST_F(RoundControllerTest, AModerateDelayHoldsTheRoundAtTheInterval) {
  add_local_downstreams(3200);
  run_updates(10, 10ms);
  for (int index = 0; index < 20; ++index) EXPECT_NEAR(run_updates(1, 10ms), 100, 0.1);
}

TEST_F(RoundControllerTest, DelaysWhileDownstreamsJoinDoNotLowerTheWriteRate) {
  add_local_downstreams(10);
  const double initial_time_ms = run_updates(0, {});
  for (int count = 2; count <= 10; ++count) {
    add_local_downstreams(10);
    EXPECT_NEAR(run_updates(1, 50ms), count * initial_time_ms, 0.01);
  }
}

TEST_F(RoundControllerTest, OneShortDelayShortensTheRoundLittleAndManyEndThePacing) {
  add_local_downstreams(600);
  EXPECT_NEAR(run_updates(100, 5s), 800, 0.1);
  EXPECT_NEAR(run_updates(20, 20ms), 100, 0.1);
  EXPECT_GT(run_updates(1, 10us), 95);
  EXPECT_NEAR(run_updates(25, 10us), 3, 0.1);
}

TEST_F(RoundControllerTest, ALongRoundDecaysWithoutEpochs) {
  add_local_downstreams(600);
  const Duration initial_time = controller.get_round_time();
  run_updates(100, 5s);
  for (int count = 0; count < 25; ++count) controller.update_round_time();
  EXPECT_EQ(controller.get_round_time(), initial_time);
}

TEST_F(RoundControllerTest, PromptLocalAgentsGetAtMostTheWorkOfOneCore) {
  add_local_downstreams(100, Identity::Kind::kAgent);
  EXPECT_NEAR(run_updates(50, 10us), 18, 0.1);
}

}  // namespace
}  // namespace clustermap::feed

#include "net/heartbeat.h"

#include <gtest/gtest.h>

namespace clustermap::net {
namespace {

class HeartbeatTest : public testing::Test {
 protected:
  void SetUp() override { enable_heartbeats(monitor.get_child_socket()); }
  void TearDown() override { enable_heartbeats(-1); }

  static void run_event_loop() {
    EventLoop loop;
    loop.post([&loop] { loop.stop(); });
    loop.run();
  }

  int count_missed_heartbeats(int interval_count) {
    int missed_count = monitor.count_missed_heartbeats();
    for (; interval_count > 0; --interval_count) missed_count = monitor.count_missed_heartbeats();
    return missed_count;
  }

  HeartbeatMonitor monitor;
};

TEST_F(HeartbeatTest, CountsTheTimeAfterTheEventLoopButNotBeforeIt) {
  EXPECT_EQ(count_missed_heartbeats(30), 0);
  run_event_loop();
  EXPECT_EQ(count_missed_heartbeats(30), 30);
}

TEST_F(HeartbeatTest, SuspensionLastsUntilTheNextEventLoop) {
  run_event_loop();
  suspend_heartbeats();
  EXPECT_EQ(count_missed_heartbeats(30), 0);
  run_event_loop();
  EXPECT_EQ(count_missed_heartbeats(30), 30);
}

}  // namespace
}  // namespace clustermap::net

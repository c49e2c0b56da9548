#include "unit/publisher/publisher_fixture.h"

namespace clustermap::feed {
namespace {

using namespace std::chrono_literals;

class StalenessTest : public PublisherFixture {
 protected:
  StalenessTest() {
    is_confirming = false;
    confirmation_time = now;
    start_publisher();
    run_until(now + 100ms);
  }
};

TEST_F(StalenessTest, SubscriberIsStaleUntilAConfirmationFollowsItsHello) {
  const Connection& connection = send_hello();
  end_barriers(false);
  EXPECT_FALSE(connection.events.front().greeting().stale());
  EXPECT_TRUE(connection.events.back().heartbeat().stale());
  confirmation_time = now;
  publisher->handle_upstream_status();
  run_until(now + 1ms);
  ASSERT_EQ(connection.events.size(), 3);
  EXPECT_FALSE(connection.events.back().heartbeat().stale());
}

TEST_F(StalenessTest, HelloWaitsForItsBarrierOnlyWhileThePublisherIsFresh) {
  const Connection& connection = send_hello();
  run_until(now + 1800ms);
  EXPECT_EQ(connection.events.size(), 1);
  run_until(now + 200ms);
  EXPECT_TRUE(connection.events.back().heartbeat().stale());
}

TEST_F(StalenessTest, FirstWriteAfterAPauseSaysStale) {
  connect_clients(1);
  now += 10s;
  publish_epoch();
  run_until(now + 1ms);
  const auto& events = connections.front().events;
  ASSERT_EQ(events.size(), 4);
  EXPECT_TRUE(events[2].heartbeat().stale());
  EXPECT_TRUE(events[3].has_delta());
}

TEST_F(StalenessTest, DelayedAnswerHasTheAgeAtTheRequest) {
  connect_clients(1);
  run_until(now + 700ms);
  pb::SubscriberRequest request;
  request.mutable_confirmation_request()->set_nonce(7);
  publisher->handle_request(connections.front(), request);
  run_until(now + 50ms);
  const pb::Confirmation& confirmation = connections.front().events.back().confirmation();
  EXPECT_EQ(confirmation.nonce(), 7);
  EXPECT_EQ(confirmation.age_us(), 700'000);
}

TEST_F(StalenessTest, Version1SubscriberLearnsOfItsBacklog) {
  is_confirming = true;
  connect_clients(1);
  Connection& connection = connections.front();
  connection.blocks_after_write = true;
  for (int second = 0; second < 10; ++second) {
    for (int index = 0; index < 20; ++index) publish_epoch(10'000);
    run_until(now + 1s);
    connection.is_blocked = false;
    publisher->resume_feed(connection);
  }
  const auto heartbeat =
      std::ranges::find_if(connection.events.rbegin(), connection.events.rend(), &pb::RelayEvent::has_heartbeat);
  EXPECT_LT(connection.held_epoch, 100);
  EXPECT_EQ(heartbeat->heartbeat().epoch(), state.epoch);
}

}  // namespace
}  // namespace clustermap::feed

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

  const pb::Confirmation& request_confirmation(Connection& connection) {
    pb::SubscriberRequest request;
    request.mutable_confirmation_request()->set_nonce(7);
    publisher->handle_request(connection, request);
    run_until(now + 50ms);
    EXPECT_EQ(connection.events.back().confirmation().nonce(), 7);
    return connection.events.back().confirmation();
  }
};

TEST_F(StalenessTest, SubscriberIsUnconfirmedUntilAConfirmationFollowsItsHello) {
  Connection& connection = send_hello();
  end_barriers(false);
  EXPECT_FALSE(connection.events.front().greeting().stale());
  EXPECT_FALSE(request_confirmation(connection).has_age_us());
  confirmation_time = now;
  publisher->handle_upstream_status();
  EXPECT_TRUE(request_confirmation(connection).has_age_us());
}

TEST_F(StalenessTest, HelloWaitsForItsBarrierOnlyWhileThePublisherIsFresh) {
  const Connection& connection = send_hello();
  run_until(now + 1800ms);
  EXPECT_EQ(connection.events.size(), 1);
  run_until(now + 200ms);
  EXPECT_TRUE(connection.events.back().heartbeat().cannot_confirm());
}

TEST_F(StalenessTest, HeartbeatAnnouncesTheLossAndTheReturnOfConfirmations) {
  connect_clients(1);
  now += 10s;
  run_until(now + 1ms);
  const auto& events = connections.front().events;
  EXPECT_TRUE(events.back().heartbeat().cannot_confirm());
  EXPECT_GE(request_confirmation(connections.front()).age_us(), 10'000'000);
  confirmation_time = now;
  publisher->handle_upstream_status();
  run_until(now + 1ms);
  EXPECT_TRUE(events.back().has_heartbeat() && !events.back().heartbeat().cannot_confirm());
}

TEST_F(StalenessTest, DelayedAnswerHasTheAgeAtTheRequest) {
  connect_clients(1);
  run_until(now + 700ms);
  EXPECT_EQ(request_confirmation(connections.front()).age_us(), 700'000);
}

}  // namespace
}  // namespace clustermap::feed

#include "feed/attempt_schedule.h"

#include <gtest/gtest.h>

namespace clustermap::feed {
namespace {

// Returns the hosts of `count` attempts, all failing, beside a feeding link to the first relay.
std::string list_attempts(AttemptSchedule::Goal goal, std::vector<net::Endpoint> standalone_relays, size_t count) {
  const RelayOrder order(std::move(standalone_relays), {{"1"}, {"2"}});
  pb::SubscriberHello hello;
  hello.set_agent_host("host");
  std::mt19937_64 random_engine;
  AttemptSchedule schedule(get_timing(hello), random_engine);
  const net::Endpoint feeding_endpoint = schedule.start_attempt(order, {}, {}, {}).value();
  schedule.set_goal(goal, {});
  std::string hosts;
  while (hosts.size() < count) {
    const net::Endpoint endpoint = schedule.start_attempt(order, {}, {feeding_endpoint}, {}).value();
    schedule.record_failure(endpoint, false, {});
    hosts += endpoint.host;
  }
  return hosts;
}

TEST(AttemptSchedule, AStandbyTriesStandaloneRelaysBeforeMembers) {
  using enum AttemptSchedule::Goal;
  const std::vector<net::Endpoint> relays{{"a"}, {"b"}, {"c"}, {"d"}, {"e"}, {"f"}, {"g"}, {"h"}, {"i"}};
  EXPECT_EQ(list_attempts(kStandby, relays, 9), "bcdefg2h1");
  EXPECT_EQ(list_attempts(kFailover, relays, 5), "b1c2d");
  EXPECT_EQ(list_attempts(kStandby, {{"a"}, {"b"}}, 3), "b2b");
  EXPECT_EQ(list_attempts(kStandby, {{"a"}}, 2), "12");
  EXPECT_EQ(list_attempts(kStandby, {}, 2), "22");
}

TEST(AttemptSchedule, DeclinedProbesDoNotLengthenTheDelayAfterAHandshake) {
  pb::SubscriberHello hello;
  hello.set_client_name("vm");
  std::mt19937_64 random_engine;
  for (int run_index = 0; run_index < 10; ++run_index) {
    AttemptSchedule schedule(get_timing(hello), random_engine);
    schedule.set_goal(AttemptSchedule::Goal::kFailover, {});
    for (int count = 0; count < 3; ++count) schedule.record_declined_probe({"a"}, {});
    schedule.record_failure({"b"}, /*was_reached=*/true, {});
    EXPECT_LE(schedule.get_attempt_time(0), TimePoint(get_timing(hello).probe_delay.initial));
  }
}

}  // namespace
}  // namespace clustermap::feed

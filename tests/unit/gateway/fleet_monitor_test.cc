#include "gateway/health/fleet_monitor.h"

#include <gtest/gtest.h>

#include "feed/name_hash.h"
#include "map/keys.h"
#include "protocol/release.h"
#include "records/record_set.h"

namespace clustermap::gateway {
namespace {

// One relay and one agent, which fail together.
class FleetMonitorTest : public testing::Test {
 protected:
  FleetMonitorTest() {
    records.put_record(map::make_relay_key("edge"), "relay");
    records.put_record(map::make_agent_key("host"), "agent");
    answer.add_agent_hashes(feed::hash_name("host"));
    pb::FleetStatus::Relay& relay = *answer.mutable_fleet_status()->add_relays();
    relay.set_name_hash(feed::hash_name("edge"));
    relay.set_release(std::string(get_release()));
    relay.set_certificate_day_count(1000);
    run_polls(0, 3);
  }

  // Returns the number of warnings after the last poll.
  size_t run_polls(int failed_count, int answered_count) {
    const pb::RelayAnswer* pointer = &answer;
    for (int index = 0; index < failed_count; ++index) monitor.update_warnings(records, {});
    for (int index = 0; index < answered_count; ++index) monitor.update_warnings(records, {&pointer, 1});
    return monitor.get_relay_warnings().size() + (monitor.get_agent_warning() ? 1 : 0);
  }

  RecordSet records;
  pb::RelayAnswer answer;
  FleetMonitor monitor;
};

TEST_F(FleetMonitorTest, CrashLoopHasAWarningUntilTheProcessIsStable) {
  for (int index = 0; index < 3; ++index) EXPECT_EQ(run_polls(3, 3), 0);
  for (int index = 0; index < 3; ++index) EXPECT_EQ(run_polls(3, 3), 2);
  EXPECT_EQ(run_polls(0, 18), 0);
}

TEST_F(FleetMonitorTest, WarningOfOneOutageEndsWithIt) {
  EXPECT_EQ(run_polls(30, 0), 2);
  EXPECT_EQ(run_polls(0, 3), 0);
}

TEST_F(FleetMonitorTest, OccasionalRestartsHaveNoWarning) {
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(run_polls(3, 0), 0);
    EXPECT_EQ(run_polls(0, 18), 0);
  }
}

}  // namespace
}  // namespace clustermap::gateway

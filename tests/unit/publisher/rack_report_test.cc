#include "feed/publisher/rack_report.h"

#include "unit/placement/map_builder.h"
#include "unit/publisher/publisher_fixture.h"

namespace clustermap::feed {
namespace {

using RackReportTest = PublisherFixture;

TEST_F(RackReportTest, ClaimsAtMostOneConnectionForEachDaemonOfTheRack) {
  for (DaemonId id = 0; id < 3; ++id) {
    fb::DaemonT daemon = test::make_daemon(id);
    daemon.rack = id < 2 ? "own" : "other";
    state.records.put_record(map::make_daemon_key(id), map::encode_record(daemon));
  }
  start_publisher();
  const PublisherContext context{{}, *this, *this};
  pb::DownstreamReport report;
  for (int count = 0; count < 2; ++count) report.mutable_daemon_delays()->add_racks()->set_connection_count(1000);
  const pb::DownstreamReport limited = limit_report_to_rack(context, RackIndex(context), Downstream(), "own", report);
  ASSERT_EQ(limited.daemon_delays().racks_size(), 1);
  EXPECT_EQ(limited.daemon_delays().racks(0).connection_count(), 2);
}

}  // namespace
}  // namespace clustermap::feed

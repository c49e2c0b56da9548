#include "base/encoding.h"
#include "client/daemon/status_sender.h"
#include "unit/peering/fixture.h"

namespace clustermap::module_support {
namespace {

using ReportOrderTest = PeeringTest;

TEST_F(ReportOrderTest, DelayedReportOfTheSameEpochReplacesNoNewerOne) {
  client::StatusSender sender;
  const auto make_notice = [&](PgState state, uint64_t used_bytes) {
    pb::DaemonNoticeBatch::Entry entry;
    entry.set_instance_id("boot-1");
    entry.set_public_key(*decode_base64(make_public_key(0)));
    const StatusReport report{
        .epoch = get_epoch(), .used_bytes = used_bytes, .pgs = {{.pool_id = kVolumes, .pg = kPg, .state = state}}};
    sender.add_report(client::encode_status_report(report, get_epoch()));
    sender.send_due_notices([&](const pb::DaemonNotice& notice) { *entry.mutable_notice() = notice; },
                            os::BootClock::now());
    return entry;
  };
  const auto get_state = [this] { return reports.get_reports().at(0)->pgs.at({kVolumes, kPg}).state; };
  const pb::DaemonNoticeBatch::Entry delayed = make_notice(PgState::kClean, 1);
  reports.add_notice(map.records, make_notice(PgState::kInactive, 2), now);
  reports.add_notice(map.records, delayed, now);
  EXPECT_EQ(get_state(), pb::DaemonNotice::PgStatus::INACTIVE);
  EXPECT_EQ(reports.get_reports().at(0)->used_bytes, 2);

  // The process of the next boot numbers its reports from the start.
  const auto* daemon = map::find_decoded<fb::Daemon>(map.records, map::make_daemon_key(0));
  map.apply_valid_command(make_daemon_boot(0, daemon->up_from_epoch()), kControllerPrincipal);
  ++map.epoch;
  sender = {};
  reports.add_notice(map.records, make_notice(PgState::kDegraded, 3), now);
  EXPECT_EQ(get_state(), pb::DaemonNotice::PgStatus::DEGRADED);
}

}  // namespace
}  // namespace clustermap::module_support

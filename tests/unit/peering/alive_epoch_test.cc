#include "unit/peering/fixture.h"

namespace clustermap::module_support {
namespace {

class AliveEpochTest : public PeeringTest {
 protected:
  Epoch get_alive_epoch(DaemonId id) const { return get_map().find_daemon_details(id)->alive_through_epoch; }
  Notices confirm_alive(DaemonId id, Epoch epoch) {
    get_library(id).confirm_alive(epoch);
    return collect_notices();
  }
};

TEST_F(AliveEpochTest, ConfirmationsShareAnEpochAndLeaveTheDaemonRecordsAlone) {
  const json version = get_item("/v1/daemons/3")["version"];
  const Epoch epoch = get_epoch();
  for (DaemonId id = 0; id < 23; ++id) get_library(id).confirm_alive(epoch);
  EXPECT_EQ(run_controller(collect_notices(), std::chrono::milliseconds(30)), 1);
  for (DaemonId id = 0; id < 24; ++id) EXPECT_EQ(get_alive_epoch(id), id < 23 ? epoch : 0);
  EXPECT_EQ(get_item("/v1/daemons/3")["alive_through_epoch"], epoch);
  EXPECT_EQ(get_item("/v1/daemons/3")["version"], version);
  EXPECT_TRUE(collect_notices().empty());
}

TEST_F(AliveEpochTest, LateConfirmationLowersNothing) {
  const Notices late_notices = confirm_alive(3, get_epoch());
  change_daemon("mark_out", 5);
  const Epoch epoch = get_epoch();
  run_controller(confirm_alive(3, epoch));
  EXPECT_EQ(run_controller(late_notices), 0);
  EXPECT_EQ(apply_text(R"({"type": "daemon.confirm_alive", "confirmations": "3=1"})", kControllerPrincipal), "applied");
  EXPECT_EQ(get_alive_epoch(3), epoch);
}

TEST_F(AliveEpochTest, DownDaemonAndFutureEpochAreIgnored) {
  const Notices notices = confirm_alive(3, get_epoch());
  change_daemon("mark_down", 3);
  run_controller(notices);
  run_controller(confirm_alive(4, UINT64_MAX), std::chrono::seconds(2));
  EXPECT_EQ(apply_text(R"({"type": "daemon.confirm_alive", "confirmations": "4=1000 99=1"})", kControllerPrincipal),
            "applied");
  EXPECT_FALSE(map.records.find_record(map::make_alive_group_key(0)));
}

TEST_F(AliveEpochTest, ConfirmationWaitsForTheControllerToReceiveItsEpoch) {
  const Epoch epoch = get_epoch() + 1;
  EXPECT_EQ(run_controller(confirm_alive(3, epoch)), 0);
  change_daemon("mark_out", 5);
  EXPECT_EQ(run_controller(), 1);
  EXPECT_EQ(get_alive_epoch(3), epoch);
}

TEST_F(AliveEpochTest, RemovedDaemonLeavesNoRecord) {
  run_controller(confirm_alive(3, get_epoch()));
  change_daemon("remove", 3);
  EXPECT_FALSE(map.records.find_record(map::make_alive_group_key(3)));
}

TEST_F(AliveEpochTest, OnlyADownDaemonCanBeLostAndOnlyWithForce) {
  EXPECT_EQ(apply_text(R"({"type": "daemon.mark_lost", "id": 3, "force": true})"), "failed_precondition id");
  change_daemon("mark_down", 3);
  expect_force_required({{"type", "daemon.mark_lost"}, {"id", 3}}, "id");
  map.apply_valid_command(make_daemon_boot(3, 1), kControllerPrincipal);
  EXPECT_EQ(get_map().find_daemon_details(3)->lost_epoch, map.epoch);
  EXPECT_EQ(get_item("/v1/daemons/3")["lost_epoch"], map.epoch);
}

}  // namespace
}  // namespace clustermap::module_support

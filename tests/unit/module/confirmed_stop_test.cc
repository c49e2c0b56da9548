#include "base/features.h"
#include "map/keys.h"
#include "map/serving.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

class ConfirmedStopTest : public ModuleTest {
 protected:
  uint64_t get_boot_epoch() { return get_item("/v1/daemons/1")["up_from_epoch"].get<uint64_t>(); }
  std::string confirm_stop(uint64_t up_from_epoch, bool is_forced = false) {
    ++map.epoch;
    return apply_json(
        {{"type", "daemon.confirm_stopped"}, {"id", 1}, {"up_from_epoch", up_from_epoch}, {"force", is_forced}});
  }
  void boot_and_mark_down() {
    ++map.epoch;
    map.apply_valid_command(make_daemon_boot(1, get_boot_epoch()), kControllerPrincipal);
    ++map.epoch;
    map.apply_valid_command({{"type", "daemon.mark_down"}, {"id", 1}, {"force", true}});
  }
  bool is_declared_stopped() {
    return map::is_declared_stopped(*map::find_decoded<fb::Daemon>(map.records, map::make_daemon_key(1)));
  }
};

TEST_F(ConfirmedStopTest, CoversOnlyTheNamedBootAndLosesNoData) {
  boot_and_mark_down();
  const uint64_t first_boot_epoch = get_boot_epoch();
  EXPECT_FALSE(is_declared_stopped());
  ASSERT_EQ(confirm_stop(first_boot_epoch), "applied");
  EXPECT_TRUE(is_declared_stopped());
  EXPECT_EQ(get_item("/v1/daemons/1")["stopped_boot_epoch"], first_boot_epoch);
  EXPECT_FALSE(get_item("/v1/daemons/1").contains("lost_epoch"));

  boot_and_mark_down();
  EXPECT_EQ(confirm_stop(first_boot_epoch, /*is_forced=*/true), "stale_boot up_from_epoch");
  EXPECT_FALSE(is_declared_stopped());
}

TEST_F(ConfirmedStopTest, NeedsForceForADaemonThatIsUpAndMarksItDown) {
  EXPECT_EQ(confirm_stop(get_boot_epoch()), "unsafe_change id");
  ASSERT_EQ(confirm_stop(get_boot_epoch(), /*is_forced=*/true), "applied");
  EXPECT_EQ(get_item("/v1/daemons/1")["up"], false);
  EXPECT_TRUE(is_declared_stopped());
}

TEST_F(ConfirmedStopTest, NeedsForceWhileAPeerMayNotReadTheDeclaration) {
  json boot = make_daemon_boot(1, get_boot_epoch());
  boot["serves_by_peering"] = true;
  ++map.epoch;
  map.apply_valid_command(boot, kControllerPrincipal);
  map.apply_valid_command({{"type", "daemon.mark_down"}, {"id", 1}, {"force", true}});
  json peer_boot = make_daemon_boot(2, get_item("/v1/daemons/2")["up_from_epoch"]);
  peer_boot["features"] = kSupportedFeatures & ~kApplicationFeatures;
  map.apply_valid_command(peer_boot, kControllerPrincipal);
  EXPECT_EQ(confirm_stop(get_boot_epoch()), "unsafe_change id");
  EXPECT_EQ(confirm_stop(get_boot_epoch(), /*is_forced=*/true), "applied");
  map.apply_valid_command({{"type", "daemon.mark_down"}, {"id", 2}, {"force", true}});
  EXPECT_EQ(confirm_stop(get_boot_epoch()), "applied");
}

}  // namespace
}  // namespace clustermap::module_support

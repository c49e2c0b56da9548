#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

class DaemonTest : public ModuleTest {
 protected:
  json get_daemon(DaemonId id) { return get_item(fmt::format("/v1/daemons/{}", id)); }
  std::string mark_daemon(const std::string& state, DaemonId id) {
    return apply_json({{"type", "daemon.mark_" + state}, {"id", id}});
  }
  std::string boot_daemon(DaemonId id) {
    ++map.epoch;
    return apply_json(make_daemon_boot(id, get_daemon(id)["up_from_epoch"]), kControllerPrincipal);
  }
  std::string fail_daemon(DaemonId id, const char* reason = "reports") {
    return apply_json(
        {{"type", "daemon.fail"}, {"id", id}, {"up_from_epoch", get_daemon(id)["up_from_epoch"]}, {"reason", reason}},
        kControllerPrincipal);
  }
  std::string mark_out_automatically(DaemonId id) {
    return apply_json({{"type", "daemon.auto_out"}, {"id", id}, {"up_from_epoch", get_daemon(id)["up_from_epoch"]}},
                      kControllerPrincipal);
  }
  void set_flag(const char* flag, const char* scope) {
    map.apply_valid_command({{"type", "flag.set"}, {"flag", flag}, {"scope", scope}});
  }
};

TEST_F(DaemonTest, NewDaemonIsDownAndOutUntilItsFirstBoot) {
  ASSERT_EQ(apply_json(make_daemon_creation(30, 20, 9)), "applied");
  EXPECT_THAT(get_daemon(30), has_members(R"({"id": 30, "host": "host-20", "rack": "rack-9", "weight": 6.82,
      "device_class": "hdd", "up": false, "in": false, "addresses": [], "up_from_epoch": 0})"));
  EXPECT_EQ(get_daemon(30)["version"], map.command_index);
  EXPECT_EQ(get_daemon(30)["public_key"], make_public_key(30));
  ASSERT_EQ(boot_daemon(30), "applied");
  EXPECT_THAT(get_daemon(30),
              has_members(R"({"up": true, "in": true, "addresses": ["10.0.0.30:6800"], "up_from_epoch": 2})"));
}

TEST_F(DaemonTest, CreationRefusesAUsedIdAndASecondRackForAHost) {
  EXPECT_EQ(apply_json(make_daemon_creation(0, 0, 0)), "already_exists id");
  EXPECT_EQ(apply_json(make_daemon_creation(30, 0, 1)), "failed_precondition rack");
}

TEST_F(DaemonTest, InRatioCountsOutAndZeroWeightDaemons) {
  for (DaemonId id = 0; id < 5; ++id) ASSERT_EQ(mark_daemon("out", id), "applied");
  ASSERT_EQ(apply_text(R"({"type": "daemon.reweight", "id": 5, "weight": 0})"), "applied");
  EXPECT_EQ(mark_daemon("out", 5), "applied");
  expect_force_required(R"({"type": "daemon.mark_out", "id": 6})"_json, "id");
  expect_force_required(R"({"type": "daemon.reweight", "id": 7, "weight": 0})"_json, "id");
  expect_force_required(R"({"type": "daemon.reweight", "id": 8, "weight": 0.000001})"_json, "id");
  EXPECT_EQ(get_daemon(8)["weight"], 0.000001);
  ASSERT_EQ(fail_daemon(9), "applied");
  EXPECT_EQ(mark_out_automatically(9), "unsafe_change id");
}

TEST_F(DaemonTest, UpRatioLimitsEverythingButShutdown) {
  for (DaemonId id = 0; id < 16; ++id) ASSERT_EQ(mark_daemon("down", id), "applied");
  EXPECT_EQ(fail_daemon(16), "unsafe_change id");
  EXPECT_EQ(fail_daemon(16, "shutdown"), "applied");
  expect_force_required(R"({"type": "daemon.mark_down", "id": 17})"_json, "id");
  expect_force_required({{"type", "daemon.replace"}, {"id", 18}, {"public_key", make_public_key(99)}}, "id");
}

TEST_F(DaemonTest, ReplacementKeepsPlacementAndRefusesTheOldKey) {
  const json placement = map.run_query("/v1/placement?pool=volumes&pg=5");
  const DaemonId id = placement["primary"];
  ASSERT_EQ(apply_json({{"type", "daemon.replace"}, {"id", id}, {"public_key", make_public_key(99)}}), "applied");
  EXPECT_EQ(map.run_query("/v1/placement?pool=volumes&pg=5")["daemons"], placement["daemons"]);
  EXPECT_THAT(get_daemon(id), has_members(R"({"up": false, "addresses": []})"));
  EXPECT_EQ(boot_daemon(id), "failed_precondition public_key");
}

TEST_F(DaemonTest, RemovalDeletesTheDaemonsOverrides) {
  ASSERT_EQ(mark_daemon("down", 4), "applied");
  expect_force_required(R"({"type": "daemon.remove", "id": 4})"_json, "id");
  EXPECT_EQ(list_field("/v1/overrides", "pg"), json::array());
  EXPECT_EQ(mark_daemon("in", 4), "not_found id");
}

TEST_F(DaemonTest, HostMoveDeletesOnlyTheOverridesThatItInvalidates) {
  ASSERT_EQ(apply_text(R"({"type": "override.set", "pool": "volumes", "pg": 1, "daemons": [1, 8, 12]})"), "applied");
  json move = R"({"type": "host.move", "host": "host-0", "rack": "rack-1", "if_version": 1})"_json;
  EXPECT_EQ(apply_json(move), "version_mismatch if_version");
  move["if_version"] = map.run_query("/v1/topology")["racks"][0]["hosts"][0]["version"];
  ASSERT_EQ(apply_json(move), "applied");
  EXPECT_EQ(list_field("/v1/daemons?rack=rack-1", "id"), json({0, 1, 4, 5, 6, 7}));
  EXPECT_EQ(list_field("/v1/overrides", "pg"), json::array({1}));
  EXPECT_EQ(apply_text(R"({"type": "host.move", "host": "host", "rack": "rack-1"})"), "not_found host");
}

TEST_F(DaemonTest, CommandsAboutAnEarlierBootChangeNothing) {
  ASSERT_EQ(boot_daemon(0), "applied");
  EXPECT_EQ(
      apply_text(R"({"type": "daemon.fail", "id": 0, "up_from_epoch": 1, "reason": "reports"})", kControllerPrincipal),
      "stale_boot up_from_epoch");
  EXPECT_EQ(apply_json(make_daemon_boot(0, 1), kControllerPrincipal), "stale_boot previous_up_from_epoch");
  ASSERT_EQ(fail_daemon(0), "applied");
  EXPECT_EQ(fail_daemon(0), "failed_precondition id");
  EXPECT_EQ(apply_text(R"({"type": "daemon.auto_out", "id": 0, "up_from_epoch": 1})", kControllerPrincipal),
            "stale_boot up_from_epoch");
}

TEST_F(DaemonTest, BootUndoesAnAutomaticButNotAManualMarkOut) {
  EXPECT_EQ(mark_out_automatically(0), "failed_precondition id");
  ASSERT_EQ(fail_daemon(0), "applied");
  ASSERT_EQ(mark_out_automatically(0), "applied");
  ASSERT_EQ(boot_daemon(0), "applied");
  EXPECT_EQ(get_daemon(0)["in"], true);
  ASSERT_EQ(mark_daemon("out", 0), "applied");
  ASSERT_EQ(boot_daemon(0), "applied");
  EXPECT_EQ(get_daemon(0)["in"], false);
}

TEST_F(DaemonTest, AWholeRackIsNeverMarkedOutAutomatically) {
  for (DaemonId id = 4; id < 8; ++id) ASSERT_EQ(fail_daemon(id), "applied");
  EXPECT_EQ(mark_out_automatically(4), "unsafe_change id");
  ASSERT_EQ(boot_daemon(7), "applied");
  EXPECT_EQ(mark_out_automatically(4), "applied");
}

TEST_F(DaemonTest, FlagsApplyWithinTheirScope) {
  set_flag("nodown", "host:host-0");
  EXPECT_EQ(fail_daemon(0), "blocked_by_flag id");
  EXPECT_EQ(fail_daemon(0, "shutdown"), "applied");
  EXPECT_EQ(fail_daemon(4), "applied");
  set_flag("noout", "rack:rack-0");
  EXPECT_EQ(mark_out_automatically(0), "blocked_by_flag id");
  EXPECT_EQ(mark_out_automatically(4), "applied");
  set_flag("noin", "cluster");
  EXPECT_EQ(boot_daemon(4), "applied");
  EXPECT_EQ(get_daemon(4)["in"], false);
  set_flag("noup", "cluster");
  EXPECT_EQ(boot_daemon(0), "blocked_by_flag id");
  EXPECT_EQ(apply_text(R"({"type": "flag.set", "flag": "noout", "scope": "rack:rack"})"), "not_found scope");
  EXPECT_EQ(apply_text(R"({"type": "flag.unset", "flag": "pause", "scope": "cluster"})"), "not_found flag");
}

TEST_F(DaemonTest, FlagAndMaintenanceEachRemoveOnlyTheirOwnNoout) {
  const json set = R"({"type": "flag.set", "flag": "noout", "scope": "rack:rack-0"})"_json;
  const json unset = R"({"type": "flag.unset", "flag": "noout", "scope": "rack:rack-0"})"_json;
  const json enter = R"({"type": "maintenance.enter", "scope": "rack:rack-0", "force": true})"_json;
  const json exit = R"({"type": "maintenance.exit", "scope": "rack:rack-0"})"_json;
  ASSERT_EQ(fail_daemon(0), "applied");
  for (const auto& [first, second] : {std::pair(set, enter), std::pair(enter, set)}) {
    for (const auto& [removal, last_removal] : {std::pair(exit, unset), std::pair(unset, exit)}) {
      for (const json& command : {first, second, first, removal}) map.apply_valid_command(command);
      EXPECT_EQ(mark_out_automatically(0), "blocked_by_flag id");
      EXPECT_EQ(map.run_query("/v1/flags")["items"][0].contains("maintenance"), removal == unset);
      if (removal == exit) {
        EXPECT_EQ(apply_json(exit), "not_found scope");
      }
      map.apply_valid_command(last_removal);
      EXPECT_EQ(map.run_query("/v1/flags")["items"], json::array());
    }
  }
}

TEST_F(DaemonTest, RecentDownCountCountsFailuresLessThanTenMinutesApart) {
  const auto count_after_failure = [this](int64_t delay_ms, const char* reason) {
    map.timestamp_ms += delay_ms;
    EXPECT_EQ(fail_daemon(0, reason), "applied");
    EXPECT_EQ(get_daemon(0)["down_since_ms"], map.timestamp_ms);
    EXPECT_EQ(boot_daemon(0), "applied");
    return get_daemon(0)["recent_down_count"];
  };
  EXPECT_EQ(count_after_failure(0, "reports"), 1);
  EXPECT_EQ(count_after_failure(599'999, "beacon_timeout"), 2);
  EXPECT_EQ(count_after_failure(1, "shutdown"), 2);
  EXPECT_EQ(count_after_failure(600'000, "reports"), 1);
}

TEST_F(DaemonTest, DownReasonLastsUntilTheNextBoot) {
  const auto get_reason = [this](DaemonId id) { return get_item(fmt::format("/v1/daemons/{}", id)).at("down_reason"); };
  map.apply_valid_command(make_daemon_creation(24, 0, 0));
  EXPECT_EQ(get_reason(24), "never_booted");
  DaemonId id = 0;
  for (const char* reason : {"reports", "beacon_timeout", "shutdown"}) {
    json failure = {{"type", "daemon.fail"}, {"id", id}, {"up_from_epoch", 1}, {"reason", reason}};
    if (id == 0) failure["reporters"] = {8, 12};
    map.apply_valid_command(failure, kControllerPrincipal);
    EXPECT_EQ(get_reason(id++), reason);
  }
  for (const DaemonId marked_id : {0, 3}) map.apply_valid_command({{"type", "daemon.mark_down"}, {"id", marked_id}});
  EXPECT_THAT(get_item("/v1/daemons/0"), has_members(R"({"down_reason": "reports", "down_reporters": [8, 12]})"));
  EXPECT_EQ(get_reason(3), "marked_down");
  map.apply_valid_command({{"type", "daemon.replace"}, {"id", 4}, {"public_key", make_public_key(99)}});
  EXPECT_EQ(get_reason(4), "replaced");
  map.apply_valid_command(make_daemon_boot(0, 1), kControllerPrincipal);
  EXPECT_EQ(get_reason(0), nullptr);
  EXPECT_FALSE(get_item("/v1/daemons/0").contains("down_reporters"));
}

TEST_F(DaemonTest, PgCountFollowsAnOverrideWithAnInactiveDaemonAndItsChildren) {
  map.apply_valid_command(R"({"type": "pool.delete", "name": "archive", "confirm": "archive"})"_json);
  for (uint32_t pg = 0; pg < 64; ++pg) {
    map.apply_valid_command({{"type", "override.set"}, {"pool", "volumes"}, {"pg", pg}, {"daemons", {0, 4, 8}}});
  }
  map.apply_valid_command(R"({"type": "pool.update", "name": "volumes", "pg_count": 256})"_json);
  map.apply_valid_command(R"({"type": "daemon.mark_out", "id": 8})"_json);
  uint64_t total_count = 0;
  for (DaemonId id = 0; id < 24; ++id)
    total_count += get_item(fmt::format("/v1/daemons/{}", id)).at("pg_count").get<uint64_t>();
  EXPECT_EQ(total_count, 3 * 256);
  EXPECT_EQ(get_item("/v1/daemons/0")["pg_count"], 256);
  EXPECT_FALSE(get_item("/v1/daemons/0?count_pgs=false").contains("pg_count"));
}

}  // namespace
}  // namespace clustermap::module_support

// Commands that change nothing, and records that refer to a deleted daemon, host or rack.
#include "fixture.h"
#include "map/acting_sets.h"
#include "map/keys.h"
#include "module/errors.h"

namespace clustermap::module_support {
namespace {

using RecordLifetimeTest = ModuleTest;

TEST_F(RecordLifetimeTest, RepeatingAnyCommandWritesNothing) {
  for (const auto& [principal, body] : make_sample_commands()) {
    map.timestamp_ms += 1'000'000;
    if (body["type"] == "daemon.mark_lost") ++map.epoch;
    map.apply_valid_command(body, principal);
    if (principal == kControllerPrincipal || body.contains("ttl_seconds")) continue;
    TestMap later_map = map;
    later_map.timestamp_ms += 1000;
    ++later_map.epoch;
    // These extend the fence to the instances that have been assigned since.
    const bool is_location_fence = body["type"] == "host.fence" || body["type"] == "site.fence";
    const bool writes_again = is_location_fence || body["type"] == "snapshot.allocate";
    EXPECT_EQ(later_map.apply_command(body, principal).writes_size(), writes_again ? 1 : 0) << body;
  }
}

TEST_F(RecordLifetimeTest, MarkingInADownDaemonThatIsInWritesNothing) {
  map.apply_valid_command({{"type", "daemon.mark_down"}, {"id", 1}});
  map.timestamp_ms += 1000;
  EXPECT_EQ(map.apply_command({{"type", "daemon.mark_in"}, {"id", 1}}).writes_size(), 0);
}

TEST_F(RecordLifetimeTest, BatchWithoutNetEffectKeepsTheVersion) {
  const json client = get_item("/v1/clients/vm-0");
  const json grant{
      {"type", "client.grant"}, {"name", "vm-0"}, {"public_keys", client["public_keys"]}, {"pools", client["pools"]}};
  const auto result = map.apply_command(make_batch({{{"type", "client.revoke"}, {"name", "vm-0"}}, grant}));
  EXPECT_EQ(describe_result(result), "applied");
  for (const pb::Write& write : result.writes()) EXPECT_EQ(get_section(write.key()), Section::kSystem) << write.key();
  EXPECT_EQ(get_item("/v1/clients/vm-0"), client);
}

class VacatedScopeTest : public ModuleTest {
 protected:
  VacatedScopeTest() {
    map.apply_valid_command(make_daemon_creation(24, 20, 20));
    for (const char* scope : {"cluster", "host:host-0", "host:host-20", "rack:rack-20"}) {
      map.apply_valid_command({{"type", "flag.set"}, {"flag", "noout"}, {"scope", scope}});
    }
  }
};

TEST_F(VacatedScopeTest, NewHostInheritsNoFlag) {
  map.apply_valid_command(make_batch({{{"type", "daemon.remove"}, {"id", 24}}, make_daemon_creation(25, 20, 20)}));
  EXPECT_EQ(list_field("/v1/flags", "scope"), json({"cluster", "host:host-0"}));
}

TEST_F(VacatedScopeTest, RelocationDeletesTheFlagsOfEmptyScopes) {
  map.apply_valid_command({{"type", "daemon.update"}, {"id", 24}, {"host", "host-21"}});
  EXPECT_EQ(list_field("/v1/flags", "scope"), json({"cluster", "host:host-0", "rack:rack-20"}));
  map.apply_valid_command({{"type", "host.move"}, {"host", "host-21"}, {"rack", "rack-0"}});
  EXPECT_EQ(list_field("/v1/flags", "scope"), json({"cluster", "host:host-0"}));
}

TEST_F(VacatedScopeTest, UpgradeDeletesOrphanedFlags) {
  fb::FlagT flag;
  flag.flag = "noout";
  flag.scope = "host:removed";
  map.records.put_record(map::make_flag_key(flag.flag, flag.scope), map::encode_record(flag));
  map.records = *map.migrate_records({2, 3});
  EXPECT_EQ(list_field("/v1/flags", "scope"), json({"cluster", "host:host-0", "host:host-20", "rack:rack-20"}));
}

TEST_F(RecordLifetimeTest, RemovedDaemonLeavesTheActingSets) {
  map.apply_valid_command({{"type", "feature.require"}, {"feature", "acting_sets"}});
  for (const auto& [pool_id, changes] : {std::pair(1, "0/0=4,8,12 1/0=8 2/0=0,4"), {2, "0/0=0,2,8,4,6,10"}}) {
    map.apply_valid_command({{"type", "pg.set_acting"}, {"pool_id", pool_id}, {"changes", changes}},
                            kControllerPrincipal);
  }
  json batch = make_batch({{{"type", "daemon.remove"}, {"id", 8}}, make_daemon_creation(8, 20, 20)});
  batch["commands"][1]["public_key"] = make_public_key(100);
  batch["force"] = true;
  map.apply_valid_command(batch);
  EXPECT_EQ(list_field("/v1/acting-sets", "acting_sets"),
            R"([{"0": [4, 12], "2": [0, 4]}, {"0": [0, 2, -1, 4, 6, 10]}])"_json);
  EXPECT_EQ(map::find_acting_set(map.records, 1, 0).sequence, 2);
}

}  // namespace
}  // namespace clustermap::module_support

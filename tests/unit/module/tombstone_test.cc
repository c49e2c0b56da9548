#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

class TombstoneTest : public ModuleTest {
 protected:
  // Applies the forced command in an epoch of its own.
  std::string change_daemon(const std::string& verb, DaemonId id, json fields = json::object()) {
    ++map.epoch;
    fields.update({{"type", "daemon." + verb}, {"id", id}, {"force", true}});
    return apply_json(fields);
  }
  std::string replace_disk(DaemonId id, uint64_t key_seed) {
    return change_daemon("replace", id, {{"public_key", make_public_key(key_seed)}});
  }
  std::string boot_disk(DaemonId id, uint64_t key_seed) {
    ++map.epoch;
    json boot = make_daemon_boot(id, get_item(fmt::format("/v1/daemons/{}", id))["up_from_epoch"].get<uint64_t>());
    boot.update({{"public_key", make_public_key(key_seed)}, {"instance_id", fmt::format("boot-{}", map.epoch)}});
    return apply_json(boot, kControllerPrincipal);
  }
  bool has_warning() {
    return std::ranges::count(list_field("/v1/health", "code", "warnings"), "disks_unreleased") > 0;
  }
};

TEST_F(TombstoneTest, OnlyADiskThatMayHoldDataLeavesOne) {
  map.apply_valid_command(make_daemon_creation(24, 0, 0));
  ASSERT_EQ(change_daemon("remove", 24), "applied");
  EXPECT_FALSE(has_warning());
  EXPECT_EQ(change_daemon("release_disk", 24), "not_found id");
  ASSERT_EQ(change_daemon("remove", 1), "applied");
  ASSERT_EQ(replace_disk(2, 100), "applied");
  ASSERT_EQ(replace_disk(2, 101), "applied");
  EXPECT_EQ(list_field("/v1/tombstones", "id"), json({1, 2}));
  EXPECT_EQ(get_item("/v1/tombstones/2")["disks"].size(), 1);
  EXPECT_THAT(get_item("/v1/tombstones/1")["disks"][0], has_members(R"({"removed": true, "host": "host-0"})"));
  EXPECT_TRUE(has_warning());
}

TEST_F(TombstoneTest, NoKeyWithWhichADiskHasBootedIsAcceptedAsNew) {
  EXPECT_EQ(replace_disk(2, 2), "failed_precondition public_key");
  ASSERT_EQ(replace_disk(2, 100), "applied");
  EXPECT_EQ(replace_disk(2, 2), "failed_precondition public_key");
  EXPECT_EQ(replace_disk(2, 100), "applied");
  EXPECT_EQ(boot_disk(2, 2), "failed_precondition public_key");
  ASSERT_EQ(boot_disk(2, 100), "applied");
  EXPECT_EQ(replace_disk(2, 100), "failed_precondition public_key");
}

TEST_F(TombstoneTest, NoCommandGivesADaemonTheKeyOfAnUnreleasedDisk) {
  const json old_key = {{"public_key", make_public_key(1)}};
  json fields = {{"host", "host-0"}, {"rack", "rack-0"}, {"weight", 1}};
  fields.update(old_key);
  ASSERT_EQ(change_daemon("remove", 1), "applied");
  EXPECT_EQ(change_daemon("create", 1, fields), "failed_precondition public_key");
  fields["public_key"] = make_public_key(100);
  ASSERT_EQ(change_daemon("create", 1, fields), "applied");
  ASSERT_EQ(change_daemon("set_key", 1), "applied");
  EXPECT_EQ(change_daemon("set_key", 1, old_key), "failed_precondition public_key");
  ASSERT_EQ(change_daemon("release_disk", 1), "applied");
  EXPECT_EQ(change_daemon("set_key", 1, old_key), "applied");
}

TEST_F(TombstoneTest, ReleaseNeedsForceWithoutReportsAndEndsTheWaiting) {
  ASSERT_EQ(replace_disk(2, 100), "applied");
  const uint64_t retirement_epoch = map.epoch;
  ASSERT_EQ(boot_disk(2, 100), "applied");
  EXPECT_FALSE(get_item("/v1/daemons/2").contains("lost_epoch"));
  expect_force_required(R"({"type": "daemon.release_disk", "id": 2})"_json, "id");
  EXPECT_EQ(get_item("/v1/daemons/2")["lost_epoch"], retirement_epoch);
  EXPECT_FALSE(has_warning());
  EXPECT_EQ(change_daemon("restore_disk", 2), "not_found id");
}

TEST_F(TombstoneTest, BatchCannotReleaseTheDiskThatItRetires) {
  map.apply_valid_command(R"({"type": "daemon.set_full", "id": 5, "up_from_epoch": 1, "full": false})"_json,
                          kControllerPrincipal);
  EXPECT_EQ(apply_json(make_batch(R"([{"type": "daemon.remove", "id": 1, "force": true},
                                      {"type": "daemon.release_disk", "id": 1}])"_json)),
            "unsafe_change id");
}

TEST_F(TombstoneTest, MarkLostNamesATombstoneAndSparesTheSuccessor) {
  ASSERT_EQ(change_daemon("remove", 1), "applied");
  ASSERT_EQ(replace_disk(2, 100), "applied");
  const uint64_t retirement_epoch = map.epoch;
  ASSERT_EQ(boot_disk(2, 100), "applied");
  EXPECT_EQ(list_field("/v1/tombstones", "lost"), json({false, false}));
  for (const DaemonId id : {1, 2}) expect_force_required({{"type", "daemon.mark_lost"}, {"id", id}}, "id");
  EXPECT_EQ(list_field("/v1/tombstones", "lost"), json({true, true}));
  EXPECT_EQ(get_item("/v1/daemons/2")["lost_epoch"], retirement_epoch);
  ASSERT_EQ(replace_disk(2, 101), "applied");
  EXPECT_EQ(get_item("/v1/tombstones/2")["lost"], false);
}

TEST_F(TombstoneTest, RestoredDiskHasItsRecordAndBoots) {
  ASSERT_EQ(change_daemon("mark_down", 1), "applied");
  json expected = get_item("/v1/daemons/1");
  for (const bool is_removal : {false, true}) {
    ASSERT_EQ(is_removal ? change_daemon("remove", 1) : replace_disk(1, 100), "applied");
    ASSERT_EQ(change_daemon("restore_disk", 1), "applied");
    expected["version"] = get_item("/v1/daemons/1")["version"];
    EXPECT_EQ(get_item("/v1/daemons/1"), expected);
    EXPECT_FALSE(has_warning());
  }
  EXPECT_EQ(boot_disk(1, 1), "applied");
}

TEST_F(TombstoneTest, RestorationRetiresAUsedSuccessorAndKeepsItsBoot) {
  ASSERT_EQ(replace_disk(1, 100), "applied");
  ASSERT_EQ(boot_disk(1, 100), "applied");
  const json successor = get_item("/v1/daemons/1");
  EXPECT_EQ(change_daemon("restore_disk", 1), "failed_precondition id");
  ASSERT_EQ(change_daemon("mark_down", 1), "applied");
  EXPECT_EQ(change_daemon("restore_disk", 1, {{"epoch", 1}}), "not_found epoch");
  ASSERT_EQ(change_daemon("restore_disk", 1), "applied");
  EXPECT_EQ(get_item("/v1/daemons/1")["instance_id"], successor["instance_id"]);
  EXPECT_EQ(get_item("/v1/tombstones/1")["disks"][0]["public_key"], successor["public_key"]);
  EXPECT_EQ(boot_disk(1, 1), "applied");
}

}  // namespace
}  // namespace clustermap::module_support

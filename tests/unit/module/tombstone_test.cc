#include <random>

#include "map/serving.h"
#include "map/tombstones.h"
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
  const fb::Daemon* find_daemon(DaemonId id) {
    return map::find_decoded<fb::Daemon>(map.records, map::make_daemon_key(id));
  }
  // As ClusterMap::is_daemon_lost() for a daemon that exists.
  bool is_lost(DaemonId id, EpochNumber epoch) {
    const fb::DaemonT daemon = map::unpack_record(*find_daemon(id));
    const auto* tombstone = map::find_decoded<fb::Tombstone>(map.records, map::make_tombstone_key(id));
    return map::find_awaited_epoch(&daemon, tombstone ? map::unpack_record(*tombstone) : fb::TombstoneT(), epoch) >
           epoch;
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

TEST_F(TombstoneTest, MarkLostCoversOneDiskAndRefusesToGuessWhich) {
  ASSERT_EQ(replace_disk(2, 100), "applied");
  const uint64_t retirement_epoch = map.epoch;
  ASSERT_EQ(boot_disk(2, 100), "applied");
  const EpochNumber boot_epoch = map.epoch;
  EXPECT_EQ(change_daemon("mark_lost", 2, {{"epoch", 0}}), "failed_precondition id");
  ASSERT_EQ(change_daemon("mark_down", 2), "applied");
  EXPECT_EQ(change_daemon("mark_lost", 2), "failed_precondition epoch");
  EXPECT_EQ(change_daemon("mark_lost", 2, {{"epoch", 1}}), "not_found epoch");
  ASSERT_EQ(change_daemon("mark_lost", 2, {{"epoch", 0}}), "applied");
  EXPECT_TRUE(is_lost(2, boot_epoch));
  EXPECT_TRUE(map::is_declared_stopped(*find_daemon(2)));
  EXPECT_FALSE(is_lost(2, 1));
  EXPECT_EQ(find_daemon(2)->lost_epoch(), 0);
  EXPECT_EQ(get_item("/v1/tombstones/2")["disks"][0]["lost"], false);
  ASSERT_EQ(change_daemon("mark_lost", 2, {{"epoch", retirement_epoch}}), "applied");
  EXPECT_GT(find_daemon(2)->lost_epoch(), boot_epoch);
}

TEST_F(TombstoneTest, ReturnedDiskIsNotLostAndItsProcessStaysStopped) {
  ASSERT_EQ(change_daemon("mark_down", 2), "applied");
  ASSERT_EQ(change_daemon("mark_lost", 2), "applied");
  ASSERT_EQ(replace_disk(2, 100), "applied");
  ASSERT_EQ(change_daemon("restore_disk", 2), "applied");
  EXPECT_FALSE(is_lost(2, 1));
  EXPECT_TRUE(map::is_declared_stopped(*find_daemon(2)));
}

// Changes the disks of daemon 2, each of which is named by the seed of its key.
class DiskModelTest : public TombstoneTest {
 protected:
  void apply_change(const std::string& verb, json fields = json::object()) {
    EXPECT_EQ(change_daemon(verb, 2, std::move(fields)), "applied") << verb;
  }
  void set_lost(uint64_t disk_key, bool is_lost) {
    for (auto& [epoch, is_boot_lost] : boots[disk_key]) is_boot_lost = is_lost;
  }
  void switch_disk(uint64_t next_key) { retired_keys[map.epoch] = std::exchange(key, next_key); }

  void apply_random_change(std::mt19937& random_engine, uint64_t unused_key) {
    const auto retired =
        std::next(retired_keys.begin(), static_cast<int>(random_engine() % std::max<size_t>(retired_keys.size(), 1)));
    const uint32_t action = random_engine() % (retired_keys.empty() ? 4 : 7);
    if (action <= 1 && retired_keys.size() < map::kMaxRetiredDiskCount) {
      apply_change("replace", {{"public_key", make_public_key(unused_key)}});
      switch_disk(unused_key);
    }
    if (action <= 2) {
      EXPECT_EQ(boot_disk(2, key), "applied");
      boots[key][map.epoch] = false;
      apply_change("mark_down");
    } else if (action <= 4) {
      apply_change("mark_lost", {{"epoch", action == 3 ? 0 : retired->first}});
      set_lost(action == 3 ? key : retired->second, true);
    } else if (action == 5) {
      apply_change("restore_disk", {{"epoch", retired->first}});
      switch_disk(retired_keys.extract(retired).mapped());
      set_lost(key, false);
    } else {
      apply_change("release_disk");
      for (const auto& [epoch, retired_key] : std::exchange(retired_keys, {})) set_lost(retired_key, true);
    }
  }

  void check_boots() {
    // Until a returned disk boots, it also stands for the latest boot of another.
    const uint64_t latest_boot_epoch = find_daemon(2)->up_from_epoch();
    for (const auto& [disk_key, disk_boots] : boots) {
      for (const auto& [epoch, is_boot_lost] : disk_boots) {
        if (!is_boot_lost) EXPECT_LE(find_daemon(2)->lost_epoch(), epoch);
        if (!is_boot_lost || epoch != latest_boot_epoch) EXPECT_EQ(is_lost(2, epoch), is_boot_lost) << epoch;
      }
    }
  }

  uint64_t key = 0;                                    // Of the current disk.
  std::map<uint64_t, uint64_t> retired_keys;           // By epoch.
  std::map<uint64_t, std::map<uint64_t, bool>> boots;  // By key and epoch: whether a declaration covers it.
};

TEST_F(DiskModelTest, DeclarationsCoverExactlyTheBootsOfTheirDisks) {
  apply_change("mark_down");
  const TestMap initial_map = map;
  for (uint32_t seed = 0; seed < 100; ++seed) {
    map = initial_map;
    key = 2;
    retired_keys.clear();
    boots = {{key, {{1, false}}}};
    std::mt19937 random_engine(seed);
    for (uint64_t step = 0; step < 14; ++step) {
      apply_random_change(random_engine, 100 + step);
      check_boots();
      ASSERT_FALSE(HasFailure()) << "seed " << seed << ", step " << step;
    }
  }
}

TEST_F(TombstoneTest, BootedDiskWithoutWeightLeavesOne) {
  ASSERT_EQ(change_daemon("reweight", 2, {{"weight", 0}}), "applied");
  ASSERT_EQ(replace_disk(2, 100), "applied");
  ASSERT_EQ(change_daemon("release_disk", 2), "applied");
  ASSERT_EQ(boot_disk(2, 100), "applied");
  ASSERT_EQ(change_daemon("remove", 2), "applied");
  EXPECT_TRUE(has_warning());
}

TEST_F(TombstoneTest, RemovalIsGuardedForARetiredDiskUntilThatIsLost) {
  ASSERT_EQ(replace_disk(2, 100), "applied");
  ASSERT_EQ(change_daemon("mark_out", 2), "applied");
  map.adds_evidence = false;
  const json removal = {{"type", "daemon.remove"}, {"id", 2}};
  EXPECT_EQ(apply_json(removal), "stale_evidence");
  ASSERT_EQ(change_daemon("mark_lost", 2), "applied");
  EXPECT_EQ(apply_json(removal), "applied");
}

TEST_F(TombstoneTest, BootOfAReturnedDiskUndoesOnlyAnAutomaticMarkOut) {
  for (const DaemonId id : {2, 6}) {
    ASSERT_EQ(replace_disk(id, 100), "applied");
    if (id == 2) {
      map.apply_valid_command({{"type", "daemon.auto_out"}, {"id", id}, {"up_from_epoch", 1}}, kControllerPrincipal);
    } else {
      ASSERT_EQ(change_daemon("mark_out", id), "applied");
    }
    ASSERT_EQ(change_daemon("restore_disk", id), "applied");
    ASSERT_EQ(boot_disk(id, id), "applied");
    EXPECT_EQ(find_daemon(id)->is_in(), id == 2);
  }
}

TEST_F(TombstoneTest, CancelledBootKeepsEachDeclaration) {
  for (const DaemonId id : {2, 6}) {
    ASSERT_EQ(change_daemon("mark_down", id), "applied");
    ASSERT_EQ(id == 2 ? change_daemon("mark_lost", id) : change_daemon("confirm_stopped", id, {{"up_from_epoch", 1}}),
              "applied");
    for (int count = 0; count < 3; ++count) {
      ++map.epoch;
      const uint64_t boot_epoch = find_daemon(id)->up_from_epoch();
      map.apply_valid_command({{"type", "daemon.cancel_boot"}, {"id", id}, {"up_from_epoch", boot_epoch}},
                              kControllerPrincipal);
      EXPECT_GT(find_daemon(id)->up_from_epoch(), boot_epoch);
      EXPECT_TRUE(map::is_declared_stopped(*find_daemon(id)));
      EXPECT_EQ(is_lost(id, find_daemon(id)->up_from_epoch()), id == 2);
    }
    ASSERT_EQ(boot_disk(id, id), "applied");
    ASSERT_EQ(change_daemon("mark_down", id), "applied");
    EXPECT_FALSE(map::is_declared_stopped(*find_daemon(id)));
  }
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

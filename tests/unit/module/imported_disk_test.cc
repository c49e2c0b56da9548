#include "base/features.h"
#include "map/keys.h"
#include "map/record_codec.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

// The daemons 30 to 33 are in and have not booted. PG 0 of the pool "imported" is pinned on the first three.
class ImportedDiskTest : public ModuleTest {
 protected:
  void SetUp() override {
    for (DaemonId id = 30; id < 34; ++id) {
      map.apply_valid_command(make_daemon_creation(id, id, id));
      map.apply_valid_command({{"type", "daemon.mark_in"}, {"id", id}});
    }
    for (DaemonId id = 0; id < 24; ++id) {
      json boot = make_daemon_boot(id, 1);
      boot["features"] = kSupportedFeatures;
      map.apply_valid_command(boot, kControllerPrincipal);
    }
    map.apply_valid_command(R"({"type": "pool.create", "name": "imported", "pg_count": 1, "size": 3,
                                "placement_version": 2})"_json);
    map.apply_valid_command(make_pin({30, 31, 32}));
  }

  static json make_pin(const std::vector<DaemonId>& ids, std::string_view pool = "imported") {
    return {{"type", "override.set"}, {"pool", pool}, {"pg", 0}, {"daemons", ids}, {"pinned", true}, {"force", true}};
  }
  std::vector<DaemonId> list_imported_ids() {
    std::vector<DaemonId> ids;
    for (const json response = map.run_query("/v1/daemons"); const json& item : response["items"]) {
      if (item.contains("imported")) ids.push_back(item["id"]);
    }
    return ids;
  }
  // Returns the imported ids after an upgrade of the records as a module of release 0.6 has written them.
  std::vector<DaemonId> list_migrated_ids() {
    const RecordSet initial_records = map.records;
    for (const DaemonId id : list_imported_ids()) {
      fb::DaemonT daemon = map::unpack_record(*map::find_decoded<fb::Daemon>(map.records, map::make_daemon_key(id)));
      daemon.is_imported = false;
      map.records.put_record(map::make_daemon_key(id), map::encode_record(daemon));
    }
    map.records = *map.migrate_records({5, 6});
    std::vector<DaemonId> ids = list_imported_ids();
    map.records = initial_records;
    return ids;
  }
};

TEST_F(ImportedDiskTest, PinnedDiskHoldsDataUntilItBootsOrIsRetired) {
  EXPECT_THAT(list_imported_ids(), testing::ElementsAre(30, 31, 32));
  map.apply_valid_command(make_daemon_boot(30), kControllerPrincipal);
  json replacement = {{"type", "daemon.replace"}, {"id", 31}, {"public_key", make_public_key(31)}, {"force", true}};
  EXPECT_EQ(apply_json(replacement), "failed_precondition public_key");
  replacement["public_key"] = make_public_key(100);
  map.apply_valid_command(replacement);
  for (const DaemonId id : {32, 33}) map.apply_valid_command({{"type", "daemon.remove"}, {"id", id}, {"force", true}});
  EXPECT_EQ(list_field("/v1/tombstones", "id"), json({31, 32}));
  map.apply_valid_command(make_pin({30, 31, 0}));
  EXPECT_THAT(list_imported_ids(), testing::IsEmpty());
  map.apply_valid_command({{"type", "daemon.restore_disk"}, {"id", 32}});
  EXPECT_THAT(list_imported_ids(), testing::ElementsAre(32));
}

TEST_F(ImportedDiskTest, PgLeavesItOnlyWithEvidenceOrAfterItsLoss) {
  json move = make_pin({0, 31, 32});
  move.erase("force");
  map.adds_evidence = false;
  for (const json& command :
       {R"({"type": "daemon.mark_out", "id": 30})"_json, R"({"type": "daemon.reweight", "id": 30, "weight": 0})"_json,
        R"({"type": "override.remove", "pool": "imported", "pg": 0})"_json, move}) {
    EXPECT_EQ(apply_json(command), "stale_evidence") << command;
  }
  EXPECT_EQ(apply_json({{"type", "daemon.mark_out"}, {"id", 33}}), "applied");
  map.apply_valid_command({{"type", "daemon.mark_lost"}, {"id", 30}, {"force", true}});
  EXPECT_EQ(apply_json({{"type", "daemon.mark_out"}, {"id", 30}}), "applied");
}

TEST_F(ImportedDiskTest, UpgradeMarksTheImportsOfRelease06) {
  EXPECT_THAT(list_migrated_ids(), testing::ElementsAre(30, 31, 32));
  // In a cluster from Ceph, a daemon's pins may have been released.
  map.apply_valid_command(R"({"type": "pool.create", "name": "ceph", "pg_count": 1, "size": 3,
                              "object_hash": "rjenkins"})"_json);
  map.apply_valid_command(make_daemon_creation(34, 34, 34));
  EXPECT_THAT(list_migrated_ids(), testing::ElementsAre(30, 31, 32, 33));
}

TEST_F(ImportedDiskTest, DaemonIsNotExcludedFromAPinThatPlacementCannotComplete) {
  map.apply_valid_command(R"({"type": "pool.create", "name": "wide", "pg_count": 1, "erasure": {"k": 7, "m": 2},
                              "failure_domain": "rack", "device_class": "hdd", "force": true})"_json);
  map.apply_valid_command(make_pin({0, 2, 4, 6, 8, 10, 12, 14, 16}, "wide"));
  EXPECT_EQ(apply_json({{"type", "daemon.reweight"}, {"id", 0}, {"weight", 0}}), "unsafe_change id");
  EXPECT_EQ(apply_json({{"type", "daemon.mark_out"}, {"id", 18}}), "applied");
  expect_force_required({{"type", "daemon.mark_out"}, {"id", 0}}, "id");
}

}  // namespace
}  // namespace clustermap::module_support

#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

class PoolTest : public ModuleTest {
 protected:
  std::string set_override(uint32_t pg, const json& daemons, const char* pool = "volumes") {
    return apply_json({{"type", "override.set"}, {"pool", pool}, {"pg", pg}, {"daemons", daemons}});
  }

  json deletion = R"({"type": "pool.delete", "name": "volumes", "confirm": "volumes"})"_json;
};

TEST_F(PoolTest, CreationAppliesDefaults) {
  EXPECT_THAT(get_item("/v1/pools/volumes"),
              has_members(R"({"size": 3, "min_size": 2, "erasure": null, "failure_domain": "rack"})"));
  EXPECT_THAT(get_item("/v1/pools/archive"),
              has_members(R"({"size": 6, "min_size": 5, "erasure": {"k": 4, "m": 2}, "failure_domain": "host"})"));
}

TEST_F(PoolTest, DefaultFailureDomainIsRackIfTheClassHasEnoughRacks) {
  // A daemon counts before its first boot.
  for (const DaemonId id : {30, 31, 32}) {
    json creation = make_daemon_creation(id, id, id / 2 % 10);
    creation["device_class"] = "nvme";
    map.apply_valid_command(creation);
  }
  const std::pair<const char*, const char*> cases[] = {
      {R"("size": 6)", "rack"},
      {R"("size": 8)", "host"},
      {R"("erasure": {"k": 4, "m": 2})", "rack"},
      {R"("erasure": {"k": 5, "m": 2}, "device_class": "ssd")", "host"},
      {R"("size": 2, "device_class": "nvme")", "rack"},
      {R"("size": 3, "device_class": "nvme")", "host"},
      {R"("size": 3, "failure_domain": "host")", "host"},
  };
  for (const auto& [fields, expected] : cases) {
    TestMap copy = map;
    copy.apply_valid_command(
        json::parse(fmt::format(R"({{"type": "pool.create", "name": "a", "pg_count": 8, {}}})", fields)));
    EXPECT_EQ(copy.run_query("/v1/pools/a")["item"]["failure_domain"], expected) << fields;
  }
}

TEST_F(PoolTest, CreationChecksFieldsTogether) {
  EXPECT_EQ(apply_text(R"({"type": "pool.create", "name": "a", "pg_count": 1})"), "invalid_argument size");
  EXPECT_EQ(apply_text(R"({"type": "pool.create", "name": "a", "pg_count": 1, "size": 3, "min_size": 4})"),
            "invalid_argument min_size");
  EXPECT_EQ(apply_text(R"({"type": "pool.create", "name": "a", "pg_count": 1, "erasure": {"k": 4}})"),
            "invalid_argument erasure.m");
  EXPECT_EQ(apply_text(R"({"type": "pool.create", "name": "volumes", "pg_count": 1, "size": 3})"),
            "already_exists name");
  expect_force_required(R"({"type": "pool.create", "name": "a", "pg_count": 1, "size": 1})"_json, "size");
}

TEST_F(PoolTest, IntegerMayHaveAZeroFractionOrAnExponent) {
  EXPECT_EQ(apply_text(R"({"type": "pool.update", "name": "volumes", "pg_count": 64.5})"), "invalid_argument pg_count");
  EXPECT_EQ(apply_text(R"({"type": "pool.update", "name": "volumes", "quota_bytes": 9007199254740993.0})"),
            "invalid_argument quota_bytes");
  ASSERT_EQ(apply_text(R"({"type": "pool.update", "name": "volumes", "pg_count": 128.0, "quota_bytes": 1e12})"),
            "applied");
  EXPECT_THAT(get_item("/v1/pools/volumes"), has_members(R"({"pg_count": 128, "quota_bytes": 1000000000000})"));
}

TEST_F(PoolTest, UpdateKeepsMinSizeWithinSize) {
  EXPECT_EQ(apply_text(R"({"type": "pool.update", "name": "volumes", "min_size": 4})"), "failed_precondition min_size");
  EXPECT_EQ(apply_text(R"({"type": "pool.update", "name": "archive", "min_size": 3})"), "failed_precondition min_size");
  EXPECT_EQ(apply_text(R"({"type": "pool.update", "name": "archive", "size": 7})"), "failed_precondition size");
  expect_force_required(R"({"type": "pool.update", "name": "volumes", "size": 1})"_json, "size");
  EXPECT_EQ(get_item("/v1/pools/volumes")["min_size"], 1);
  ASSERT_EQ(apply_text(R"({"type": "pool.update", "name": "volumes", "size": 5})"), "applied");
  EXPECT_EQ(get_item("/v1/pools/volumes")["min_size"], 3);
}

TEST_F(PoolTest, RenameKeepsGrantsAndOverrides) {
  EXPECT_EQ(apply_text(R"({"type": "pool.update", "name": "volumes", "new_name": "archive"})"),
            "already_exists new_name");
  ASSERT_EQ(apply_text(R"({"type": "pool.update", "name": "volumes", "new_name": "disks"})"), "applied");
  EXPECT_EQ(get_item("/v1/clients/vm-0")["pools"], R"({"disks": "rw"})"_json);
  EXPECT_EQ(list_field("/v1/overrides", "pool"), json::array({"disks"}));
  EXPECT_EQ(apply_json(deletion), "not_found name");
}

TEST_F(PoolTest, RecreatedPoolInheritsNoIdGrantOrOverride) {
  EXPECT_EQ(apply_text(R"({"type": "pool.delete", "name": "archive", "confirm": "yes"})"), "invalid_argument confirm");
  ASSERT_EQ(apply_text(R"({"type": "pool.delete", "name": "archive", "confirm": "archive"})"), "applied");
  expect_force_required(deletion, "name");
  ASSERT_EQ(apply_text(R"({"type": "pool.create", "name": "volumes", "pg_count": 8, "size": 3})"), "applied");
  EXPECT_EQ(get_item("/v1/pools/volumes")["id"], 3);
  EXPECT_EQ(get_item("/v1/clients/vm-0")["pools"], json::object());
  EXPECT_EQ(list_field("/v1/overrides", "pg"), json::array());
}

TEST_F(PoolTest, GrantsAreRevokedInSteps) {
  for (int index = 1; index <= 10'000; ++index) {
    map.apply_valid_command({{"type", "client.grant"},
                             {"name", fmt::format("vm-{}", index)},
                             {"public_keys", {make_public_key(index)}},
                             {"pools", {{"volumes", "rw"}, {"archive", "r"}}}});
  }
  deletion["force"] = true;
  for (int step = 0; step < 2; ++step) {
    EXPECT_EQ(list_field("/v1/clients?pool=volumes&limit=10000", "name").size(), step == 0 ? 10'000 : 5001);
    ASSERT_EQ(apply_text(R"({"type": "pool.revoke_grants", "name": "volumes", "confirm": "volumes"})"), "applied");
  }
  EXPECT_EQ(apply_json(deletion), "applied");
  EXPECT_EQ(get_item("/v1/clients/vm-9999")["pools"], R"({"archive": "r"})"_json);
}

TEST_F(PoolTest, OversizedWriteSetIsAnErrorAndNotAFault) {
  ASSERT_EQ(apply_text(R"({"type": "pool.update", "name": "archive", "pg_count": 32768, "force": true})"), "applied");
  for (uint32_t pg = 0; pg < 20'000; ++pg) ASSERT_EQ(set_override(pg, {0, 2, 4, 6, 8, 10}, "archive"), "applied");
  EXPECT_EQ(apply_text(R"({"type": "daemon.remove", "id": 2, "force": true})"), "limit_exceeded");
}

TEST_F(PoolTest, OverrideMustSatisfyItsPool) {
  EXPECT_EQ(set_override(64, {0, 4, 8}), "failed_precondition pg");
  EXPECT_EQ(set_override(1, {0, 4}), "failed_precondition daemons");
  EXPECT_EQ(set_override(1, {0, 4, 6}), "failed_precondition daemons");
  EXPECT_EQ(set_override(1, {0, 4, 4}), "invalid_argument daemons");
  EXPECT_EQ(set_override(1, {0, 4, 99}), "not_found daemons");
  EXPECT_EQ(set_override(1, {0, 4, 8}, "fast"), "not_found pool");
  ASSERT_EQ(apply_text(R"({"type": "pool.create", "name": "fast", "pg_count": 8, "size": 3, "device_class": "ssd",
                           "failure_domain": "host"})"),
            "applied");
  EXPECT_EQ(set_override(1, {1, 3, 4}, "fast"), "failed_precondition daemons");
  EXPECT_EQ(set_override(1, {1, 3, 5}, "fast"), "applied");
}

TEST_F(PoolTest, UpdateDeletesTheOverridesThatItInvalidates) {
  ASSERT_EQ(set_override(31, {0, 4, 8}), "applied");
  ASSERT_EQ(apply_text(R"({"type": "pool.update", "name": "volumes", "pg_count": 128, "size": 3})"), "applied");
  EXPECT_EQ(list_field("/v1/overrides", "pg"), json({0, 31}));
  ASSERT_EQ(apply_text(R"({"type": "pool.update", "name": "volumes", "size": 4})"), "applied");
  EXPECT_EQ(list_field("/v1/overrides", "pg"), json::array());
}

}  // namespace
}  // namespace clustermap::module_support

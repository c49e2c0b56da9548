#include "base/features.h"
#include "map/access.h"
#include "unit/module/fixture.h"

namespace clustermap::module_support {
namespace {

class AssignmentTest : public ModuleTest {
 protected:
  std::string assign_client(std::string_view instance_ids, std::string_view principal = "admin") {
    return apply_text(fmt::format(R"({{"type": "client.assign", "name": "vm-0", "instance_ids": {}}})", instance_ids),
                      principal);
  }

  // Returns those of the instances "a", "b" and "7" that the map admits.
  std::string list_admitted_instances() const {
    std::string ids;
    for (const char* id : {"a", "b", "7"}) ids += map::admits_instance(map.records, "vm-0", id) ? id : "";
    return ids;
  }

  const json grant = {
      {"type", "client.grant"}, {"name", "vm-0"}, {"public_keys", {make_public_key(5)}}, {"pools", json::object()}};
};

TEST_F(AssignmentTest, AdmitsOnlyTheAssignedInstances) {
  EXPECT_EQ(list_admitted_instances(), "ab7");
  EXPECT_FALSE(is_feature_required(map.records, Feature::kClientAssignment));
  ASSERT_EQ(assign_client(R"(["a", 7])"), "applied");
  EXPECT_TRUE(is_feature_required(map.records, Feature::kClientAssignment));
  EXPECT_EQ(list_admitted_instances(), "a7");
  EXPECT_THAT(get_item("/v1/clients/vm-0"), has_members(R"({"instance_ids": ["a", "7"], "pools": {"volumes": "rw"}})"));
  ASSERT_EQ(assign_client("[]"), "applied");
  EXPECT_EQ(list_admitted_instances(), "");
  EXPECT_EQ(get_item("/v1/clients/vm-0").at("instance_ids"), json::array());
  ASSERT_EQ(apply_text(R"({"type": "client.unassign", "name": "vm-0"})"), "applied");
  EXPECT_EQ(list_admitted_instances(), "ab7");
  EXPECT_FALSE(get_item("/v1/clients/vm-0").contains("instance_ids"));
  EXPECT_EQ(assign_client(R"([7, "7"])"), "invalid_argument instance_ids");
  EXPECT_EQ(apply_text(R"({"type": "client.assign", "name": "absent", "instance_ids": []})"), "not_found name");
}

TEST_F(AssignmentTest, SurvivesEveryOtherWriteOfTheClient) {
  for (const auto& [instance_ids, expected] : {std::pair{"[]", ""}, {R"(["b"])", "b"}}) {
    map = make_small_map();
    ASSERT_EQ(assign_client(instance_ids), "applied");
    ASSERT_EQ(apply_text(R"({"type": "pool.revoke_grants", "name": "volumes", "confirm": "volumes"})"), "applied");
    EXPECT_EQ(list_admitted_instances(), expected);
    ASSERT_EQ(apply_json(grant), "applied");
    EXPECT_EQ(list_admitted_instances(), expected);
  }
}

TEST_F(AssignmentTest, OnlyTheOwnerAssignsAClient) {
  map.apply_valid_command({{"type", "token.create"},
                           {"name", "other"},
                           {"role", "orchestrator"},
                           {"token_sha256", make_token_hash("other")}});
  map.apply_valid_command({{"type", "client.revoke"}, {"name", "vm-0"}});
  map.apply_valid_command(grant, "orchestrator");
  EXPECT_EQ(assign_client(R"(["a"])", "orchestrator"), "applied");
  EXPECT_EQ(assign_client(R"(["b"])", "other"), "forbidden name");
  EXPECT_EQ(apply_text(R"({"type": "client.unassign", "name": "vm-0"})", "other"), "forbidden name");

  json transfer = grant;
  transfer["owner"] = "other";
  EXPECT_EQ(apply_json(transfer, "orchestrator"), "forbidden owner");
  ASSERT_EQ(apply_json(transfer, "operator"), "applied");
  EXPECT_EQ(assign_client(R"(["b"])", "other"), "applied");
  EXPECT_EQ(assign_client(R"(["a"])", "orchestrator"), "forbidden name");
}

TEST_F(AssignmentTest, IsRefusedWhileAnUpDaemonWouldIgnoreIt) {
  json boot = make_daemon_boot(0, 1);
  boot["features"] = 0;
  map.apply_valid_command(boot, kControllerPrincipal);
  EXPECT_THAT(assign_client("[]"), testing::StartsWith("failed_precondition"));
  EXPECT_EQ(list_admitted_instances(), "ab7");
}

}  // namespace
}  // namespace clustermap::module_support
